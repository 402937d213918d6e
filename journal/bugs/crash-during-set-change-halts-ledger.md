# A crash during a set change halted the ledger, although quorums of both sets had returned

**Found by** an independent tester (a model).

**Symptom.** Four validators were replaced by four others, and all crashed when one had stored the header that changes the set. With one
signer still down, or with one signer of over two thirds of the power, the others repeated `no quorum of the 7 configured peers confirms header`.

**Cause.** The change voids the claims of all peers that lack it. [The earlier fix](crash-at-set-change-stalls-ledger.md) counts only
its signers, which were at most a third of `peers`, because that list has both sets.

**Fix.** A change and, by parent hashes, its ancestors are also confirmed if all of these hold (`catchup/pending_change.go`):

1. Every peer that lists a validly signed change above the local height lists this one last.
2. A quorum of `peers`, at the local height or above and not at height 0, has listed all of its changes within 30 s.
3. Those peers and the local validator hold over two thirds of the incoming set's power.

**Safety.** The rule accepts blocks only. Joining consensus and signing have the same conditions as before.

- *Leaked keys.* By 2, an honest peer has listed its changes. If any set at or above the local height has retired, that peer lists a genuine
  change, and by 1 the accepted change is genuine, as are its ancestors. If none has, no signing key has leaked.
- *Restored validators.* Several can be a quorum together with a key holder, which the trust model excludes. One reachable honest peer that
  lists the genuine change still prevents a forgery, by 1. Without one, the key holder could already list no change, have the same peers confirm
  the local set, and serve forged ordinary blocks. If the local state schedules a change for the next block, it could report the local
  height and decide that block in consensus, which needs the incoming quorum of 3. So the rule gives it nothing new.
- *Wiped validators* do not count as peers while they are below the local height. One that has downloaded that far does, and
  then misleads a restored validator no more than it did before this rule, as an independent tester (a model) measured.
- *Byzantine power under a third* cannot sign a change, so it can neither forge one nor dispute one. Listing an ordinary block has no effect.

**Test.** `TestSetChangeThatOnePeerHasStoredIsConfirmed`. Both variants of the tester's script pass.

**Cost.** One download of each header between the local height and the change, only if no quorum serves them.

**Limit.** The rule does not apply while [a third of `peers` or less](sync-quorum-ignores-voting-power.md) run. The runbook's "Stalled ledger" table
covers that. [A later fix](missed-set-changes-stall-validator.md) extends it to peers that list different last changes.
