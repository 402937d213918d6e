# The search of the other ledger dropped the payments below a gap

**Found by** an independent tester (a model), on networks that releases 0.2.0 and 0.3.0 had paid on and that were upgraded with the real delay.

**Symptom.** Release 0.2.0 paid an `id` from Osprey below height 60, and a proxy then reported blocks 60 to 100 as pruned. With an edited denom, a lost store and
`--ledger kestrel`, `payout` printed that it had skipped 60 to 100, and paid the `id` again.

**Cause.** The command skipped a gap by raising `FirstHeight`, which declares that no lower block matters. The search therefore ignored every payment below the
gap, also those that it had just read or had copied from a cache. It also found the gap's end with `FindOldestHeightFrom`, which passes a slow endpoint, and
with `--ledger` one failing endpoint ended the search at the first pruned block. Release 0.3.0 had fixed all three, and the rebuild had deleted those tests.

| Option | Result |
|---|---|
| Keep raising `FirstHeight`, and stop filtering payments by it. | Not built. `--first-height` would no longer avoid the comparison of all pairs, and a failing endpoint would still hide the later blocks. |
| Let the search pass each gap, if the caller sets `OnGap`. | Chosen. `FindGap` proves the gap, and the store keeps it as unread. If an endpoint fails, the search reads the later blocks and then reports the outage. |

**Test.** `TestSearchPassesAGapAndKeepsThePaymentsAroundIt`. The command that showed the fault now exits with code 3, also with the only gateway down.

**Cost.** A proven gap is not stored. Each run with `--first-height` and a new `id` therefore needs every endpoint of the other ledger, unless it has `--ledger`.

## Other faults of the same test

| Fault | Fix |
|---|---|
| With `-validity 1h` or `-timeout 9999h`, the example exchange closed each valid withdrawal as invalid. A lost database would have paid it beside its replacement. | `payout.Open` refuses those durations. |
| A row whose `id` was paid with other contents was listed as `paid`, and counted in "2 of 2 withdrawals are paid". | It is listed as `unsigned`, with a failure that names the other payment. |
| `Weiß` was paid by an earlier release. With a lost store, `WEISS` with another amount was paid again. | The search also tries `ß` for each of the first four `ss`. |
| With `--ledger`, an outage that concerned one `id` hid that the other ledger had paid a later one. This was found in the code. | `CheckUnusedIDs` reports a used ID first. |
| An empty `sslmode=` in the example's URL turned off the certificate check. | It is refused. |
| With a lost store and one paid row whose block every endpoint had pruned, `payout` retried without end and paid no new row. Another independent tester (a model) found this. | That row gets a failure, and the others are paid. Such an `id` of the other ledger ends the run. |
