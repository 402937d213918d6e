# A backlog outgrew the disk reserve

**Symptom.** A run of `refund_backlog` filled its disk, and the validators exited despite their [reserves](../disk-reserve.md). The logs were lost.

**First guess.** Eight validators and two gateways shared that disk, and each validator reserves space only for itself. That is true, and was not the only cause.

**Reproduction.** One Kestrel validator had its own tmpfs of 400 MiB and `disk_reserve_megabytes = 20`. It saved 20,000 transfers a second for 50 s without a relayer, and all expired.
It then had 60 MB free against a reserve of 53 MB, so it never refused a payment. A third of the way through the refunds, its next checkpoint filled the disk, and it exited.

**Cause.** The reserve was the setting plus the size of the newest checkpoint. That one held half of the backlog. A backlog is part of the state, so the next checkpoint was larger,
and both retained ones were yet to grow. The refunds' events were not counted either. By the sizes below, a backlog of 10 million needs as much for these as the whole default setting.

**Fix.** The reserve has room for three checkpoints of the current state, less the two on disk, and for refunding every unsettled packet. The same run now refused payments at 689,000 transfers,
refunded all of them, and accepted payments again. The estimate is generous: the refunds took 6 MB of the 39 MB reserved for them, because these compressed well.

**The scenario's disk.** These sizes are from the reproduction. They give about 35 GB for 10.8 million transfers, which no run has confirmed.

| Part | Bytes per transfer | Copies |
|---|---|---|
| Bundle | 190 | 4 source validators |
| Events, index and refund | 130 | 4 |
| Checkpoints | 56 each, and 16 for 5 minutes | 12 |
| A gateway's archive and index, from docs/sizing.md | at most 590 | 2 |

**Not covered.** A validator cannot know or stop the other ledger's transfers, so their deliveries still use the configured part of the reserve.

**Tests.** `TestCheckpointSpaceCoversTheGrowthOfEveryRetainedCheckpoint`, `TestSizeEstimateCoversABacklogAndItsRefunds`, and the reserve in
`TestLedgerRefusesPaymentsButContinuesWhileDisksAreBelowTheirReserves`.
