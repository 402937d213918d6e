// HTTP basic authentication from an endpoint's URL. fetch refuses a URL with credentials, and repeats it in its error.

import { base64 } from "@scure/base";

/** Returns url without its credentials, and a function that is send with them. Every request of this client has its headers in a plain object. */
export function bindCredentials(url: string, send: typeof fetch): { url: string; fetch: typeof fetch } {
  const { baseUrl, authorization } = separateCredentials(url);
  if (!authorization) return { url: baseUrl, fetch: send };
  return { url: baseUrl, fetch: (input, init) => send(input, { ...init, headers: { ...(init?.headers as Record<string, string>), Authorization: authorization } }) };
}

/** Returns url without its credentials, and those as the value of an Authorization header. */
export function separateCredentials(url: string): { baseUrl: string; authorization?: string } {
  const parsed = new URL(url);
  if (!parsed.username && !parsed.password) return { baseUrl: url };
  // URL has percent-encoded every byte outside ASCII, so each character of decoded is one byte.
  const decoded = `${parsed.username}:${parsed.password}`.replace(/%([\da-f]{2})/gi, (_, digits: string) => String.fromCharCode(parseInt(digits, 16)));
  parsed.username = "";
  parsed.password = "";
  return { baseUrl: parsed.href.replace(/\/+$/, ""), authorization: `Basic ${base64.encode(Uint8Array.from(decoded, (character) => character.charCodeAt(0)))}` };
}
