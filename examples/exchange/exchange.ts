// An exchange's backend on the custody service. Either of the two may be killed at any time, and the service's database may
// be restored or lost. Three rules keep the books right:
//
//  1. Store a withdrawal before its request, and repeat the request until its final state is stored.
//  2. Store a page's credits together with its cursor, and skip an event whose ID is known.
//  3. Store an address before showing it, and keep repeating all registrations with their stored start heights.

import { isDeepStrictEqual } from "node:util";
import type { Books, Order } from "./books.ts";
import { type Custody, type Payment, RefusalError } from "./custody.ts";

const MAX_BULK_LENGTH = 10_000;
/** The statuses of a malformed withdrawal, and of one that exceeds a limit. */
const REFUSED_PAYMENT_STATUSES = [400, 422];

export class Exchange {
  constructor(private readonly books: Books, private readonly custody: Custody) {}

  async getDepositAddress(customer: string, ledger: string) {
    let registration = this.books.registrations.find((known) => known.customer_id === customer && known.ledger === ledger);
    if (registration === undefined) {
      [registration] = await this.custody.registerAddresses([{ ledger, customer_id: customer }]);
      this.books.registrations.push(registration);
      this.books.save();
    }
    return registration.address;
  }

  /** Reserves the amount. synchronize pays it. */
  addOrder(id: string, customer: string, payment: Payment) {
    const known = this.books.orders.find((order) => order.id === id);
    if (known?.customer === customer && isDeepStrictEqual(known.payment, payment)) return;
    if (known !== undefined) throw new Error(`id ${id} belongs to another withdrawal`);
    if (!/^[a-z][a-z0-9-]{0,63}$/.test(id)) throw new Error(`id is ${id}, expected a lowercase letter, then up to 63 of those, digits or hyphens`);
    const balance = this.books.getBalance(customer, payment.ledger, payment.denom);
    if (!/^[1-9]\d*$/.test(payment.amount) || BigInt(payment.amount) > balance) {
      throw new Error(`amount is ${payment.amount}, expected a whole number from 1 to the balance of ${balance} ${payment.denom}`);
    }
    this.books.orders.push({ id, customer, payment, state: "pending", isFinal: false, isRefused: false });
    this.books.save();
  }

  /** A real backend runs these steps in a loop. */
  async synchronize() {
    await this.repeatRegistrations();
    for (const order of this.books.orders.filter(({ isFinal }) => !isFinal)) await this.advanceOrder(order);
    await this.creditDeposits();
  }

  /** Nothing shows that a restore has lost an address. A repetition changes nothing otherwise. */
  private async repeatRegistrations() {
    for (let start = 0; start < this.books.registrations.length; start += MAX_BULK_LENGTH) {
      await this.custody.registerAddresses(this.books.registrations.slice(start, start + MAX_BULK_LENGTH));
    }
  }

  private async advanceOrder(order: Order) {
    try {
      const withdrawal = await (order.isRefused ? this.custody.cancelWithdrawal(order.id) : this.custody.putWithdrawal(order.id, order.payment));
      [order.state, order.isFinal] = [withdrawal.state, withdrawal.final];
    } catch (error) {
      if (!(error instanceof RefusalError)) throw error;
      console.error(error.message);
      // After a cancellation that came too late, the next PUT reports the payment.
      order.isRefused = !order.isRefused && REFUSED_PAYMENT_STATUSES.includes(error.status);
    }
    this.books.save();
  }

  private async creditDeposits() {
    const knownIds = new Set(this.books.credits.map(({ eventId }) => eventId));
    for (;;) {
      const page = await this.custody.readEvents(this.books.cursor);
      for (const event of page.events) {
        if ((event.type !== "deposit" && event.type !== "imported_balance") || knownIds.has(event.id)) continue;
        // The memo names the customer of a deposit to a shared address, such as the hot wallet.
        const { customer_id, memo, ledger, denom, amount } = event.data;
        this.books.credits.push({ eventId: event.id, customer: customer_id ?? memo ?? "", ledger, denom, amount });
        knownIds.add(event.id);
      }
      this.books.cursor = page.cursor;
      this.books.save();
      if (page.events.length === 0) return;
    }
  }
}
