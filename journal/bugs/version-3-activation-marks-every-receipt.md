# The first version 3 block marks every receipt

- **Found by:** a model, by reading `MigrateToVersion3`. It is a pause, and no rule changed.
- **Lead:** On version 2, a packet that was declined 30 days ago keeps about 1.3 million later receipts, one per 2 s block.
- **Measurement:** One run of a temporary test in `internal/ledger/channel`, with 1,300,000 receipts of one stream, on a shared 32-core machine. Each time covers the edit and the commit of the channel state. Consensus, storage and relayers did not run.

| Block | Time | Allocated | Live heap afterwards (91 MiB before) |
|---|---|---|---|
| Activation | 0.79 s | 130 MiB | 127 MiB |
| First pruning, up to `received_below` | 0.31 s | 60 MiB | 127 MiB |
| Each later pruning | 0.1 ms | under 1 MiB | 127 MiB |
| Pruning after the refund, which deletes all | 1.18 s | 482 MiB | 1 MiB |

Each is below the propose timeout of at least 3 s, and no receipt or mark remains.
