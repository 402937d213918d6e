# An endless list of set changes kept a wiped validator from catching up

**Found by** an independent tester (a model).

**Symptom.** The holder of a retired quorum's keys offered the highest snapshot, and answered each request with one more validly signed change. The validator
stayed at height 0 beside three honest peers. Its memory was 362 MB after 60,000 changes.

**Cause.** `fetchChanges` had a timeout per request, but no bound on the time or the number of changes.

**Fix** (`catchup/snapshot.go`). A download ends after `trust.MaxSetChanges` changes, as in the SDK and the gateway. Every 10 s, a quorum of `peers` must
also list the change that the source has just supplied. Otherwise the source has failed, and ranks below the others.

A fixed deadline would have failed honest sources with a slow link or many changes. With the check they are not interrupted. Without a reachable quorum, as with
`--trusted-header`, the interval grows to twice the source's longest failed attempt. It does not follow the number of failures, which a source can raise at no cost.

**Test.** `TestSnapshotSourceCannotListChangesWithoutBound`, and the tester's script.

**Cost.** One request to each peer per 10 s of listing. Without a quorum, a list that takes over 10 s needs several attempts.

**Limit.** Each key of a forger still delays the validator by one attempt: 10 s, one more request, and the timeout of any silent peer. A source can also supply the
genuine changes slowly, like the chunks of a snapshot.
