# The TypeScript client signed transfers that a ledger was known to stop

**Found by** an independent tester (a model), on the wallet page in Chromium.

**Symptom.** With an inflow limit of 5 USD, the page sent 4 USD and then promised 3 USD "in about 13 seconds". The destination declined them, which locked the funds for 10 minutes and cost two thirds of the fee.
It also promised a transfer of a paused denom. An amount above the whole limit was refused in base units without a unit.

**Cause.** `signTransfer` read only the destination's parameters: neither its used quota, which the command line checks, nor a pause on the paying ledger.

**Fix.** `checkTransfer` checks both, and words its refusal in display units. `pay` and the page sign through it. One endpoint proves the used quota at the signing tip or later, once per block for all concurrent calls.
If the destination is unreachable, signing goes on, as before.

**Test.** "a decline is proven before and after the refund" and "a transfer to or from a paused denom is not signed" in `sdk/typescript/test/version3.test.ts`, and the page's test of the inflow quota.

**Cost.** One HTTP request per block and client, only for a denom with an inflow limit. Transfers that are still in transit use no quota yet, so they can still cause a decline, as with the command line.
A program that signs for a later window must use the offline `signTransaction`.
