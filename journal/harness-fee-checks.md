# The harness's checks with different fees and validator sets

## Problem

The balance checker assumed one fee for all transfers, and compared the validators' total incomes with the genesis powers.
Payment IDs and `fee_multiple` break the first assumption. A change of voting power breaks the second: with the genesis
powers, `TestFeeCheckFollowsAChangeOfVotingPower` reports a violation of P3 against a correct ledger.

## Decision

- Balances use the fee that the block's `transactions_included` event names. That alone would trust the ledger, so the tracker
  compares it with the fee that was signed. A customer's transfers are not tracked, so their fees rest on the event.
- The fee split is checked after every block, over the incomes since the set last changed. A new set earns fees from the block whose
  header names it as the next set, which is one block before it first signs.
- `repeated_payment_ids` comes from the `payments_recorded` events, in a set that shares no code with the payment log. A build
  whose ledger skipped the check of IDs within a block reported 177 repeated IDs of 182, and the tracker and the audit each failed the run too.
- `Pay` returns no transaction before it submits one, but the tracker must know each before its block. The wallet therefore wraps its
  `crypto.Signer`. `PayAll` has a callback for this, but is not the call that a wallet makes.
