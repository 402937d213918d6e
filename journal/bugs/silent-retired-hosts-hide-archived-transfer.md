# Silent retired hosts made `status` call a healthy gateway failed

**Found by** an independent tester (a model).

**Symptom.** Three of seven listed validators were replaced and then silent. They had signed a transfer that only the gateway retained. In two runs,
6 of 16 `status` commands said that the gateway had failed. `submit --wait` took 23 to over 45 s instead of 0.2 s.

**Cause.** `collectQuorum` cancels the gateway's request 3 s after a quorum of pruned validators has answered. `confirmBlockHash` needs longer, because
each of its queries first waits for the silent hosts. In a wait, `recordAnswer` cancels the gateway's watch during that confirmation.

**Fix.** Partial. Before a search reports an unavailable archive, it asks each endpoint again whose proof it was still verifying, with the whole request
timeout of 10 s. That can only turn `unknown` into a verified inclusion. In two runs, 1 of 16 `status` commands still failed, after about 15 s.
The wait rule is unchanged, and waits took 24 to 58 s. Keeping a replaced watch would add to an overload, and was not tried.

**Test.** `TestBlockOfTheOnlyArchiveIsVerifiedAfterTheGracePeriod`.

**Cost.** That of [the retry for slow archives](slow-archive-stalls-payout.md), which now includes this one.

**Superseded** by [clients-read-archives.md](../clients-read-archives.md): the accumulator confirms such a block. The script then passed three runs of three, and became `TestSilentRetiredHostsHideNoTransferOfAGateway`.
An independent reader (a model) repeated the script with an unsealed transfer of version 3, made by release 0.3.0 before the upgrade. It passed two runs of two.
