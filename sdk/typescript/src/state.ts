// Proofs of a ledger's parameters and of balances. Keys and positions are built here, never taken from a proof.

import { equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { ADDRESS_SIZE, computeHash, decodeWhole, encodeBytes, HASH_SIZE, Reader, requireEqual, requireValid } from "./codec.ts";
import { hashLeaf } from "./merkle.ts";
import { Message } from "./protobuf.ts";

export const PARAMETERS_KEY = Uint8Array.of(6);
const MAX_DENOMS = 256;
const MAX_STATE_PROOF_SIZE = 16 << 10;
/** Field numbers of ICS-23's CommitmentProof, ExistenceProof and InnerOp. */
const ICS23 = { exist: 1, path: 4, prefix: 2, suffix: 3 };

export interface Denom {
  name: string;
  minimumFee: bigint;
  /** 10^decimals base units are 1 symbol. It may be empty. */
  symbol: string;
  decimals: number;
  paused: boolean;
  flowLimit: { windowSeconds: bigint; maxOutflow: bigint; maxInflow: bigint };
}

/** Returns a text such as "1.5 USD", or base units if the denom has no symbol. */
export function formatAmount(amount: bigint, { name, symbol, decimals }: Pick<Denom, "name" | "symbol" | "decimals">): string {
  if (!symbol) return `${amount} ${name}`;
  if (amount < 0n) return `-${formatAmount(-amount, { name, symbol, decimals })}`;
  const scale = 10n ** BigInt(decimals);
  const fraction = (amount % scale).toString().padStart(decimals, "0").replace(/0+$/, "");
  return `${amount / scale}${fraction && `.${fraction}`} ${symbol}`;
}

/** Returns the denoms of the encoded parameters, in the order of their indexes. */
export function verifyDenoms(protocolRoot: Uint8Array, parameters: Uint8Array, proof: Uint8Array): Denom[] {
  requireValid(proof.length <= MAX_STATE_PROOF_SIZE, `proof has ${proof.length} bytes, expected at most ${MAX_STATE_PROOF_SIZE}`);
  let node = hashLeaf(encodeBytes(PARAMETERS_KEY), encodeBytes(computeHash(parameters)));
  for (const encodedStep of new Message(new Message(proof).getBytes(ICS23.exist)).listBytes(ICS23.path)) {
    const step = new Message(encodedStep);
    const prefix = step.getBytes(ICS23.prefix);
    const suffix = step.getBytes(ICS23.suffix);
    const hasOneSibling = prefix.length + suffix.length === 1 + HASH_SIZE && (prefix.length === 1 || suffix.length === 0);
    requireValid(prefix[0] === 1 && hasOneSibling, "proof step is not an inner node of a binary tree");
    node = computeHash(prefix, node, suffix);
  }
  requireEqual("protocol_root", node, protocolRoot);
  return decodeWhole(parameters, readDenoms);
}

function readDenoms(reader: Reader): Denom[] {
  reader.readUint(); // max_transactions_per_second
  reader.readUint(); // channel_deposit_multiplier
  return reader.readList(MAX_DENOMS, () => ({
    name: reader.readString(),
    minimumFee: reader.readAmount(),
    symbol: reader.readString(),
    decimals: reader.readByte(),
    paused: reader.readBool(),
    flowLimit: { windowSeconds: reader.readUint(), maxOutflow: reader.readAmount(), maxInflow: reader.readAmount() },
  }));
}

/** Returns every nonzero balance of address, by denom index. */
export function verifyBalances(balancesRoot: Uint8Array, address: Uint8Array, proof: Uint8Array): Map<number, bigint> {
  const reader = new Reader(proof);
  const depth = reader.readByte();
  requireValid(depth <= 8 * ADDRESS_SIZE, `balance proof has depth ${depth}, expected at most ${8 * ADDRESS_SIZE}`);
  const siblings = Array.from({ length: depth }, () => reader.readHash());
  const root = siblings.reduceRight((node, sibling, level) => {
    const isRightChild = (address[level >> 3] & (0x80 >> level % 8)) !== 0;
    return computeHash(utf8ToBytes("proofrelay/balance-node/v1"), ...(isRightChild ? [sibling, node] : [node, sibling]));
  }, computeHash(utf8ToBytes("proofrelay/balance-leaf/v1"), reader.remaining));
  requireEqual("balances_root", root, balancesRoot);

  const balances = new Map<number, bigint>();
  while (reader.remaining.length > 0) {
    const isOwnRecord = equalBytes(reader.readFixed(ADDRESS_SIZE), address);
    const record = new Reader(reader.readFixed((reader.readByte() << 8) | reader.readByte()));
    while (isOwnRecord && record.remaining.length > 0) balances.set(record.readByte(), record.readAmount());
  }
  return balances;
}
