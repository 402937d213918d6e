import { type Client, type Denom, formatAmount } from "@proofrelay/client";
import { createElement, updateChildren } from "./dom.ts";
import { REQUEST_TIMEOUT_MS } from "./payments.ts";

const COPY_NOTICE_MS = 2000;

/** A nonzero balance. */
export interface Funds {
  ledgerId: string;
  denom: Denom;
  amount: bigint;
}

/** The card with the address and the proven balances of one ledger. */
export class Account {
  readonly address: string;
  readonly element: HTMLElement;
  /** Is undefined until a balance is proven. */
  funds?: Funds[];
  readonly #client: Client;
  readonly #ledgerId: string;
  readonly #list = createElement("ul", "");
  readonly #status = createElement("span", "hint", "Loading…");
  #denoms: Denom[] = [];
  #height = 0n;

  constructor(client: Client, ledgerId: string, address: string) {
    this.#client = client;
    this.#ledgerId = ledgerId;
    this.address = address;
    const heading = createElement("div", "row", createElement("h3", "", ledgerId), this.#status);
    this.element = createElement("article", "card account", heading, this.#list, createElement("div", "row", createElement("code", "", address), this.#createCopyButton()));
  }

  /** Keeps the last proven balances if the ledger does not answer, and says so. */
  async refreshBalances(): Promise<void> {
    const options = { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    try {
      const { height, amounts } = await this.#client.getBalances(this.address, options);
      // A voucher has no symbol while its home ledger is unreachable.
      const hasSymbols = [...amounts.keys()].every((name) => this.#denoms.find((denom) => denom.name === name)?.symbol);
      if (!hasSymbols) this.#denoms = await this.#client.getDenoms(this.#ledgerId, options);
      if (height < this.#height) return;
      this.#height = height;
      this.funds = this.#denoms.map((denom) => ({ ledgerId: this.#ledgerId, denom, amount: amounts.get(denom.name) ?? 0n })).filter(({ amount }) => amount > 0n);
      const items = this.funds.map(({ amount, denom }) => createElement("li", "", createElement("strong", "", formatAmount(amount, denom)), createElement("span", "hint", denom.name)));
      updateChildren(this.#list, items.length > 0 ? items : [createElement("li", "hint", "No funds yet. Give this address to the sender.")]);
      this.#status.textContent = `Verified at block ${this.#height}`;
    } catch {
      this.#status.textContent = this.#height ? `No answer since block ${this.#height}. Retrying…` : "No answer, so the balance is unknown. Retrying…";
    }
  }

  #createCopyButton(): HTMLElement {
    const button = createElement("button", "", "Copy");
    button.ariaLabel = `Copy your ${this.#ledgerId} address`;
    const showNotice = (text: string) => {
      button.textContent = text;
      setTimeout(() => (button.textContent = "Copy"), COPY_NOTICE_MS);
    };
    button.addEventListener("click", () => void navigator.clipboard.writeText(this.address).then(() => showNotice("Copied"), () => showNotice("Failed")));
    return button;
  }
}
