// Text forms of numbers, times and identifiers.

const numberFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value */
export function formatNumber(value) {
  return numberFormat.format(value < 100 ? value : Math.round(value));
}

/** @param {number} value */
export function formatCompactNumber(value) {
  return compactFormat.format(value);
}

/** @param {string} amount A decimal integer of up to 256 bits, which a number would round. */
export function formatAmount(amount) {
  return numberFormat.format(BigInt(amount));
}

/**
 * Returns amount in units of 10^decimals, without trailing zeros.
 * @param {string} amount
 * @param {number} decimals
 */
export function formatDecimalAmount(amount, decimals) {
  const digits = amount.padStart(decimals + 1, "0");
  const fraction = digits.slice(digits.length - decimals).replace(/0+$/, "");
  return formatAmount(digits.slice(0, digits.length - decimals)) + (fraction && `.${fraction}`);
}

/** @param {string | number} time */
export function formatTimeOfDay(time) {
  return new Date(time).toISOString().slice(11, 19);
}

/** @param {string} time */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.max(0, milliseconds / 1000);
  if (seconds < 120) {
    return `${formatNumber(seconds)} s`;
  }
  return seconds < 7200 ? `${formatNumber(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

/**
 * @param {number} firstHeight
 * @param {number} lastHeight
 */
export function formatHeights(firstHeight, lastHeight) {
  return firstHeight > lastHeight ? "no heights" : `heights ${formatNumber(firstHeight)} to ${formatNumber(lastHeight)}`;
}

/** @param {string} identifier */
export function abbreviateIdentifier(identifier) {
  return `${identifier.slice(0, 12)}…${identifier.slice(-6)}`;
}

/**
 * Shows control characters and direction overrides as escapes, so that an error shows what is wrong with an input.
 * @param {string} text
 */
export function escapeControlCharacters(text) {
  return text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}
