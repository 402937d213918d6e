# A withdrawn promise: a rejected transaction is not resent until it expires

**Found by** a model that compared the documents with those of release 0.2.0.

**Symptom.** 0.2.0 promised to resend an accepted transaction after each block until it expires, or its sender exceeds 1,000 failures per second. That holds while
validators accept it. One that they reject is dropped 5 minutes after its acceptance, or while over 260,000 are pending, and a client gets at most 1,024 resent per slot.
So a sequenced payment whose funds return after 5 minutes executes only if its client submits it again.

**Cause.** e75d40e, for [this reason](../gateway-submissions.md#rejected-transactions).

**Why the promise is not restored.** A rejected transaction pays no fee, one fee invalidates all of a sender's, and a sequenced one is valid for five days.
Senders are free, so a limit per sender bounds nothing: by calculation, 1,049 senders with 1,000 each stay below it and fill the pending capacity of 1,048,576.
The gateway would then refuse every wallet for five days, and send them all to a third of the validators before every slot. A limit per address only raises the
number of IPv6 networks that this needs. Any bound on the total must drop some transaction whose sender is within its limit, because nothing shows whose funds will return.

**Test.** `TestKnownBugRejectedTransactionIsDroppedBeforeItsExpiry` is an expected failure.
