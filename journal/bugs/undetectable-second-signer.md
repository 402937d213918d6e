# A key can sign twice unnoticed

**Found by.** A model that reviewed the code and the journal.

**Symptom.** A wiped validator resumes at a height at which it has voted, if one witness is down and the other has lost its record. A second process with a running
validator's key votes, if a partition hides the first.

**Cause.** Both checks rely on peers. The first validator sees exactly what a [new one](../returning-validators.md#a-keys-first-height) sees, and the second what the
[replacement of a dead host](../returning-validators.md#two-processes-with-one-key) sees. Both of those must sign.

**Open.** No rule of the validator can tell the cases apart. That needs signing state that lives with the key, as in a remote signer.

**Tests.** `TestWipedValidatorIsNotNewAlthoughNoPeerContradictsIt`, `TestKnownBugSecondProcessSignsAcrossAPartition`.

**Later.** [`validator init`](../validator-init.md) fixed the wiped validator. It cannot fix the second process: one without a signing state must vote
after its fence, or no lost disk could be replaced.

## Why no fix is possible

Let A be the first process and B the second, and compare these runs.

| Process | Run with two processes | Run that it cannot tell from that one | What it must do there |
|---|---|---|---|
| B, and every peer that it reaches | A is cut off from them at time T. | A's host is destroyed at T, and B replaces it. | Vote after the fence, or a lost disk costs the key for ever. |
| A, and every peer that it reaches | The same partition | The same partition, without B | Keep running, or the ledger would not resume by itself after a partition. |

Each side has the same disks and receives the same messages in both of its runs, so any rule acts alike in both. A lease does not help, because it expires in the second run as in the first.
Only a party that both processes must reach, such as a remote signer that holds the key, separates them. The key would then no longer have two processes.

**What the cost needs,** by reading. During a complete partition only one side has a quorum, since the key has less than a third of the power. B signs only above its fence, which A cannot reach without
a quorum. So the two sign at one height only if A still gets blocks, through peers that have at most a third of the power and that B does not reach. Once more than a third refuse a process, it exits.

**Rejected.** A process could exit when a peer shows it a vote of its key that it did not sign. In that partial partition, the evidence arrives only after both have signed the height.
Each would also see the other's vote, so both would exit, which removes the validator and undoes nothing.
