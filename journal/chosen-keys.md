# Every structure under the worst keys that a customer can choose

## Problem

The [balance trie](balance-trie-path-compression.md) degenerated for chosen addresses, so each other structure needed the same check.
A customer chooses a receiver and an expiry height freely. A sender's address and a transaction ID are hashes, of which a search can fix
a few tens of bits. The ledger numbers channels and batches, but closing channels makes their keys sparse.

## Verdicts

The figures come from temporary tests with 500,000 keys (a million for `keyindex`), on 4 cores of a busy machine.

| Structure | Worst keys | Ordinary | Worst | Verdict |
|---|---|---|---|---|
| `hashindex` | Consecutive addresses | 255 to 264 ns per insertion | 250 to 285 ns | Sound: the hash has a random seed. |
| `replayset` | IDs with 64 equal bits; 600 expiry heights | 25 bytes, 0.4 µs per ID | 25 bytes, 0.9 µs | Sound, and the validity window bounds it. |
| `statetree`, account sequences | Senders with 32 equal bits | 464 bytes, 754-byte proof | 464 bytes, 838-byte proof | Independent of the keys, but large: see below. |
| `statetree`, channels | Only every 512th remains | 30 bytes per 1-byte entry | 720 bytes | Bounded per entry, and each channel has a deposit. |
| Execution shards, by first address byte | Receivers with 40 equal bits | 153 to 187 ms to credit and commit | 674 to 715 ms | The credits and their sort use one core. It stays near linear, at 1.4 µs per credit. |
| Restore of balances | Receivers with one first byte | | | It used one core. **Fixed.** |
| `keyindex` | IDs with 24 equal bits | 44 to 60 ms to sort | 170 to 195 ms | Sound: the sort falls back to comparisons, and a lookup to bisection. |
| The gateway's index | Any | Not measured | | By reading, sound: Pebble compares keys, and they have a fixed size. |
| Mempool and gateway maps, quota shards, the shedding sketch | Any | Not measured | | By reading, sound: all hash with a random seed. |
| The gateway's resend shards, by first byte of the sender | One first byte | Not measured | | By reading, it gains nothing over filling every shard. |
| Balance proofs | A group next to the address | 0.9 KB | 5.4 KB; about 144 KB with every denom (computed) | One proof fits every limit. Pages did not. **Fixed.** |

## Pages of balance proofs

The Go SDK and the gateway request 1,024 proofs at a time, and accepted 16 MB. A leaf with many denoms gives proofs above 16 KB. `GetManyBalances`
then failed at every endpoint. At a gateway, wallets share a request, so repeated queries of one such address could fail the others' too.

The SDK now halves a page that is too large. The gateway cannot, because its halves could be of different heights, so it accepts the
validators' own limit of 64 MB. A page exceeds that only if 16 neighbors each hold over 100 denoms in very large amounts: 13 bytes each with all 256 denoms.
The gateway also reserved memory only for proofs of 1.5 KB, and now charges the excess.

## Account sequences

An account that has used a sequence keeps a page and two nodes of the state tree forever. That costs two minimum fees, one to fund it
and one to use it, so 232 bytes per fee is the cheapest permanent memory, ahead of a balance's 128. A block admits new sequences for only a sixteenth of
its transactions. Allocating a page's group hashes on demand would give about 330 bytes (computed), for another allocation in each
write of a channel. That was not built: it changes no order of magnitude.
