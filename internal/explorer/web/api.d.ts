// The JSON documents of the explorer's API. Amounts are decimal strings, and times are RFC 3339.

/** A Unix time in milliseconds and a value. */
export type Point = [number, number];

export type State = "unknown" | "pending" | "rejected" | "not_included" | "executed" | "saved" | "undetermined" | "credited" | "acknowledged" | "refunded" | "cancelled" | "conflict";

export interface Coin {
  denom: string;
  amount: string;
}

export interface Payment extends Coin {
  sender: string;
  receiver: string;
  fee?: string;
  /** The exact text. Beside a payment, display_memo has it with control characters escaped. */
  memo: string;
}

export interface Milestone {
  ledger: string;
  height: number;
  time: string;
}

export interface Timeline {
  payments: (Payment & Milestone & { id?: string; state: State; declined?: boolean; display_memo?: string })[];
  truncated: boolean;
  coverage: { ledger: string; first_height: number; last_height: number; copying: boolean }[];
}

export interface Denom {
  name: string;
  symbol: string;
  decimals: number;
  paused: boolean;
  /** A maximum of "0" is no limit. */
  flow_limit: { window_seconds: number; max_outflow: string; max_inflow: string };
  /** Absent without a limit, and before protocol version 3. */
  remaining_outflow?: string;
  remaining_inflow?: string;
}

/** The denoms of each ledger, by ledger ID. */
export type Denoms = Record<string, Denom[] | undefined>;

export type Charts = Record<"rate" | "latency_p50" | "latency_p99" | "header_lag" | "backlog", Point[]>;

export interface Relayer {
  address: string;
  delivered_count: number;
  settled_count: number;
  unknown_fee_count: number;
  fees: Coin[];
}

export interface Ledger {
  id: string;
  block_interval_s: number;
  first_height: number;
  height: number;
  time: string;
  counted_heights: string;
  client_height: number;
  client_frozen: boolean;
  outbound: Charts;
  validators: { address: string; public_key: string; power_share: number; proposed_count: number; last_proposed_height: number }[];
  relayers: Relayer[];
  relayer_count: number;
}

export interface Overview {
  time: string;
  ledgers: Ledger[];
  backing: { ledger: string; denom: string; escrowed: string; vouchers: string; in_flight: string; verdict: "backed" | "unbacked" | "syncing" }[];
  warnings: { ledger: string; kind: "unreachable" | "stalled" | "frozen" | "unrelayed" | "paused" | "exhausted"; message: string }[];
  denoms: Denoms;
  latest: Timeline;
}

export interface Account extends Timeline {
  address: string;
  ledger: string;
  balances: Coin[];
  balances_height: number;
  balances_error?: string;
  incoming_truncated?: boolean;
  changes?: (Coin & { time: string; kind: string; id?: string; debit: boolean; memo: string; display_memo?: string })[];
  next_cursor?: string;
}

export interface Transaction {
  /** Absent for a payment ID whose transaction is not known. */
  id?: string;
  payment_id?: string;
  cancel?: { sender: string; fee: Coin };
  /** In the state conflict, the different payment that used payment_id. */
  winner?: Transaction;
  ledger?: string;
  state: State;
  detail: string;
  kind?: string;
  channel_id?: number;
  payment?: Payment;
  display_memo?: string;
  returned?: string;
  packet?: { sequence: number; batch_index: number; timeout_height: number; refundable: boolean; estimated_timeout?: string };
  included?: Milestone;
  declined?: { cause: "paused" | "unlisted" | "over_limit" | "out_of_order" | "unknown"; height: number; refund_time?: string };
  credited?: Milestone;
  settled?: Milestone;
}
