// The example exchange's command line. docs/exchange.md runs it. Only one command may use the books at a time.

import { Books } from "./books.ts";
import { Custody } from "./custody.ts";
import { Exchange } from "./exchange.ts";

const USAGE = `usage: exchange address CUSTOMER LEDGER
       exchange balance CUSTOMER LEDGER DENOM
       exchange withdraw CUSTOMER LEDGER DENOM AMOUNT RECEIVER ID

$PROOFRELAY_CUSTODY_TOKEN is required. $PROOFRELAY_CUSTODY_URL and $EXCHANGE_BOOKS have defaults.`;

const { PROOFRELAY_CUSTODY_URL = "http://127.0.0.1:7400", PROOFRELAY_CUSTODY_TOKEN, EXCHANGE_BOOKS = "books.json" } = process.env;
const [command, ...operands] = process.argv.slice(2);
const [customer, ledger, denom, amount, receiver, id] = operands;

async function runCommand(token: string) {
  const books = new Books(EXCHANGE_BOOKS);
  const exchange = new Exchange(books, new Custody(PROOFRELAY_CUSTODY_URL, token));
  await exchange.synchronize();
  if (command === "address") return exchange.getDepositAddress(customer, ledger);
  if (command === "balance") return String(books.getBalance(customer, ledger, denom));
  exchange.addOrder(id, customer, { ledger, receiver, denom, amount });
  await exchange.synchronize();
  return books.orders.find((order) => order.id === id)?.state;
}

const operandCounts = new Map([["address", 2], ["balance", 3], ["withdraw", 6]]);
try {
  if (PROOFRELAY_CUSTODY_TOKEN === undefined || operandCounts.get(command) !== operands.length) throw new Error(USAGE);
  console.log(await runCommand(PROOFRELAY_CUSTODY_TOKEN));
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
