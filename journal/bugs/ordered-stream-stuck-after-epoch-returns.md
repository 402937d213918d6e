# An ordered stream was stuck after its epoch returned

Found by an independent tester (a model).

**Symptom.** Osprey recovered its light client at a height below Kestrel's own recovery, and a late relayer submitted a genuine header
from in between. No ordered transfer from Osprey was delivered afterwards, on any channel.

**Cause.** The epoch is a hash of both recovery IDs, so that header left the current epoch and the next one returned to it. Leaving
deleted an undelivered batch of markers. A pruning passes such a hole, but the relayer planned one only for an earlier epoch.

**Fix.** In every epoch but the first, the relayer offers a pruning whenever the ordered stream's oldest batch has no receipt. That needs
no new rule, and so also repairs a version 2 network that is already stuck.

**Cost.** After a recovery, one more offer per round while an ordered batch is undelivered.

**Test.** `TestOrderedStreamContinuesAfterItsEpochReturns`.
