// If gateway operators have keys, a wallet hears a quorum of them over its one connection. Their confirmations are of two
// kinds. Those that answer the wallet's random challenge count like direct answers, and so confirm the validator sets on
// which results depend. Those without a challenge are dated only by clocks, so they serve to sign a transaction and to
// explain a wait, and never become claims. docs/encoding.md defines the signed bytes.

import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { computeHash, decodeWhole, encodeBytes, encodeString, encodeUint } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { InvalidProofError } from "./errors.ts";
import { parseFeeClass } from "./fee.ts";
import type { Header } from "./header.ts";
import { isValidSignature } from "./keys.ts";
import { Memo } from "./memo.ts";
import { computePathRoot, hashLeaf, readPath } from "./merkle.ts";
import { getSlot, type LedgerConfig, mapOperatorKeys, type Network } from "./network.ts";
import { type Fields, parseBytes, parseFields, parseList, parseUint } from "./transport.ts";
import { type ClaimTracker, computeQuorumSize, CONFIRMATION_LIFETIME_MS, isQuorum, type Party } from "./trust.ts";
import { NO_TIME } from "./wait-schedule.ts";

const CHALLENGE_SIZE = 16;
/** Bounds the signatures that a gateway can make a wallet verify. With its own operator, they are a quorum of up to 11. */
const MAX_CONFIRMATIONS = 3;
/** Covers the interval at which a gateway renews the confirmations of its tips, and clock errors. */
const MAX_SIGNING_AGE_MS = 5000;
/** How long a gateway may take to have a bare challenge answered, before a quorum is asked directly. */
const CHALLENGE_TIMEOUT_MS = 3000;
const MAX_CACHED_CONFIRMATIONS = 256;
const EMPTY_BATCH_ROOT = computeHash();

/** The fields of a LedgerTip that need no proof. */
interface Tip {
  ledgerId: string;
  height: bigint;
  activationHeight: bigint;
  /** In hexadecimal. It is empty if the ledger is halted. */
  validatorsHash: string;
  parametersHash: string;
  feeClass: number;
}

interface Confirmation {
  signer: Party;
  timeMs: number;
  tips: Tip[];
}

/** A random value that nobody knew at drawTimeMs. */
export interface Challenge {
  value: Uint8Array;
  drawTimeMs: number;
}

export function drawChallenge(): Challenge {
  return { value: randomBytes(CHALLENGE_SIZE), drawTimeMs: Date.now() };
}

/** Returns the leaf of a batch that operators sign. It covers all bytes of transaction, so an invalid copy gets no receipt. */
export function hashSubmission(ledgerId: string, challenge: Uint8Array, transaction: Uint8Array): Uint8Array {
  return hashLeaf(encodeString(ledgerId), encodeBytes(challenge), encodeBytes(transaction));
}

export function parseTip(fields: Fields): Tip {
  return {
    ledgerId: typeof fields.ledgerId === "string" ? fields.ledgerId : "",
    height: parseUint(fields.height),
    activationHeight: parseUint(fields.activationHeight),
    validatorsHash: hex.encode(parseBytes(fields.nextValidatorsHash)),
    parametersHash: hex.encode(parseBytes(fields.parametersHash)),
    feeClass: parseFeeClass(fields.feeClass),
  };
}

function encodeTip({ ledgerId, height, activationHeight, validatorsHash, parametersHash, feeClass }: Tip): Uint8Array {
  const hashes = [validatorsHash, parametersHash].map((hash) => encodeBytes(hex.decode(hash)));
  return concatBytes(encodeString(ledgerId), encodeUint(height), encodeUint(activationHeight), ...hashes, encodeUint(BigInt(feeClass)));
}

function parseTips(value: unknown): Tip[] {
  return parseList(value, 2).map((entry) => parseTip(parseFields(entry)));
}

/** The pinned keys of a network's gateway operators, and what their signatures show. */
export class Operators {
  /** The claims about each ledger, by its ID. */
  readonly trackers = new Map<string, ClaimTracker>();
  readonly #networkId: Uint8Array;
  readonly #operatorCount: number;
  readonly #indexesByKey: Map<string, number>;
  /** Concurrent waits get the same few confirmations. */
  readonly #verified = new Memo<Confirmation[]>(MAX_CACHED_CONFIRMATIONS);
  /** The running or latest failed challenge at each gateway. */
  readonly #challenges = new Map<Endpoint, { startTime: number; result: Promise<void> }>();

