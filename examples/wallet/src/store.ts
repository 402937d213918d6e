// The wallet's IndexedDB database, which all tabs of one origin and network share. Each write is one durable transaction,
// and is announced to every tab.

import type { DisplayUnit, State } from "@proofrelay/client";
import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { EncryptedKey } from "./encrypted-key.ts";

const FORMAT_VERSION = 1;
const DURABLE: IDBTransactionOptions = { durability: "strict" };

/** What the user reviews. */
export interface Intent {
  /** The identifier of the payment ID. */
  id: string;
  ledgerId: string;
  receiver: string;
  unit: DisplayUnit;
  amount: bigint;
  fee: bigint;
  memo: string;
}

export interface Payment extends Intent {
  /** The payment's position among those of the database, from 0. */
  index: number;
  sender: string;
  confirmationTime: Date;
  /** The only transaction that is ever signed for id. */
  encoded: Uint8Array;
  transactionId: string;
  /** The latest proven state, or `pending` before there is one. */
  state: State;
  /** Why the state has not advanced, or why the payment failed. */
  reason?: string;
  /** When a declined transfer becomes refundable. */
  refundTime?: Date;
}

interface Schema extends DBSchema {
  keys: { key: "current"; value: EncryptedKey };
  payments: { key: number; value: Payment };
}

/** The user has reviewed a payment without knowing of one that another tab has made since. */
export class OutdatedReviewError extends Error {}

export function isFinished({ state }: Payment): boolean {
  return state !== "pending" && state !== "saved";
}

export class Store {
  readonly #database: IDBPDatabase<Schema>;
  readonly #channel: BroadcastChannel;

  private constructor(database: IDBPDatabase<Schema>) {
    this.#database = database;
    this.#channel = new BroadcastChannel(database.name);
  }

  static async open(networkId: string): Promise<Store> {
    const upgrade = (database: IDBPDatabase<Schema>) => {
      database.createObjectStore("keys");
      database.createObjectStore("payments", { keyPath: "index" });
    };
    return new Store(await openDB<Schema>(`proofrelay-wallet-${networkId}`, FORMAT_VERSION, { upgrade }));
  }

  /** Calls listener after each write of any tab, including this one. */
  subscribe(listener: () => void): void {
    new BroadcastChannel(this.#database.name).addEventListener("message", listener);
  }

  getKey(): Promise<EncryptedKey | undefined> {
    return this.#database.get("keys", "current");
  }

  /** Never replaces a key, which another tab may have stored meanwhile. */
  async addKey(key: EncryptedKey): Promise<void> {
    const transaction = this.#database.transaction("keys", "readwrite", DURABLE);
    if (await transaction.store.count()) throw new Error("another tab has already stored a key");
    await this.#commit(transaction.store.add(key, "current"), transaction);
  }

  /** Keeps the payments, so that their outcomes show again once the key is restored. */
  async removeKey(): Promise<void> {
    const transaction = this.#database.transaction("keys", "readwrite", DURABLE);
    await this.#commit(transaction.store.clear(), transaction);
  }

  /** Returns the payments of every key, oldest first. */
  listPayments(): Promise<Payment[]> {
    return this.#database.getAll("payments");
  }

  /** Fails unless payment.index is the next one. So of two tabs that have reviewed a payment at once, only one can add it. */
  async addPayment(payment: Payment): Promise<void> {
    const transaction = this.#database.transaction("payments", "readwrite", DURABLE);
    if ((await transaction.store.count()) !== payment.index) throw new OutdatedReviewError("another tab has just made a payment, so this one was not sent. Check the list before you review it again");
    await this.#commit(transaction.store.add(payment), transaction);
  }

  /** Ignores a state that is behind the one that another tab has stored. */
  async updatePayment(index: number, state: State, reason?: string, refundTime?: Date): Promise<void> {
    const transaction = this.#database.transaction("payments", "readwrite", DURABLE);
    const payment = await transaction.store.get(index);
    if (!payment || isFinished(payment) || (state === "pending" && payment.state !== "pending")) return;
    // A decline is final, but not every status has its proof.
    const keepsReason = state === "not_included" || !!payment.refundTime;
    const update = { state, reason: reason ?? (keepsReason ? payment.reason : undefined), refundTime: refundTime ?? payment.refundTime };
    await this.#commit(transaction.store.put({ ...payment, ...update }), transaction);
  }

  async #commit(write: Promise<unknown>, { done }: { done: Promise<void> }): Promise<void> {
    await Promise.all([write, done]);
    this.#channel.postMessage(null);
  }
}
