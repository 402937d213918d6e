// The form of a payment, and the dialog that reviews it.

import { type Denom, formatAmount } from "@proofrelay/client";
import type { Funds } from "./account.ts";
import { capitalize, createElement, describeError, getElement, handleClick, handleSubmit, showError, updateChildren } from "./dom.ts";
import { decryptKey, type EncryptedKey } from "./encrypted-key.ts";
import { describeState, formatTime } from "./payment-list.ts";
import { type Payments, REQUEST_TIMEOUT_MS, type Review } from "./payments.ts";
import { OutdatedReviewError } from "./store.ts";

const QUOTE_INTERVAL_MS = 1000;

export class SendForm {
  readonly #key: EncryptedKey;
  readonly #payments: Payments;
  readonly #form = getElement("send", HTMLFormElement);
  readonly #select = getElement("funds", HTMLSelectElement);
  readonly #amount = getElement("amount", HTMLInputElement);
  readonly #dialog = getElement("review", HTMLDialogElement);
  readonly #confirmation = getElement("confirm", HTMLFormElement);
  #funds: Funds[] = [];
  /** The review in the dialog. Closing the dialog aborts its controller, so that nothing is sent after a cancel. */
  #shown?: { review: Review; controller: AbortController };

  constructor(key: EncryptedKey, payments: Payments) {
    this.#key = key;
    this.#payments = payments;
    handleSubmit(this.#form, () => this.#reviewPayment());
    handleSubmit(this.#confirmation, () => this.#confirmPayment());
    handleClick("select-all", () => {
      this.#amount.value = "all";
      this.#amount.focus();
    });
    handleClick("cancel-review", () => this.#dialog.close());
    this.#dialog.addEventListener("close", () => {
      this.#shown?.controller.abort(new Error("the payment was cancelled"));
      this.#confirmation.reset();
    });
    this.#select.addEventListener("change", () => this.#showUnit());
  }

  /** isComplete means that the balances of both ledgers are proven. */
  showFunds(funds: Funds[], isComplete: boolean): void {
    // A choice whose balance is gone stays, so that a typed amount never silently becomes one of another token.
    const selected = this.#findSelected();
    const isKept = selected && this.#amount.value !== "" && !funds.some((other) => formatValue(other) === formatValue(selected));
    this.#funds = isKept ? [...funds, selected] : funds;
    const options = this.#funds.map((entry) => new Option(`${formatUnit(entry.denom)} on ${capitalize(entry.ledgerId)}`, formatValue(entry)));
    updateChildren(this.#select, options.length > 0 ? options : [new Option(isComplete ? "No funds yet" : "Balance unknown", "")]);
    if (selected && this.#funds.some((other) => formatValue(other) === formatValue(selected))) this.#select.value = formatValue(selected);
    this.#showUnit();
    if (selected) this.#clearOutdatedAmount(selected.denom);
  }

  /** A voucher is in base units while its home ledger is unreachable, so the same number can come to mean a million times more. */
  #clearOutdatedAmount(previous: Denom): void {
    const current = this.#findSelected()?.denom;
    if (!current || !/\d/.test(this.#amount.value) || (current.symbol === previous.symbol && current.decimals === previous.decimals)) return;
    this.#amount.value = "";
    showError(this.#form, `The unit has changed from ${formatUnit(previous)} to ${formatUnit(current)}. Enter the amount again.`);
  }

  #findSelected(): Funds | undefined {
    return this.#funds.find((funds) => formatValue(funds) === this.#select.value);
  }

  #showUnit(): void {
    const denom = this.#findSelected()?.denom;
    this.#amount.placeholder = denom ? `In ${formatUnit(denom)}` : "";
  }

  async #reviewPayment(): Promise<void> {
    const funds = this.#findSelected();
    if (!funds) throw new Error("choose what to pay with");
    const [receiver, amount, memo] = ["receiver", "amount", "memo"].map((id) => getElement(id, HTMLInputElement).value);
    checkSeparator(amount);
    const review = await this.#payments.reviewDraft(this.#key.publicKey, { ledgerId: funds.ledgerId, denom: funds.denom, receiver, amount, memo });
    showReview(review);
    this.#shown = { review, controller: new AbortController() };
    this.#confirmation.reset();
    this.#dialog.showModal();
    void this.#refreshArrival(review, this.#shown.controller.signal);
  }

  async #refreshArrival(review: Review, signal: AbortSignal): Promise<void> {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, QUOTE_INTERVAL_MS));
      const arrival = await this.#payments.quoteArrival(review.intent, signal).catch(() => undefined);
      if (signal.aborted) return;
      showReview({ ...review, arrival });
    }
  }

  async #confirmPayment(): Promise<void> {
    if (!this.#shown) return;
    const { review, controller } = this.#shown;
    const signer = await decryptKey(this.#key, getElement("password", HTMLInputElement).value);
    try {
      await this.#payments.confirmReview(signer, review, AbortSignal.any([controller.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]));
      this.#form.reset();
    } catch (error) {
      if (!(error instanceof OutdatedReviewError)) throw error;
      showError(this.#form, describeError(error));
    }
    this.#dialog.close();
    getElement("payments", HTMLElement).scrollIntoView({ block: "nearest" });
  }
}

function formatUnit({ symbol, name }: Denom): string {
  return symbol || name;
}

function formatValue({ ledgerId, denom }: Funds): string {
  return `${ledgerId} ${denom.name}`;
}

/** Throws if the point in amount can separate thousands in one of the browser's languages. */
function checkSeparator(amount: string): void {
  const match = /^([1-9]\d{0,2})\.(\d{3})(?!\d)/.exec(amount.trim());
  if (!match || !navigator.languages.some((language) => (1.5).toLocaleString(language).includes(","))) return;
  const [text, integer, fraction] = match;
  const decimal = fraction.endsWith("0") ? String(Number(text)) : `${text}0`;
  throw new Error(`do you mean ${integer}${fraction} or ${decimal}? Enter one of these`);
}

function describeArrival(arrival: Review["arrival"]): string {
  if (!arrival) return "Unknown, because the network does not answer";
  if (arrival.stalledLedgerId) return `Unknown, because ${capitalize(arrival.stalledLedgerId)} is stalled or unreachable`;
  const seconds = Math.max(1, Math.ceil((arrival.arrivalTime.getTime() - Date.now()) / 1000));
  return `In about ${seconds} ${seconds === 1 ? "second" : "seconds"}`;
}

function showReview({ intent: { ledgerId, receiver, unit, amount, fee, memo }, arrival, similar }: Review): void {
  const details = {
    Amount: formatAmount(amount, unit),
    To: createElement("code", "", receiver),
    ...(memo && { Memo: memo }),
    Fee: formatAmount(fee, unit),
    Total: `${formatAmount(amount + fee, unit)} from ${capitalize(ledgerId)}`,
    Arrival: describeArrival(arrival),
  };
  updateChildren(getElement("review-details", HTMLElement), Object.entries(details).flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
  getElement("repeat-warning", HTMLElement).textContent = similar
    ? `You already sent ${formatAmount(similar.amount, similar.unit)} to this address on ${formatTime(similar.confirmationTime)} (${describeState(similar).toLowerCase()}). This is a second payment.`
    : "";
}
