# Signing without the key on the paying host

**Problem.** An exchange could pay only with a raw key file, or from Go with a `crypto.Signer` that got opaque bytes, one call per transaction. A signer's error ended the whole list.

**Options.** Only the chosen ones were built, so the others have no numbers.

| Question | Choice | Rejected |
|---|---|---|
| Transport | A child process with JSON lines | HTTP needs a listener, TLS and a token before the first signature. A command such as `ssh` gives a remote signer anyway. |
| Selection | A signer file in `--key` | A `--signer` flag would have to be added to each command and configuration, and `status --key` would start the HSM to learn a public key. The cost is that such a file runs a program. |
| Binding of the fields to the bytes | The fields are a one-to-one function of the bytes, and `Serve` decodes the bytes itself. | Addresses in text need the other ledger's ID, which a transfer's bytes lack, so the signer could not have checked them. |
| PKCS#11 | A separate program on `miekg/pkcs11` | Loading the library without cgo means writing its ABI by hand. The cost is that the release archives lack the program. |
| After a crash | The next request restarts the signer, unless its greeting reported a permanent failure. | Restarting always would repeat a wrong PIN until the token locks. |

A refusal is the rejection of one payment. It ends that payment only after a lookup shows its ID unused, like any rejection, so a stricter policy cannot hide an earlier payment.
A round continues its lookups while the signer is unavailable.

**Measurements,** on a machine shared with other jobs, with SoftHSM 2.6:

| Case | Result |
|---|---|
| `BenchmarkSignTransactions` on 2 cores | 3,833, 3,351 and 4,001 signatures/s |
| `payout` of 100,000 transfers with a key file; 12 cores including the devnet, blocks of 2 s | 20.2, 21.9 and 20.0 s |
| The same through SoftHSM, alternating with those runs | 26.0, 28.0 and 26.0 s, or at least 3,570 credits/s |

The custody service also got 3,000 withdrawals/s for 36 s per run, through one replica, with blocks of 2 s and 12 s. The latency is from the `PUT` to the state `paid`, of every 500th withdrawal,
polled every 250 ms. Other jobs kept the load average at 80 to 190 during these runs, so they show that the rate is carried, and not the latency of an idle machine.

| Key | p50 | p99 |
|---|---|---|
| Key file | 9.6 s | 14.3 s |
| SoftHSM | 11.2 s | 17.1 s |
| SoftHSM, with the signer killed halfway | 11.2 s and 16.1 s | 15.6 s and 26.9 s |

After the run without a kill and the second with one, the receiver had exactly the sum of their 216,000 withdrawals. One more run was discarded: it began during the replica's
wait after a restart, got status 503, and did not end within the script's 80 s.

No hardware module was measured.
