# An excess above the signer's limit was never swept to the cold address

**Found by.** A reviewer (a model), by reading.

**Symptom.** With a signer's `--limit`, a hot wallet whose excess had once exceeded that limit kept all of it, and the loop only logged the refusal.

**Cause.** A sweep always moved the whole excess.

**Fix.** The service halves a refused amount until the signer accepts it, or until it is below `min_amounts`.

**Test.** `TestOnDevnet/an_excess_above_the_signer's_limit_is_swept_in_parts` of package `sweeps`.

**Cost.** One refused request per halving, and one interval and fee per part.
