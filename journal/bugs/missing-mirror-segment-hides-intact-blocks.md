# A missing segment hid the intact blocks after it

**Found by** an independent tester (a model).

**Symptom.** The only copy of some heights lacked the file of heights 129 to 256. A validator and a gateway never copied heights 257 to 383, which it served.

**Cause.** After an unserved height, the copy skipped ahead with a doubling step, and never returned to the skipped heights. Every pass took the same steps.

**Fix.** A pass copies the start of a gap, finds the served blocks at its end by bisection, and then scans from random heights until 64 scans have failed. A scan that copies a block
does not count. Half of that limit is reserved for the random scans, which choose among all gaps, so newer gaps cannot use up every pass either.

| Option | Result |
|---|---|
| Try every height. | Not built. A false claim of a million blocks would cost a million requests. |
| Only bisect back after a served height. | Not built. It never finds blocks between two holes that every step passes. |

**Test.** `TestFillCopiesEveryBlockBetweenMissingSegments`.

**Cost.** While a claimed range stays unserved, each pass makes up to 64 failed scans instead of about the logarithm of its length. Blocks between two long holes can take several passes.
