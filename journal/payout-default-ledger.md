# The ledger of a payout run without `--ledger`

The home ledger of [one-text-one-payment.md](one-text-one-payment.md) has replaced this rule.

**Problem.** Two runs that both omit `--ledger` must not pay from different ledgers. The first rule was that such a run pays from the second ledger only if the key has no funds on
the first. Balances change, so that rule had a gap in each direction. A payment was pending on the second ledger, the key got its first funds on the first, and another run paid there.
Or a payment was pending on the first ledger, that account was emptied, a run paid from the second, and new funds let the pending payment execute. An expected failure showed the first
gap. The second was found while designing its fix.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A run without the flag always pays from the first ledger | It is sound, but it breaks every script that pays from the second. Each would add `--ledger`, and have the same race under another name. |
| Bound the expiry of a second-ledger payment, and let a first-ledger run outwait it | The first-ledger run cannot know whether it must wait, so every key would wait a block of the second ledger or longer. It also leaves the second gap. |
| Each run proves the key's balances of the last two minutes | Every ordinary run would download two minutes of blocks. |
| Each key records its choice on whichever ledger it pays from | It needs no history, but the first run of every key takes one more block and fee. |
| Only a key that pays from the second ledger records that | Chosen. A run on the first ledger gets one more lookup and a balance query. |

The record is a cancellation of a reserved payment ID, because a payment ID is the one thing that a sender can write once and anybody can look up.
the former default_ledger.go has the two conditions and the argument. Like every lookup, it relies on a quorum reporting the current tip.

The first run of a key on the second ledger takes one more block and one more fee, also if a later check refuses its file. Each new store reads the first ledger's blocks of 150 s once.
A key that has made this choice needs `--ledger` to pay from the first ledger later.

"First" used to be the order in the network file. Two hosts' files can differ in that, so it is now the order of the ledgers' IDs.

## Why runs with `--ledger` stay open

The expected failure that became `TestPayoutExcludesAPendingRowOfTheOtherLedger` shows that they can pay one ID twice if they share no state directory.

- A run with the flag pays while the other ledger is unreachable, as it did in release 0.3.0. Two such runs, each of which reaches only its own ledger, share nothing that could
  tell them apart from a single run. Both pay, or neither may.
- With both ledgers reachable, a run must write something that the other reads before it submits, because a pending transaction is invisible. A record per key cannot do that for a key that pays
  from both ledgers. A record per run is the announcement of release 0.3.0, which added 22 s to a transfer from Osprey. A record per ID on the first ledger doubles the fees of the
  second ledger's payments, and is impossible for a key without funds there.
