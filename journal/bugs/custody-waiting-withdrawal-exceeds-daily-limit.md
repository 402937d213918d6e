# A waiting withdrawal was paid beyond the daily limit

**Found by.** An independent tester (a model).

**Symptom.** With `per_day` 100,000, a withdrawal of 90,000 waited for funds, and a command paid 80,000 from the same key. The service then paid the withdrawal too.

**Cause.** The list of rows that no longer fit was checked only for adopted rows, and only when they left the held queue. A row that waited for the signer was never checked again.
The list also let a small row overtake an older one, so both could be in a pool when midnight made room for the older. That was a lead from reading.

**Fix.** Every payment is checked when it is released, and again between each signature and its submission. The first row that does not fit holds up all newer ones.

**Test.** `TestService/another_program's_payment_holds_up_a_waiting_withdrawal`, `TestNewerRowNeverOvertakesOneThatMayFitLater`.

**Cost.** A small withdrawal can wait behind a large one. No limited payment is submitted while today's total cannot be read. Another program's payment still counts only once it is
in a block that the service has read.
