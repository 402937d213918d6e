import { Client, getAddress, type Network, parseNetwork } from "@proofrelay/client";
import { Account } from "./account.ts";
import { describeError, getElement, handleClick, handleSubmit } from "./dom.ts";
import type { EncryptedKey } from "./encrypted-key.ts";
import { showPayments } from "./payment-list.ts";
import { Payments } from "./payments.ts";
import { SendForm } from "./send-form.ts";
import { showSetup } from "./setup.ts";
import { Store } from "./store.ts";

/** The contents of network.toml, which the build inserts. */
declare const NETWORK_TEXT: string;

const BALANCE_INTERVAL_MS = 3000;

async function startPage(): Promise<void> {
  // A static host may not send frame-ancestors, and a meta element cannot.
  if (window.top !== window) throw new Error("this wallet does not run inside another page");
  if (!isSecureContext) throw new Error("this wallet must be served over HTTPS, or from 127.0.0.1");
  const network = parseNetwork(NETWORK_TEXT);
  const { networkId } = network.ledgers[0];
  getElement("network", HTMLElement).textContent = `Network ${networkId.slice(0, 8)}`;
  const store = await Store.open(networkId);
  const key = await store.getKey();
  // A page load serves one key. Reloading also clears the recovery words from memory.
  store.subscribe(() => void store.getKey().then((current) => String(current?.publicKey) !== String(key?.publicKey) && location.reload()));
  if (key) await showWallet(network, store, key);
  else showSetup(store);
}

async function showWallet(network: Network, store: Store, key: EncryptedKey): Promise<void> {
  const client = new Client(network);
  void client.stayOnline({ signal: new AbortController().signal });
  const payments = new Payments(network, client, store);
  const form = new SendForm(key, payments);
  const accounts = network.ledgers.map(({ id }) => new Account(client, id, getAddress(id, key.publicKey)));
  getElement("accounts", HTMLElement).append(...accounts.map(({ element }) => element));

  const refreshAccount = async (account: Account) => {
    await account.refreshBalances();
    form.showFunds(accounts.flatMap(({ funds }) => funds ?? []), accounts.every(({ funds }) => funds));
  };
  const pollAccount = async (account: Account) => {
    if (!document.hidden) await refreshAccount(account);
    setTimeout(() => void pollAccount(account), BALANCE_INTERVAL_MS);
  };
  const refreshPayments = async () => {
    const stored = await store.listPayments();
    payments.followUnfinished(stored);
    showPayments(stored.filter(({ sender }) => accounts.some(({ address }) => address === sender)));
  };
  const refreshPage = () => void Promise.all([refreshPayments(), ...accounts.map(refreshAccount)]).catch(showPageError);
  store.subscribe(refreshPage);
  document.addEventListener("visibilitychange", () => document.hidden || refreshPage());

  const removal = getElement("removal", HTMLDialogElement);
  handleClick("start-removal", () => removal.showModal());
  handleClick("cancel-removal", () => removal.close());
  handleSubmit(getElement("remove", HTMLFormElement), () => store.removeKey());

  // The form shows only with the earlier payments, so that nobody repeats one unknowingly.
  await refreshPayments();
  getElement("wallet", HTMLElement).hidden = false;
  for (const account of accounts) void pollAccount(account);
}

function showPageError(error: unknown): void {
  getElement("page-error", HTMLElement).textContent = describeError(error);
}

startPage().catch(showPageError);
