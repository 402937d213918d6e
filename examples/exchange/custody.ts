// The part of the custody service's API that the backend uses. GET /v1/openapi.json describes all of it.

import { setTimeout as sleep } from "node:timers/promises";

export interface Registration {
  ledger: string;
  customer_id: string;
  address: string;
  start_height: number;
}

export interface Payment {
  ledger: string;
  receiver: string;
  denom: string;
  amount: string;
}

export interface Withdrawal {
  id: string;
  state: "pending" | "saved" | "paid" | "refunded" | "cancelled" | "conflict" | "failed";
  final: boolean;
}

export type Event = { id: string } & (
  | { type: "deposit" | "imported_balance"; data: { ledger: string; customer_id?: string; memo?: string; denom: string; amount: string } }
  | { type: "withdrawal" | "sweep" | "skipped_withdrawal" }
);

/** An answer with a status of 4xx, which a repetition would get again. */
export class RefusalError extends Error {
  constructor(readonly status: number, message: string) {
    super(message);
  }
}

const RETRY_DELAY_MS = 1000;
const REQUEST_TIMEOUT_MS = 70_000;

export class Custody {
  constructor(private readonly url: string, private readonly token: string) {}

  async registerAddresses(addresses: (Registration | Pick<Registration, "ledger" | "customer_id">)[]) {
    return (await this.call<{ addresses: Registration[] }>("POST", "/v1/addresses/bulk", { addresses })).addresses;
  }

  readEvents(cursor: string) {
    return this.call<{ events: Event[]; cursor: string }>("GET", `/v1/events?cursor=${cursor}`);
  }

  putWithdrawal(id: string, payment: Payment) {
    return this.call<Withdrawal>("PUT", `/v1/withdrawals/${encodeURIComponent(id)}`, payment);
  }

  cancelWithdrawal(id: string) {
    return this.call<Withdrawal>("DELETE", `/v1/withdrawals/${encodeURIComponent(id)}`);
  }

  /** Every request is idempotent, so this repeats it until the service accepts or refuses it. */
  private async call<Result>(method: string, path: string, body?: object): Promise<Result> {
    for (;;) {
      try {
        const headers = { authorization: `Bearer ${this.token}` };
        const response = await fetch(this.url + path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
        if (response.ok) return (await response.json()) as Result;
        const message = `${method} ${path} has status ${response.status}: ${await response.text()}`;
        throw response.status < 500 && response.status !== 429 ? new RefusalError(response.status, message) : new Error(message);
      } catch (error) {
        if (error instanceof RefusalError) throw error;
        console.error(`retrying after ${String(error)}`);
        await sleep(RETRY_DELAY_MS);
      }
    }
  }
}