  /** Returns undefined if no gateway of network can relay a quorum. */
  static create(network: Network): Operators | undefined {
    const indexesByKey = mapOperatorKeys(network);
    const canRelayQuorum = computeQuorumSize(network.gateways.length) <= Math.min(indexesByKey.size, MAX_CONFIRMATIONS + 1);
    return canRelayQuorum ? new Operators(network, indexesByKey) : undefined;
  }

  private constructor({ gateways, ledgers }: Network, indexesByKey: Map<string, number>) {
    this.#networkId = hex.decode(ledgers[0].networkId);
    this.#operatorCount = gateways.length;
    this.#indexesByKey = indexesByKey;
  }

  /** Returns those of relayed that a pinned key signed for root. The others are no failure of the gateway, whose network file may differ. */
  #verifyConfirmations(relayed: unknown, root: Uint8Array): Confirmation[] {
    const entries = Array.isArray(relayed) ? relayed.slice(0, MAX_CONFIRMATIONS) : [];
    const verifyEntry = (entry: unknown) => {
      const fields = parseFields(entry);
      const publicKey = parseBytes(fields.publicKey);
      const index = this.#indexesByKey.get(hex.encode(publicKey));
      const time = parseUint(fields.timeMs);
      const tips = parseTips(fields.tips);
      const signedBytes = concatBytes(utf8ToBytes("PRO2"), this.#networkId, root, encodeUint(time), encodeUint(BigInt(tips.length)), ...tips.map(encodeTip));
      const isValid = index !== undefined && isValidSignature(publicKey, signedBytes, parseBytes(fields.signature));
      return isValid ? [{ signer: { isOperator: true, index }, timeMs: Number(time), tips }] : [];
    };
    return this.#verified.getOrCompute(hex.encode(root) + JSON.stringify(entries), () => entries.flatMap(verifyEntry));
  }

  #isQuorum(gateway: Endpoint, confirmations: Confirmation[]): boolean {
    return isQuorum({ operatorCount: this.#operatorCount, validatorCount: 0 }, [gateway.party, ...confirmations.map(({ signer }) => signer)]);
  }

  /** Records the claims in the unverified LedgerTips with which gateway has answered a request of requestTimeMs. */
  recordTips(gateway: Endpoint, tips: unknown, requestTimeMs: number): void {
    this.#recordClaims(gateway.party, parseTips(tips), requestTimeMs);
  }

  #recordClaims(party: Party, tips: Tip[], requestTimeMs: number): void {
    for (const { ledgerId, height, validatorsHash } of tips) {
      if (validatorsHash) this.trackers.get(ledgerId)?.recordClaim(party, { validatorsHash, height, requestTimeMs });
    }
  }

  /**
   * Records the claims in a SubmissionReceipt for leafHash, which covers a challenge of drawTimeMs. It reports whether
   * their signers make a quorum with gateway. An invalid receipt counts as none.
   */
  recordReceipt(gateway: Endpoint, receipt: unknown, { leafHash, drawTimeMs, isBare }: { leafHash: Uint8Array; drawTimeMs: number; isBare?: boolean }): boolean {
    try {
      const { path, confirmations } = parseFields(receipt);
      const pathRoot = computePathRoot(leafHash, decodeWhole(parseBytes(path), readPath));
      // Bare challenges have a tree of their own, whose root is the challenge of the batch's only submission.
      const verified = this.#verifyConfirmations(confirmations, isBare ? hashSubmission("", pathRoot, new Uint8Array()) : pathRoot);
      for (const { signer, tips } of verified) this.#recordClaims(signer, tips, drawTimeMs);
      return this.#isQuorum(gateway, verified);
    } catch (error) {
      if (error instanceof InvalidProofError) return false;
      throw error;
    }
  }

