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

## The operators' guides

A second independent tester (a model) followed the operators' guides without reading the source. It built one network from a specification, with
4 validators per ledger, block intervals of 0.5 s and 1 s, three gateways and one relayer. All processes ran on one machine as one user, with other
ports and directories, and without systemd. The traffic was about 20 transactions.

| Guide | What ran | What did not run |
|---|---|---|
| Validator | Keys, the genesis, `validator init`, the start, a rolling restart and the replacement of a validator | The installation, the firewall, TLS and the withdrawal of a retired key's fees, of which it had none |
| Relayer | Validators and relay listeners as endpoints, and `--once` | Races and forks |
| Gateway | The supplied nginx configuration with TLS, operator keys, `--upstream` and a start with an empty directory | Limits, overload and retention |
| Archive | An `rsync` copy behind nginx, damage in the copy, in a validator and in a gateway, and the restore of a network's history | Balance snapshots |
| Governance | A fee, a pause and its end, a new denom, a flow limit, a set change, a freeze and a recovery | The other proposals |
| Monitoring | Prometheus with the supplied rules. Stopped gateways fired `GatewayDown`, `NoGatewayCurrent`, `ProcessDown`, `HeaderLag` and `BacklogAge`. | The other alerts |
| Runbook | A lost disk, one disk below its reserve and then full, a damaged database, and a stall with `--resume-signing-height` | `--trusted-header`, and a third of the validators below their reserves |
| Audit | All heights, a range, and all heights after a recovery | A violation |
| Exchange integration | The Go fragments | The functions that only the prose names |
| Sizing | Nothing. The tester only read it. | Every measurement |

The guides now have these facts, which they lacked:

- The mirror's `rsync` command does not repair a damaged file whose size and time are unchanged. It needs `--checksum`.
- The CSV file of initial balances needs a header row.
- The example of `governance approve` had no passphrase for the encrypted key of the validator's guide. A second proposal in the same directory failed
  on the approvals of the first.
- The Go fragments used `receiver` both as text and as a `protocol.Address`, and did not say how to get a key or a signer. `BuildTransfer` refuses the
  request of the withdrawal fragment, which has an ID.

These behaviors remain:

- After the archives of all nodes were deleted, a mirror restored heights 1 to 1,024. Heights 1,025 to 1,063 stayed missing for the minute of
  observation, although the restoring validator had just replayed them from its block log. The audit then exited with code 4.
- With 2 approvals of 4, `governance submit` says `approvals "2": approved power must exceed two thirds of 4`, and does not name the 3 that it needs.
- A relayer that follows gateways logs them as `validator` and `validator_count`.
- `proofrelay status` exits with code 0 and prints no warning for a ledger that has had no block for 17 s, which was 34 of its block intervals.
