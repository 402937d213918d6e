# Checkpoints of the validator set chain

## Problem

A new client listed every set change since the genesis, over Connect. After the first change each new wallet therefore opened a second
connection, and after 51 changes it moved 92 kB instead of 12 (without TLS). Pinning a later set in the network file did not help, because
`set_chain_hash` was checked from the first change on, and it made older blocks unverifiable.

## Options

| Option | Result |
|---|---|
| Skip changes if a third of the old set signed the new header | Rejected without a measurement: it halves the keys that a forgery needs. |
| Replace `validators` in the file, and ask for the changes after that set's hash | No new key in the file. But a refresh would lose the older blocks, a set can recur so that its hash names no single position, and validators would need a new query. Not built. |
| Add a checkpoint (height, chain hash, set) beside `validators` | Chosen. The existing `after_height` query serves it at validators and at gateways of release 0.3.0, the chain hash is still checked, and older blocks verify through the full list. Release 0.3.0 refuses a refreshed file. |

The listing starts where the client's last one ended, then at the checkpoint, then at the genesis. The start only selects what is downloaded. Every
change still needs two thirds of a known set, and a quorum still confirms the current set. Changes now pass through the header cache.

## Measurements

New wallets over TLS, 7+7 validators, three gateways, 100 wallets/s, on four cores of a shared machine. One run each.

| Code | Changes | Requests | Bytes | Connections | p99, s |
|---|---|---|---|---|---|
| Checkpoints, before the new wallet messages | 0 | 3 | 17,108 | 1.00 | 14.13 |
| | 2 | 5 | 20,239 | 1.00 | 14.13 |
| | 50 | 5 | 20,452 | 1.02 | 14.12 |
| Checkpoints and the new wallet messages | 0 | 4 | 10,758 | 1.00 | 14.09 |
| | 2 | 6 | 14,068 | 1.00 | 14.11 |

The cost is one header and one round trip per ledger, about 1.6 kB each. The header is the proof of the change, so only a file that is refreshed
after the last change avoids it. With the socket request disabled, the harness's test measures exactly two connections per wallet.

## The harness

One block announces at most one change, so `set_changes.json` prepares for 50 Osprey blocks, ten minutes. The harness takes the wallets' checkpoint from
the verified header of the last change but one. That equals a refresh at that moment, and every load machine gets the same one without coordination.
