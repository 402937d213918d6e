// The validator sets that follow from the network file's by signed changes.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, encodeUint, HASH_SIZE, requireEqual, requireValid } from "./codec.ts";
import { UntrustedSetError } from "./errors.ts";
import { type Header, verifyHeader } from "./header.ts";
import type { LedgerCheckpoint, LedgerConfig } from "./network.ts";
import { ValidatorSet } from "./validators.ts";

/** Bounds the chain that a party with retired keys can make a client follow and store. */
export const MAX_SET_CHANGES = 1 << 14;

/**
 * Retired keys can sign changes too, so a known set is not yet a current one. In return, the sets have no order
 * or end height that one endpoint's list of changes could corrupt for the others.
 */
export class KnownSets {
  readonly ledger: LedgerConfig;
  /** The highest set change that each set is known to have signed. */
  readonly changeHeights = new Map<string, bigint>();
  /** The sets of the network file and of its checkpoint. */
  readonly #pinned: ValidatorSet[];
  readonly #later = new Map<string, ValidatorSet>();

  constructor(ledger: LedgerConfig) {
    this.ledger = ledger;
    this.#pinned = [ledger, ledger.checkpoint].flatMap((anchor) => (anchor ? new ValidatorSet(anchor.validators) : []));
  }

  findSet(hash: string): ValidatorSet | undefined {
    return this.#pinned.find((set) => set.hash === hash) ?? this.#later.get(hash);
  }

  getSet(hash: string): ValidatorSet {
    const set = this.findSet(hash);
    if (!set) throw new UntrustedSetError(`validator set ${hash} of ${this.ledger.id} does not follow from the one in the network file`);
    return set;
  }

  /** Records the set change in a verified header, if it has one. */
  recordChange({ height, trailer, validatorsHash, nextValidatorsHash, nextValidators }: Header): void {
    if (validatorsHash === nextValidatorsHash) return;
    if (this.#later.size >= 2 * MAX_SET_CHANGES) {
      this.#later.clear();
      this.changeHeights.clear();
    }
    this.#later.set(nextValidatorsHash, new ValidatorSet(nextValidators));
    // A version 1 header names no network, so it must not void a later version's claim.
    if (trailer && height > (this.changeHeights.get(validatorsHash) ?? 0n)) this.changeHeights.set(validatorsHash, height);
  }
}

/** A point in the list of a ledger's set changes: the height of a block, and the set_chain_hash of its trailer. */
export type ChainPosition = Pick<LedgerCheckpoint, "height" | "setChainHash">;

export const CHAIN_START: ChainPosition = { height: 0n, setChainHash: "00".repeat(HASH_SIZE) };

/** Follows one party's list of a ledger's set changes. Its start decides what is downloaded, and not what is trusted. */
export class SetChain {
  /** The height of the last applied change. */
  height: bigint;
  readonly #sets: KnownSets;
  #chainHash: Uint8Array;
  #changeCount = 0;

  constructor(sets: KnownSets, start = CHAIN_START) {
    this.#sets = sets;
    this.height = start.height;
    this.#chainHash = hex.decode(start.setChainHash);
  }

  get position(): ChainPosition {
    return { height: this.height, setChainHash: hex.encode(this.#chainHash) };
  }

  applyChange(change: Header): void {
    requireValid(change.height > this.height, `set change at height ${change.height} follows height ${this.height}`);
    requireValid(++this.#changeCount <= MAX_SET_CHANGES, `there are more than ${MAX_SET_CHANGES} set changes`);
    this.height = change.height;
    if (change.trailer) {
      this.#chainHash = computeHash(utf8ToBytes("PRS2"), this.#chainHash, encodeUint(change.height), change.encodedNextValidators);
    }
    this.requireComplete(change);
    // A change from before the network file's set cannot be verified, but the chain hash of each later one covers it.
    const signers = this.#sets.findSet(change.validatorsHash);
    const isKnown = this.#sets.findSet(change.nextValidatorsHash) && change.height <= (this.#sets.changeHeights.get(change.validatorsHash) ?? 0n);
    if (signers && !isKnown) {
      verifyHeader(change, this.#sets.ledger, signers);
      this.#sets.recordChange(change);
    }
  }

  /** Throws unless the applied changes are exactly the version 2 changes up to header. */
  requireComplete(header: Header): void {
    requireEqual(`set_chain_hash at height ${header.height}`, header.trailer?.setChainHash ?? new Uint8Array(HASH_SIZE), this.#chainHash);
  }
}
