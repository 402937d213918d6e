# An independent test of the manual

An independent tester (a model) followed the guides of release 0.4.0 with the real programs, on devnets with 4 validators per ledger.
It read the source only after the first runs, to correct messages.

## The guides

| Guide | What ran | What did not run |
|---|---|---|
| README | The installation, the devnet and the transfer | `make demo` and `make test` |
| Customer guide and support | Keys and their restore, payments, conflicts, cancels, proofs, statements, deposits and a 2-of-3 account | The terminal prompts, a refund, a speed-up and the Go fragment |
| Payouts | The example, and the cases below | Spreadsheet formats and a pruned history |
| Custody service and deposits | The first example, the documented configuration, two limits, statements, proofs, a webhook and both kinds of sweep | PostgreSQL, several replicas, restores and systemd |
| Exchange integration | The example backend | The Go fragments |
| External signers | The SoftHSM example with the PINs as flags, and its limit | A signer of one's own |
| TypeScript client | The installation, all three code blocks and checkpoints | A browser |

The commands had other ports and directories than the guides show. Two failed as written, and their guides now name the missing step:

- The signer's example paid from an account without funds. The shared account's example lacked the same step.
- The statement's example has dates in the future, which the command refuses.

The guides also did not say that one ledger pays a whole payout file, how to run the TypeScript example, or what `$KEY_A` holds.

## The default ledger of payouts

No ID was paid twice in any of these cases. The receivers' balances were the check.

| Case | Result |
|---|---|
| A key with funds on one ledger or on both, and a denom that is edited between runs | The second run is refused, also with `--ledger`. |
| Three kills, during and after the selection of Osprey | The next run pays once. |
| 22 races of two denoms with separate state directories, while funds arrive on Kestrel. In 16 of them the funds also leave, and runs are killed. | Kestrel paid in 11, Osprey in 6, and both runs were refused in 5. |
| Osprey halts while the selection is pending, and Kestrel pays the ID | The run on Osprey is refused after the halt. |
| Kestrel halts, and half of its validators still answer | A key that never had funds there pays from Osprey. |
| All validators of Osprey are stopped | A run on Kestrel waits, and pays with `--ledger`. |
| The key's funds have just left Kestrel | The run pays from Osprey after 153 s. |

Three faults of the messages were fixed:

- Two hints advised `--ledger` without excluding a pending payment on the other ledger. That is the case in which `--ledger` can pay twice.
- The wait of 150 s printed "ledger is unavailable" once a second, although the ledger answered.
- The error for a reused ID named no remedy.

The test also found these behaviors. The first now applies only to a new store, and the second is fixed. The third remains.

- One base unit that anyone sends to a key's account on Kestrel makes its runs on Osprey need `--ledger`.
- If Osprey is selected while a run on Kestrel has started to pay, that run exits with code 10 and warns that a transaction may have
  executed, even if it lists every row as `unsigned`.
- A run on Osprey finishes its wait of 150 s before it reports that Kestrel has already paid its IDs.
