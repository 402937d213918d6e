# One lying validator made a gateway serve an invalid set change

**Found by** an independent tester (a model).

**Symptom.** A gateway's network file pinned a later validator set. While it started, one validator corrupted the signatures of an earlier
set change. Until the gateway's restart, every wallet with the genesis file failed at it with "commit has an invalid signature".

**Cause.** A change from before the file's set was only decoded. The quorum confirmed its block hash, which does not cover the commit, and
the gateway kept the copy of the endpoint that completed the quorum.

**Fix.** The gateway keeps the first list of the quorum in which each change verifies against the set before it. The genesis set comes from any member.

**Test.** `TestSetChangesBeforeTheNetworkFilesSetHaveValidCommits`.

**Cost.** One more verification per set change at each jump of the tip. If no member of the quorum supplies the genesis set, as with
release 0.2.0, a gateway with a later set has no keys to verify the first change. The genesis network file avoids that.
