import { formatAmount, type State } from "@proofrelay/client";
import { createElement, getElement, updateChildren } from "./dom.ts";
import type { Payment } from "./store.ts";

interface StateText {
  label: string;
  className: "pending" | "paid" | "unpaid";
  explanation: string;
}

const SIGNATURE_SIZE = 64;
const DELIVERED: StateText = { label: "Delivered", className: "paid", explanation: "" };
const SENDING: StateText = { label: "Sending", className: "pending", explanation: "Do not send it again. If you close this page, the outcome shows when you return." };
const NOT_SENT: StateText = { label: "Not sent", className: "unpaid", explanation: "You paid nothing, and this payment can no longer execute." };
const STATE_TEXTS: Record<State, StateText> = {
  unknown: SENDING,
  pending: SENDING,
  saved: { label: "In transit", className: "pending", explanation: "It will be delivered or refunded, even if you close this page." },
  credited: DELIVERED,
  acknowledged: DELIVERED,
  executed: DELIVERED,
  refunded: { label: "Refunded", className: "unpaid", explanation: "The amount and a third of the fee are back in your balance." },
  not_included: NOT_SENT,
  cancelled: NOT_SENT,
  conflict: NOT_SENT,
};

function getStateText({ state, refundTime }: Payment): StateText {
  if (state !== "saved" || !refundTime) return STATE_TEXTS[state];
  const explanation = `The amount and a third of the fee will be refunded at about ${formatTime(refundTime)}, even if you close this page.`;
  return { label: "Declined", className: "unpaid", explanation };
}

export function describeState(payment: Payment): string {
  return getStateText(payment).label;
}

/** Returns the ID and the bytes that the signature covers. Unlike the ID alone, they can prove that a transaction never executed. */
function formatReference({ transactionId, encoded }: Payment): string {
  const base64 = btoa(String.fromCharCode(...encoded.subarray(0, -SIGNATURE_SIZE)));
  return `${transactionId}.${base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
}

export function formatTime(time: Date): string {
  return time.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

/** Shows the newest of payments first. */
export function showPayments(payments: Payment[]): void {
  getElement("no-payments", HTMLElement).hidden = payments.length > 0;
  updateChildren(getElement("payments", HTMLOListElement), payments.toReversed().map(createItem));
}

function createItem(payment: Payment): HTMLElement {
  const { amount, fee, unit, receiver, memo, reason = "", confirmationTime, transactionId } = payment;
  const text = getStateText(payment);
  const { label, className, explanation } = text;
  const [name, identifier] = text === SENDING || text === NOT_SENT ? ["Reference ", formatReference(payment)] : ["Transaction ", transactionId];
  return createElement(
    "li",
    "card",
    createElement("div", "row", createElement("strong", "", formatAmount(amount, unit)), createElement("span", `badge ${className}`, label)),
    createElement("p", "", "To ", createElement("code", "", receiver)),
    memo && createElement("p", "", "Memo: ", createElement("bdi", "", memo)),
    (reason || explanation) && createElement("p", "", `${reason} ${explanation}`),
    createElement("p", "hint", `${formatTime(confirmationTime)} · fee ${formatAmount(fee, unit)}`),
    createElement("p", "hint", name, createElement("code", "", identifier)),
  );
}
