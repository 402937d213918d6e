const FINAL_RANK = 4;
const STATE_RANKS = {
  unknown: 0,
  pending: 1,
  saved: 2,
  credited: 3,
  acknowledged: FINAL_RANK,
  refunded: FINAL_RANK,
  executed: FINAL_RANK,
  not_included: FINAL_RANK,
};

/**
 * A state that a transaction has reached. All but `unknown` and `pending` are proven. A later state may already
 * have followed `saved` or `credited`; the other proven ones are final.
 */
export type State = keyof typeof STATE_RANKS;

export interface Milestone {
  ledgerId: string;
  height: bigint;
}

export interface ProvenPayment {
  sender: string;
  receiver: string;
  /** The token's name on the sender's ledger. */
  denom: string;
  amount: bigint;
  /** The whole fee. A refund returns a third of it, rounded down. */
  fee: bigint;
  memo: string;
  /** These three are set for a transfer. */
  timeoutHeight?: bigint;
  channelId?: bigint;
  sequence?: bigint;
}

/** `out_of_order` means that an earlier transfer of the same ordered channel was not credited. */
export type DeclineCause = "paused" | "unlisted" | "over_limit" | "out_of_order" | "unknown";

export interface Decline {
  cause: DeclineCause;
  /** The destination's block that declined the transfer. */
  height: bigint;
  /** When the destination reaches timeoutHeight, unless it misses slots. A relayer then proves the refund. */
  refundTime: Date;
}

export interface Status {
  id: string;
  state: State;
  /** The block that executed the transaction. */
  included?: Milestone;
  /** The block that credited, acknowledged or refunded it, as state says. */
  outcome?: Milestone;
  payment?: ProvenPayment;
  /** With `saved` or `refunded`: the destination has refused to credit the transfer. */
  declined?: Decline;
}

/** Reports whether status has a later state than known, or adds a decline to the same state. */
export function isNewer(status: Status, known: Status): boolean {
  return !hasReached(known.state, status.state) || (status.state === known.state && !!status.declined && !known.declined);
}

/** Reports whether state is target, comes after it, or is final. Without a target, only a final state counts. */
export function hasReached(state: State, target?: State): boolean {
  return STATE_RANKS[state] >= (target ? STATE_RANKS[target] : FINAL_RANK);
}
