# Verdicts on the unlisted faults of trust and key handling

The journal and the manual of release 0.4.0 mentioned these faults, but its known issues did not. A fault is outside the trust model only if its trigger violates an assumption
that `docs/trust-model.md` of that release states. The verdicts are a model's, by reading unless a test is named.

| Fault | Verdict |
|---|---|
| A hidden pause of a guest keeps a confirmation alive. | [Listed](bugs/hidden-pause-keeps-retired-set.md), with an expected failure |
| Two operators can omit rows of a default statement. | [Fixed](bugs/one-line-address-file-trusts-gateway-index.md) |
| The metrics port serves profiles to everyone behind NAT. | [Fixed](bugs/profiles-are-public-behind-nat.md) |
| The only listed endpoint forges results with retired keys. | Outside: more than a third of the listed endpoints are dishonest. |
| Without a flow limit, a hostile quorum takes the escrow. | Outside: a third or more of the voting power is Byzantine. No default limit suits every denom. |
| A repeated `validator init` after a lost disk can sign twice. | Outside: the first assumption counts that validator as Byzantine. |
| Two validators that never had a block follow a retired genesis quorum. | Outside: over a third of their `peers` are retired, or lag behind a set change. |
| A signer file runs the command that it names. | Not a fault: that is its documented function, and like a key file it is its owner's own secret configuration. |
| Payment IDs are never pruned. | Not a fault: pruning would let an old ID pay again. The fee prices the growth, and the [disk reserve](disk-reserve.md) refuses payments before a disk fills. |
