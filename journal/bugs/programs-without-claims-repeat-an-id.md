# Three cases in which one text can still be paid twice

**Found by** the model of [one-text-one-payment.md](../one-text-one-payment.md), and by reading.

## A pending payment of release 0.4.0

`payout` or the custody service of 0.4.0 has a transaction pending under the normalized spelling, and a command or an SDK pays the exact one. The old program made no claim, and no lookup sees its transaction.
The same holds from the other ledger, unless a `.signed` file of the same host shows it.

Only a claim of the normalized spelling by every exact signer would close this. That would merge texts such as `aB` and `Ab`, and cost each such wallet a block forever, for a window of two minutes at one upgrade.
The test is `TestKnownBugPendingRowOfRelease040IsPaidAgain`.

## A command's pending payment on the other ledger

A command with `--id` reads the other ledger, but claims nothing there. To claim would need a home ledger for every customer's key: about 24 s for its first payment, and fees on a ledger
where it may have no funds. It would also stop payments while the other ledger is down. The case needs a retry with another denom, within the first transaction's validity.
The test is `TestKnownBugCommandRepeatsAPendingIDOfTheOtherLedger`.

## The SDKs on an upgraded network

`Ledger.Pay` and TypeScript's `pay` do not search for the payments of releases up to 0.3.0. The commands now do. No fix was tried for the SDKs: they have no store, so each process would read all old blocks before its first payment.
The test is `TestKnownBugSDKRepeatsARowOfRelease030`.
