// The backend's own records. A real one keeps them in its database, where each call of save is a transaction.

import { closeSync, existsSync, fsyncSync, openSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import type { Payment, Registration, Withdrawal } from "./custody.ts";

export interface Order {
  id: string;
  customer: string;
  payment: Payment;
  state: Withdrawal["state"];
  isFinal: boolean;
  /** The service has refused the payment, so the backend cancels the ID before it returns the amount. */
  isRefused: boolean;
}

export interface Credit {
  eventId: string;
  customer: string;
  ledger: string;
  denom: string;
  amount: string;
}

const FORMAT_VERSION = 1;

export class Books {
  version = FORMAT_VERSION;
  cursor = "";
  registrations: Registration[] = [];
  credits: Credit[] = [];
  orders: Order[] = [];
  readonly #path: string;

  constructor(path: string) {
    this.#path = path;
    if (existsSync(path)) Object.assign(this, JSON.parse(readFileSync(path, "utf8")));
    if (this.version !== FORMAT_VERSION) throw new Error(`${path} has version ${this.version}, expected ${FORMAT_VERSION}`);
  }

  /** Replaces the file atomically and durably. */
  save() {
    writeFileSync(`${this.#path}.tmp`, JSON.stringify(this), { flush: true });
    renameSync(`${this.#path}.tmp`, this.#path);
    const directory = openSync(dirname(this.#path), "r");
    fsyncSync(directory);
    closeSync(directory);
  }

  /** Only `refunded` and `cancelled` prove that an order will never pay, so every other state keeps its amount reserved. */
  getBalance(customer: string, ledger: string, denom: string) {
    const debits = this.orders.filter(({ state }) => state !== "refunded" && state !== "cancelled").map((order) => ({ ...order.payment, ...order }));
    const sumAmounts = (entries: Omit<Credit, "eventId">[]) =>
      entries.filter((entry) => entry.customer === customer && entry.ledger === ledger && entry.denom === denom).reduce((sum, entry) => sum + BigInt(entry.amount), 0n);
    return sumAmounts(this.credits) - sumAmounts(debits);
  }
}
