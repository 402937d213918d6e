# Reads of old headers bypass the limit on history reads

**Found by** a developer (a model), by reading.

**Symptom.** While a client's read slots were all taken, its `GetHeader` still read a gateway's archive. By reading, thousands of such requests could each hold a thread and a descriptor on a slow disk, on a validator too.

**Cause.** `GetHeader` took no read slot.

**Fix.** It takes one for every height below the latest two.

**Test.** `TestEveryRouteIsChargedToItsClient`.

**Cost.** A read of an older header waits for the history reads that are ahead of it.