  /**
   * Tries to have the validator sets confirmed over the open socket of gateway. All wallets that have waited through an
   * outage need that at once, and a quorum query would cost each a handshake. The caller asks a quorum if this fails.
   */
  async confirmThroughGateway(gateway: Endpoint): Promise<void> {
    const latest = this.#challenges.get(gateway);
    if (latest && Math.abs(Date.now() - latest.startTime) < CONFIRMATION_LIFETIME_MS) return latest.result;
    if (!gateway.isGateway || gateway.needsDial) return;
    const { value, drawTimeMs } = drawChallenge();
    const runChallenge = async () => {
      const { tips, receipt } = await gateway.sendChallenge(value, CHALLENGE_TIMEOUT_MS);
      this.recordTips(gateway, tips, drawTimeMs);
      if (this.recordReceipt(gateway, receipt, { leafHash: hashLeaf(value), drawTimeMs, isBare: true })) this.#challenges.delete(gateway);
    };
    const result = runChallenge().catch(() => undefined);
    this.#challenges.set(gateway, { startTime: drawTimeMs, result });
    return result;
  }

  /**
   * Returns undefined unless a quorum of operators, that of gateway included, had about the height of tip, its validator
   * set and its parameters a moment ago. A transaction for such a tip has no stale or forged height or fee. The result is
   * the lowest of their fee estimates.
   */
  confirmTip(gateway: Endpoint, ledger: LedgerConfig, tip: Tip, relayed: unknown): { feeClass: number } | undefined {
    const now = Date.now();
    let { feeClass } = tip;
    const supporters = this.#verifyConfirmations(relayed, EMPTY_BATCH_ROOT).filter(({ timeMs, tips }) => {
      const signed = tips.find(({ ledgerId }) => ledgerId === ledger.id);
      feeClass = Math.min(feeClass, signed?.feeClass ?? 0);
      if (!signed || Math.abs(now - timeMs) > MAX_SIGNING_AGE_MS) return false;
      // A ledger adds at most one block per slot, and that of the signer's slot may have been on its way.
      const maxHeight = signed.height + 1n + BigInt(Math.max(0, getSlot(ledger, now) - getSlot(ledger, timeMs)));
      const isSameState = (["validatorsHash", "activationHeight", "parametersHash"] as const).every((field) => signed[field] === tip[field]);
      return isSameState && signed.height <= tip.height + 1n && tip.height <= maxHeight;
    });
    return tip.activationHeight > 0n && this.#isQuorum(gateway, supporters) ? { feeClass } : undefined;
  }

  /** Returns the latest time at which a quorum of operators, that of gateway included, had no block of ledgerId above height, or NO_TIME. */
  findStallTime(gateway: Endpoint, ledgerId: string, height: bigint, relayed: unknown): number {
    return this.#findSignedTime(gateway, relayed, (tip) => tip.ledgerId === ledgerId && tip.height <= height);
  }

  /** Reports whether a quorum of operators, that of gateway included, has just signed that ledgerId is halted at height. */
  confirmHalt(gateway: Endpoint, ledgerId: string, height: bigint, relayed: unknown): boolean {
    const signedTime = this.#findSignedTime(gateway, relayed, (tip) => tip.ledgerId === ledgerId && tip.height === height && !tip.validatorsHash);
    return Math.abs(Date.now() - signedTime) <= MAX_SIGNING_AGE_MS;
  }

  /** Returns the latest time at which a quorum of operators named the signers of header as current or reported a halt at it, or NO_TIME. */
  findSignersTime(gateway: Endpoint, ledgerId: string, { height, validatorsHash }: Header, relayed: unknown): number {
    const namesSigners = (tip: Tip) => (tip.validatorsHash ? tip.validatorsHash === validatorsHash && tip.height <= height : tip.height === height);
    return this.#findSignedTime(gateway, relayed, (tip) => tip.ledgerId === ledgerId && namesSigners(tip));
  }

  /** Returns the latest time since which a quorum has signed a matching tip without a challenge, or NO_TIME. */
  #findSignedTime(gateway: Endpoint, relayed: unknown, isMatch: (tip: Tip) => boolean): number {
    const matching = this.#verifyConfirmations(relayed, EMPTY_BATCH_ROOT).filter(({ tips }) => tips.some(isMatch));
    matching.sort((first, second) => second.timeMs - first.timeMs);
    return matching.find((_, index) => this.#isQuorum(gateway, matching.slice(0, index + 1)))?.timeMs ?? NO_TIME;
  }
}
