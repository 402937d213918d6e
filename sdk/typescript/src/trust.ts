// Decides which validator set of a ledger is current. internal/trust is the same rule in Go, and has the shared test cases.

/** One unit of a quorum: a listed validator, or a gateway operator with all of its processes. */
export interface Party {
  isOperator: boolean;
  /** The position of the party among those of its kind. */
  index: number;
}

/** The parties that are listed for one ledger. */
export interface Roster {
  validatorCount: number;
  operatorCount: number;
  /** Whether the pinned validator set has one member. */
  hasSingleMember?: boolean;
}

/** Returns how many of listedCount parties of one kind make a quorum. */
export function computeQuorumSize(listedCount: number): number {
  return Math.max(2, Math.floor(listedCount / 3) + 1);
}

/**
 * Reports whether parties, which may repeat, are assumed to include an honest one. The two kinds never add up: the
 * assumption bounds the dishonest share of each kind, so one dishonest party of each is within it.
 */
export function isQuorum(roster: Roster, parties: Party[]): boolean {
  const countKind = (isOperator: boolean) => new Set(parties.filter((party) => party.isOperator === isOperator).map(({ index }) => index)).size;
  const validatorCount = countKind(false);
  const operatorCount = countKind(true);
  if (validatorCount >= computeQuorumSize(roster.validatorCount) || operatorCount >= computeQuorumSize(roster.operatorCount)) return true;
  // The only validator of a ledger can finalize anything, so a second party would add no guarantee.
  if (roster.hasSingleMember && roster.validatorCount === 1 && validatorCount === 1) return true;
  // A roster with at most one party of each kind has nobody else to ask.
  return parties.length > 0 && validatorCount + operatorCount === roster.validatorCount + roster.operatorCount;
}

/** How long a claim counts. Keys must stay secret for that long after they retire. */
export const CONFIRMATION_LIFETIME_MS = 30_000;

/** One party's unproven report of the set that follows its latest block. */
export interface Claim {
  validatorsHash: string;
  height: bigint;
  /** When the party was asked. The claim is about that time or a later one. */
  requestTimeMs: number;
}

/** The latest claim of each party of one ledger. */
export class ClaimTracker {
  readonly #roster: Roster;
  readonly #claims = new Map<string, Claim & { party: Party }>();
  /** The highest set change that each set is known to have signed. */
  readonly #changeHeights: ReadonlyMap<string, bigint>;
  /** The highest claim that a quorum has made. */
  #confirmed: Claim = { validatorsHash: "", height: 0n, requestTimeMs: 0 };

  constructor(roster: Roster, changeHeights: ReadonlyMap<string, bigint>) {
    this.#roster = roster;
    this.#changeHeights = changeHeights;
  }

  recordClaim(party: Party, claim: Claim): void {
    const key = `${party.isOperator} ${party.index}`;
    const knownTimeMs = this.#claims.get(key)?.requestTimeMs ?? -Infinity;
    // Answers overtake each other. A known claim from the future is from before the clock was set back.
    if (knownTimeMs <= claim.requestTimeMs || knownTimeMs > Date.now()) this.#claims.set(key, { ...claim, party });
  }

  /** Reports whether claim is about a block that a later set is known to have followed, or about no block. */
  isOutdated({ validatorsHash, height }: Claim): boolean {
    // An honest party that lags must not help a dishonest one to bring a retired set back.
    const isSuperseded = height < this.#confirmed.height && validatorsHash !== this.#confirmed.validatorsHash;
    // A set that signed a later change has retired, even if that change is forged: only retired keys leak.
    return isSuperseded || height < (this.#changeHeights.get(validatorsHash) ?? 1n);
  }

  /** Returns the newest set that a quorum has claimed within maxAgeMs, with a height that an honest party has reached. */
  findConfirmed(nowMs: number, maxAgeMs = CONFIRMATION_LIFETIME_MS): Claim | undefined {
    const counted = [...this.#claims.values()]
      .filter((claim) => Math.abs(nowMs - claim.requestTimeMs) <= maxAgeMs && !this.isOutdated(claim))
      .sort((first, second) => Number(second.height - first.height));
    const lowest = counted.find(({ validatorsHash }, index) => {
      const agreeing = counted.slice(0, index + 1).filter((claim) => claim.validatorsHash === validatorsHash);
      return isQuorum(this.#roster, agreeing.map(({ party }) => party));
    });
    if (!lowest) return undefined;
    this.#confirmed = { ...lowest, height: lowest.height > this.#confirmed.height ? lowest.height : this.#confirmed.height };
    return this.#confirmed;
  }
}
