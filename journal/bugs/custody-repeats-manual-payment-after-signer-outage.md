# After a signer's outage, the custody service paid an ID that a command had paid

**Found by.** An independent tester (a model).

**Symptom.** Two withdrawals waited for the signer. An operator paid `W-1` with `send --id`, and `w-2` from the other ledger. When the signer returned, the service paid both again, and reported `paid`.

**Cause.** The service had its own lookup of all spellings on both ledgers, which only admission and held withdrawals used. A withdrawal whose signature failed stayed in the payment loop, which looked up one payment ID.

**Fix.** The service's lookup is deleted. Admission, held withdrawals and the payment loop all use `payloop.Resolver` and `paytext.Decide`, as [the other programs do](../one-text-one-payment.md). The loop repeats a lookup that is
older than a second between signing and submitting, and claims the slots in which another program could have a pending payment.

**Test.** `TestService`, in the cases "payments during a signer's outage are recognized" and "the exact spelling of an ID cannot pay again". `TestEachPairOfProgramsPaysOneTextOnce` pairs the service with every other program.

**Cost.** One more lookup on both ledgers per withdrawal. An ID that is not normalized, or a withdrawal from the ledger that is not the key's home, takes one more block and fee. A key's first withdrawal waits until its home ledger is decided.
