// The URL fragment, and the text that users paste into the search field.

const ID_PATTERN = /(?<![0-9a-z])(?:0x)?([0-9a-f]{64})(?![0-9a-z])/i;
/** The signed bytes that follow the ID in a reference. They are longer than any file extension or word. */
const SIGNED_BYTES_PATTERN = /^\.[\w-]{40,}/;
const ADDRESS_PATTERN = /(?<![0-9a-z])[a-z][0-9a-z-]{0,31}1[02-9ac-hj-np-z]{38}(?![0-9a-z])/i;

/** The input can never give a result, so a retry cannot succeed. */
export class InputError extends Error {}

/**
 * Finds the transaction ID, the reference or the address in text, which may be a link, a quotation or a line of JSON.
 * @param {string} text
 * @returns {{ kind: "transactions" | "addresses", identifier: string }}
 */
export function parseQuery(text) {
  // Mail programs insert invisible characters, and escape the punctuation of a link that they wrap.
  const plainText = text.replace(/\p{Cf}/gu, "").replace(/%[0-9a-f]{2}/gi, " ");
  const idMatch = ID_PATTERN.exec(plainText);
  if (idMatch) {
    const signedBytes = SIGNED_BYTES_PATTERN.exec(plainText.slice(idMatch.index + idMatch[0].length))?.[0] ?? "";
    return { kind: "transactions", identifier: idMatch[1].toLowerCase() + signedBytes };
  }
  const address = ADDRESS_PATTERN.exec(plainText)?.[0];
  if (address) {
    return { kind: "addresses", identifier: address.toLowerCase() };
  }
  const digits = /^\W*(?:0x)?([0-9a-f]+)\W*$/i.exec(plainText)?.[1];
  throw new InputError(
    digits
      ? `a transaction ID has 64 hexadecimal digits, but this has ${digits.length}`
      : `${JSON.stringify(text.slice(0, 100))} contains neither a whole transaction ID nor a whole address`,
  );
}

/**
 * Returns the fragment of parameters with changes applied. An empty value removes its parameter.
 * @param {URLSearchParams} parameters
 * @param {Record<string, string>} changes
 */
export function buildFragment(parameters, changes) {
  const entries = Object.entries({ ...Object.fromEntries(parameters), ...changes });
  return `#${new URLSearchParams(entries.filter(([, value]) => value !== ""))}`;
}
