# Vote timestamps

## Problem

CometBFT stamps votes from `time.Now`, so the clock tests skewed slots but never a vote or a block time. A wrapper around the signer now
sets the timestamp. It first used the skewed local clock, as a machine with a wrong clock would.

## Findings

No outcome changed and no ledger stalled, with 3 hours ahead or 5 behind, on a minority or on most clocks. Three checks failed.

| Failure | Cause | Fix |
|---|---|---|
| A validator with a corrected slot clock voted 3 hours ahead | The correction did not reach votes. | Votes use the median clock. |
| `block_age_seconds` did not report a stall after fast clocks were corrected | Block times never decrease, so the age was negative. The stall alert reads that gauge. | The age is at least the monotonic time since the block was published. |
| A packet an hour from its timeout counted as near it | The counterparty's header time was compared with the local clock. | A header time that is not within the 5 minutes before its execution is replaced by the time of that execution. |

Always using the time of execution would be simpler, but a relayer that carries only old headers would then hide the lag.

CometBFT dates every vote at least 1 ms after the proposal, even an invalid one, and the wrapper first copied that rule. In a test, a
proposal dated at the end of the year 9999 made the state machine panic when it encoded its nil prevote. One proposer could thus stop
every validator. Nil votes set no block time, so they now ignore the proposal.

## Left

The SDK compares block times with its own clock to detect a validator that serves events too slowly. By the code, a ledger whose clocks are
behind makes it change endpoints after every page, and one that is ahead disables the detection. Both cost only time.
