// BIP-39 backups. This is an entry point of its own, so that only its users download the word list.

import { generateMnemonic as generateWords, mnemonicToSeedSync, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { deriveSeed } from "./derive.ts";
import { RejectionError } from "./errors.ts";

const ENTROPY_BITS = 256;
const WORD_COUNTS = [12, 15, 18, 21, 24];
/** "PRT" in ASCII. */
const COIN_TYPE = 5_263_956;

/** Returns 24 random English words, for restoreSeed. Whoever knows them controls the key. */
export function generateMnemonic(): string {
  return generateWords(wordlist, ENTROPY_BITS);
}

/**
 * Returns the seed for createSigner of an English mnemonic: the SLIP-10 key at m/44'/5263956'/accountIndex', with an empty
 * passphrase. Letter case and separators are ignored, and numbered words are sorted by their numbers. No error contains a word.
 */
export function restoreSeed(mnemonic: string, accountIndex = 0): Uint8Array {
  const tokens = mnemonic.normalize("NFKD").toLowerCase().match(/[\p{L}\p{M}]+|\d+/gu) ?? [];
  let words = tokens.filter((token) => !/\d/.test(token));
  requireMnemonic(WORD_COUNTS.includes(words.length), `the word count is ${words.length}, expected 12, 15, 18, 21 or 24`);
  if (tokens.length > words.length) words = sortNumberedWords(tokens, words);
  const unknownIndex = words.findIndex((word) => !wordlist.includes(word));
  requireMnemonic(unknownIndex < 0, `word ${unknownIndex + 1} is not in the English BIP-39 word list`);
  requireMnemonic(validateMnemonic(words.join(" "), wordlist), "the checksum does not match: a word is wrong, or the words are in another order");
  return deriveSeed(mnemonicToSeedSync(words.join(" ")), `m/44'/${COIN_TYPE}'/${accountIndex}'`);
}

/** A backup in two columns is copied as 1, 13, 2, 14 and so on. */
function sortNumberedWords(tokens: string[], words: string[]): string[] {
  const numbers = tokens.filter((_, index) => index % 2 === 0).map((token) => (/\d/.test(token) ? Number(token) : 0));
  const positions = words.map((_, index) => numbers.indexOf(index + 1));
  requireMnemonic(tokens.length === 2 * words.length && !positions.includes(-1), "the numbering is incomplete: put each number from 1 on before one word, or remove all numbers");
  return positions.map((position) => words[position]);
}

function requireMnemonic(isValid: boolean, reason: string): void {
  if (!isValid) throw new RejectionError("invalid_mnemonic", reason);
}
