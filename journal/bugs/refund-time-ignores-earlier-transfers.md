# The refund time of a transfer ignores earlier transfers of its ordered channel

**Found by** independent testers (models), in [the explorer's test](explorer-shares-the-lookup.md). It is open.

**Symptom.** Behind a declined transfer with an earlier timeout, REST, both SDKs and `proofrelay status` give the later transfer's own timeout as its refund time. The refund comes sooner, never later.

**Cause.** The first refund closes the channel, which refunds every later transfer. So the right time is the lowest timeout of the channel's uncredited packets, and a transfer's proof has only its own packet.
All ordered channels share one stream, and neither the state nor an index lists the batches of one channel.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| Each client reads the stream's unsettled batches. | Two queries and a download per batch, for every waiting transfer. Any customer can keep one batch per block unsettled for 30 days. |
| The gateway reads them, and sends the proof of the deciding packet. | The same scan for each lookup, so it needs a limit, beyond which the time is wrong again. The explorer stops at 64 batches, and says so. |
| The relayers' listing of refund heights | It has no proofs, and combines timeouts only within one batch. |
| No time for a transfer that has a predecessor | It removes a valid upper bound, and a field that TypeScript declares as required. |
| The gateway indexes each channel's lowest uncredited timeout, and sends that packet's proof. | This would fix it. It needs a new index format, a field in the API and its verification in both SDKs. |

**Test.** The expected failure `TestKnownBugRefundTimeIgnoresAnEarlierDeclinedTransfer` in `client`.
