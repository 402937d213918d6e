// Counts validators' signed lookups of payment IDs. internal/trust has the same rule in Go.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, encodeString, encodeUint, requireValid } from "./codec.ts";
import { isValidSignature, parseAddress } from "./keys.ts";
import type { LedgerConfig } from "./network.ts";
import { type Fields, parseBytes, parseFields, parseList, parseUint } from "./transport.ts";
import type { ValidatorSet } from "./validators.ts";

export interface PaymentQuery {
  sender: string;
  paymentIds: string[];
  /** The latest height when the query began. */
  height: bigint;
}

/** For each payment ID of a query, the height at which a lookup says that it was used, or undefined. No signature covers the heights. */
export type UseHeights = (bigint | undefined)[];

/** Returns the bytes with which a validator attests which IDs the blocks up to query.height have used. */
export function encodePaymentAttestation(ledger: Pick<LedgerConfig, "id" | "networkId">, query: PaymentQuery, isUsed: boolean[]): Uint8Array {
  const uses = hex.decode(query.paymentIds.map((paymentId, index) => paymentId + (isUsed[index] ? "01" : "00")).join(""));
  const prefix = concatBytes(utf8ToBytes("PRU4"), encodeString(ledger.id), hex.decode(ledger.networkId));
  return concatBytes(prefix, parseAddress(query.sender).address, encodeUint(query.height), computeHash(uses));
}

export class PaymentTally {
  readonly #ledger: LedgerConfig;
  readonly #query: PaymentQuery;
  /** For each ID, the keys that have attested it as used, and as unused. A key can be in both after a new block. */
  readonly #votes: { used: Set<string>; unused: Set<string> }[];

  constructor(ledger: LedgerConfig, query: PaymentQuery) {
    this.#ledger = ledger;
    this.#query = query;
    this.#votes = query.paymentIds.map(() => ({ used: new Set(), unused: new Set() }));
  }

  /** Counts a PaymentLookup, or throws if no member of validators has signed it. */
  addLookup(lookup: Fields, validators: ValidatorSet): UseHeights {
    const member = validators.members.find(({ publicKey }) => publicKey === lookup.publicKey);
    requireValid(member, "the signer of a payment lookup is not a current validator");
    const uses = parseList(lookup.uses, this.#votes.length).map((use) => parseFields(use));
    requireValid(uses.length === this.#votes.length, `a payment lookup has ${uses.length} uses, expected ${this.#votes.length}`);
    const height = parseUint(lookup.height);
    const useHeights = uses.map((use) => (use.used ? parseUint(use.height) : undefined));
    const signedBytes = encodePaymentAttestation(this.#ledger, { ...this.#query, height }, uses.map(({ used }) => !!used));
    requireValid(isValidSignature(hex.decode(member.publicKey), signedBytes, parseBytes(lookup.signature)), "a payment lookup has an invalid signature");
    for (const [index, { used, unused }] of this.#votes.entries()) {
      if (uses[index].used) used.add(member.publicKey);
      // An older attestation may be a replay from before the ID was used.
      else if (height >= this.#query.height) unused.add(member.publicKey);
    }
    return useHeights;
  }

  /** Reports whether an honest member of validators must have made claim about the ID at index. */
  isAttested(index: number, claim: "used" | "unused", validators: ValidatorSet): boolean {
    return validators.exceedsThirds(1n, [...this.#votes[index][claim]]);
  }
}
