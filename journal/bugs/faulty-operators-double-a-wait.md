# Faulty operators double a wallet's wait

## Symptom

On 32 idle cores, `wallets_all_hostile` had a p99 of 15.5 to 15.8 s, but a maximum of 69 to 79 s. The slowest wallets verified their result 44 to 62 s after the credit.

## Causes

A temporary trace recorded every event of the wait rule for each wait above 17 s. Most of the slowest wallets had missed their slot or lost their watch. No evidence explains
a pending transaction, because nothing proves its absence, so such a wallet asks every operator and then backs off.

| Cause | Change |
|---|---|
| The stale gateway sends a valid receipt and keeps responding, so it stayed the primary after the round, although four others had shown a newer header. The result then depended on single probes, a backoff apart. | Once most of a round has answered, a probe with a newer header replaces the primary. |
| The backoff was as long as the time since the first probe, also across answers and a receipt. One lie or one silent probe then cost 5 to 30 s, and each further one twice as much. | An answer that no failure follows ends the backoff, and so does the receipt. |
| A probe that was promoted by its receipt counted as a primary that had never responded. The stale gateway replaced it if it was the last of the round. | A promoted probe has responded. |
| Progress from a quorum's query kept the previous stage's backoff, which cost one wallet 33 s. | That progress ends the backoff. |
| If the lying gateway failed first, its replacement had no timeout for the receipt. If that was the dropping one, the transfer missed its slot. | The replacement gets such a timeout, once per wait. |

`TestThreeFaultyOperatorsOfSevenDelayALateResultBySeconds` runs the rule against every order of three stale, lying or silent operators, and each change has a case in the vectors that Go and TypeScript share.

## Each change's gain

These are the 6,480 waits of that test. The last three changes were not measured alone.

| Rule | Longest delay of a result, s | Waits delayed by over 12 s |
|---|---|---|
| Before | 156.7 | 745 |
| All changes but the newer header | 156.2 | 736 |
| All changes but the end of the backoff at an answer | 10.9 | 0 |
| All changes | 6.6 | 0 |

## Measurements

The runs had 11 cores of a busy 32-core machine, and alternate between 97821b87 and 32df9254, both with the trace. The full scenario was not run again.

At 600 wallets/s with three of the six hostile customers, too few wallets miss a slot to show a difference. So the first row has two hostile customers, 60 s of load, and twice pauses the four
honest gateways for 4 s across a slot of Osprey. Each of its runs has about 36,000 wallets.

| Scenario | Measure | Before | After |
|---|---|---|---|
| `wallets_all_hostile` with pauses, 600/s | Maximum, s | 74.2, 34.6, 33.5 | 27.2, 27.8, 23.4 |
| | Waits above 26 s | 13, 8, 10 | 1, 1, 0 |
| | p99 of the slower direction, s | 18.0, 17.6, 17.8 | 17.6, 17.6, 17.5 |
| | Requests per wallet | 4.91, 4.99, 4.92 | 4.93, 4.95, 4.88 |
| `stale_gateways`, 800/s, one run | p99 s; requests per wallet | 14.22; 3.51 | 14.16; 3.52 |
| `halt_with_crowd` with a halt of 48 s and a crowd of 800/s, one run | The crowd's p99 s; requests per wallet | 13.98; 3.73 | 13.99; 3.69 |

## Wrong guesses

- The backoff looked like the main cause, since it is what the traces show last. The table above shows that the choice of the primary matters far more.
- Comparing headers only at the end of the round left a delay of 15.6 s in the test, when the round's last probe was stale too. Comparing from the first answer on was not built: in an overload,
  a gateway that withholds results would take wallets from slow honest ones, which then refuse them.
- Ending the backoff at the answer itself would let a refused wallet retry every second, if a gateway answers before it refuses the transaction. The next probe therefore ends it, unless a watch has failed since.
- The first fix passed that test, whose honest operators respond continuously, but gave maxima of 18.2, 34.2 and 36.1 s without pauses, against 31.4, 23.5 and 31.0 s before. Its traces showed the third cause.
  A run with pauses, whose maximum was 49.1 s, then showed that the receipt must end the backoff too.

## What remains

After an overload, an operator that withholds its answer looks like one that is still overloaded, and costs one more backoff. Asking two operators after each backoff would double the requests of every overload.
`TestKnownBugSilentOperatorsProlongTheBackoffOfAnOverload` shows it. If the primary fails long after a round, that backoff also counts from the round's last probe, which caused the maximum of 27.8 s above.

On saturated processors the tail is long with any gateways. With all six hostile customers and 1,000 wallets/s, the 11 cores collapsed before the change, at a p99 of 87 s. That run was not repeated.
