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
  cancelled: FINAL_RANK,
  conflict: FINAL_RANK,
};

/**
 * A state that a transaction has reached. All but `unknown` and `pending` are proven. A later state may already
 * have followed `saved` or `credited`; the other proven ones are final. With `cancelled` a cancel has used the payment
 * ID, and with `conflict`, which only getStatus gives, a different payment has.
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

export interface ProvenCancel {
  sender: string;
  feeDenom: string;
  fee: bigint;
}

/** A quorum attests that no block up to unusedHeight has used the ID. A transaction that is already signed still can. */
export interface UnusedId {
  state: "unused";
  paymentId: string;
  unusedHeight: bigint;
}

/** `out_of_order` means that an earlier transfer of the same ordered channel was not credited. */
export type DeclineCause = "paused" | "unlisted" | "over_limit" | "out_of_order" | "unknown";

export interface Decline {
  cause: DeclineCause;
  /** The destination's block that declined the transfer. */
  height: bigint;
  /** When the destination reaches timeoutHeight, unless it misses slots. A relayer then proves the refund. On an ordered channel, an earlier transfer's timeout can refund it sooner. */
  refundTime: Date;
}

export interface Status {
  id: string;
  state: State;
  /** The block that executed the transaction. */
  included?: Milestone;
  /** The block that credited, acknowledged or refunded it, as state says. It is unset for a credit whose block no endpoint has. */
  outcome?: Milestone;
  payment?: ProvenPayment;
  /** With `saved` or `refunded`: the destination has refused to credit the transfer. */
  declined?: Decline;
  /** Set if the call had an id, or signed bytes with one. id is then that of whichever transaction used it. */
  paymentId?: string;
  /** With `cancelled`, if the cancel was found by its payment ID. */
  cancel?: ProvenCancel;
  /** With `conflict`: the payment that used the payment ID. */
  winner?: Status;
}

/** Reports whether status has a later state than known, or adds a decline to the same state. */
export function isNewer(status: Status, known: Status): boolean {
  return !hasReached(known.state, status.state) || (status.state === known.state && !!status.declined && !known.declined);
}

/** Reports whether state is target, comes after it, or is final. Without a target, only a final state counts. */
export function hasReached(state: State, target?: State): boolean {
  return STATE_RANKS[state] >= (target ? STATE_RANKS[target] : FINAL_RANK);
}
