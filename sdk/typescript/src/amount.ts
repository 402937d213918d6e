// Amounts as people read and type them. No amount passes through a floating-point number.

import { RejectionError, sanitizeText } from "./errors.ts";
import type { Denom } from "./state.ts";

const AMOUNT_LIMIT = 1n << 256n;
/** 333 digits fit 2^256 and the most decimals that a denom can state. */
const AMOUNT_PATTERN = /^(\d{0,333})(?:\.(\d{0,333}))?\s*(\S*)$/;

export type DisplayUnit = Pick<Denom, "name" | "symbol" | "decimals">;

/** Returns a text such as "1.5 USD", or base units if the denom has no symbol. */
export function formatAmount(amount: bigint, { name, symbol, decimals }: DisplayUnit): string {
  if (!symbol) return `${amount} ${name}`;
  if (amount < 0n) return `-${formatAmount(-amount, { name, symbol, decimals })}`;
  const scale = 10n ** BigInt(decimals);
  const fraction = (amount % scale).toString().padStart(decimals, "0").replace(/0+$/, "");
  return `${amount / scale}${fraction && `.${fraction}`} ${symbol}`;
}

/**
 * Returns the base units of "1.5", "1.5 USD" or "1500000 uusd". A number without a unit is in the unit of formatAmount.
 * It never rounds, and refuses a comma, which separates thousands in some locales and decimals in others.
 */
export function parseAmount(text: string, { name, symbol, decimals }: DisplayUnit): bigint {
  const createError = (reason: string) => new RejectionError("invalid_field", `amount "${sanitizeText(text)}" ${reason}`);
  if (text.includes(",")) throw createError("has a comma; use a point for decimals, and no thousands separator");
  const [, integer = "", fraction = "", unit = ""] = AMOUNT_PATTERN.exec(text.trim()) ?? [];
  if (!integer && !fraction) throw createError("is not a decimal number without a sign or a separator");
  // Every symbol and denom starts with a letter.
  if (/^[\d._'’]/.test(unit)) throw createError("has a separator or a second point; use one point for decimals, and no thousands separator");
  const isDisplayUnit = !!symbol && ["", symbol.toLowerCase()].includes(unit.toLowerCase());
  if (!isDisplayUnit && unit && unit !== name) throw createError(`has another unit than ${symbol && `${symbol} or `}${name}`);
  if (isDisplayUnit && unit === name && decimals > 0) throw createError(`is ambiguous, since ${name} is both the denom and its symbol`);
  const digitCount = isDisplayUnit ? decimals : 0;
  if (/[1-9]/.test(fraction.slice(digitCount))) throw createError(`has more than the ${digitCount} decimals of ${isDisplayUnit ? symbol : name}`);
  const amount = BigInt(integer + fraction.slice(0, digitCount).padEnd(digitCount, "0"));
  if (amount >= AMOUNT_LIMIT) throw createError("overflows 256 bits");
  return amount;
}
