// The network file: the only input that a client trusts.

import { readFileSync } from "node:fs";

import { parse } from "smol-toml";

import type { Validator } from "./header.ts";

export interface LedgerConfig {
  id: string;
  endpoints: string[];
  validators: Validator[];
}

interface NetworkFile {
  version: number;
  ledgers: { id: string; endpoints: string[]; validators: ValidatorEntry[] }[];
}

export interface ValidatorEntry {
  public_key: string;
  power: number;
}

export function parseValidator(entry: ValidatorEntry): Validator {
  return { publicKey: Buffer.from(entry.public_key, "hex"), power: BigInt(entry.power) };
}

export function readNetwork(path: string): LedgerConfig[] {
  const network = parse(new TextDecoder().decode(readFileSync(path))) as unknown as NetworkFile;
  if (network.version !== 1) throw new Error(`${path}: version is ${network.version}, expected 1`);
  return network.ledgers.map(({ id, endpoints, validators }) => ({
    id,
    endpoints,
    validators: validators.map(parseValidator),
  }));
}
