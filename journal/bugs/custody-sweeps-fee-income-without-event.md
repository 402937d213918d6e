# Fee income of a deposit address was swept without an event

**Found by.** An independent tester (a model). Only the name of the find was kept, so the symptom below is a reconstruction.

**Symptom.** A relayer or a validator named a deposit address as the receiver of its fees. The next sweep moved that income too, so the sweeps exceeded the deposits, and the documented check of the totals failed.

**Cause.** The scanner reported only sends and transfers, while a sweep takes the whole balance.

**Fix.** The scanner also sums each block's other credits, and reports them for registered addresses as `income` events, which start a sweep as a deposit does.

**Test.** `TestOnDevnet/fee_income_has_events` of package `deposits`.

**Cost.** A new event type, which backends were already told to ignore. The scanner decodes each received batch a second time. Blocks that release 0.4.0 has scanned get no such events unless a registration repeats their scan.
