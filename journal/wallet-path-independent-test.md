# Faults that an independent test found in the wallet path

An independent tester (a model) read the rebuilt wait, and ran it on devnets of four validators per ledger and three gateways, with the
default block intervals, on four cores of a shared machine. It found no wrong result. Every fault concerns how long a wait can take.

| Fault | How it showed | Choice |
|---|---|---|
| Evidence needed only the signatures of a known set. With retired keys, one gateway could explain a wait forever. | A mock gateway | A quorum must have named the set within 10 minutes. The confirmations in the evidence of a stall suffice, so a halt costs no request. A relayer outage costs one challenge per 10 minutes. The 30 s of a result would have cost twenty. |
| Times in the future were clamped to the wallet's clock, so the same evidence was new each time. A wallet that was an hour behind, or an operator that was an hour ahead, let a gateway withhold a result for that hour. | Cases of the rule | The rule keeps the largest lead of a signed time, and subtracts it from expiries. A first version also subtracted it before comparing a header with the last check. One operator's fast clock would then have replaced the proof of absence. |
| A failed watch never led to a quorum query. Release 0.3.0 counted its preceding tip request as an answer. With a wrong network file, `SubmitAndWait` was still running after 100 s and 185 requests. | A devnet | Such an error counts as an unproven claim, as does `out_of_range`. The call now ends after 10 s and 12 requests. |
| A gateway without a route to the validators kept its explained watches, and answered pings. Wallets that had backed off in a relayer outage got their refunds up to 47 s late. | A devnet | It ends them if both ledgers are silent, or if other operators are two blocks ahead. The refunds were then at most 0.4 s late. Without operator keys, a route that is lost to only one ledger still looks like a halt, and costs up to one backoff. |
| A bare challenge held the ledger's confirmation slot, so a silent gateway blocked another one's result for 3 s. | A mock gateway | One challenge at a time per gateway |
| Sixteen unread evidence messages of one wait closed the socket of all waits. | A mock gateway | Evidence is discarded first. |
| A sequenced transfer deferred `saved`, so the next number was resubmitted until that credit. Its rejection took 2 to 13 s. | A devnet | Such a transfer does not defer. The rejection took 2 s in each of three runs. |

One delay remains. A gateway of release 0.3.0 sends no evidence, so a new client takes each of its probes for a silent one, and does not ping. When
such a gateway was paused during a relayer outage of 57 s, results were up to 26 s late. Upgrading the gateways before the clients avoids that.
