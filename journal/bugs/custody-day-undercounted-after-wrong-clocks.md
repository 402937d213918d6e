# A new database could miss the day's first payments after wrong clocks

**Found by.** A reviewer (a model), by reading.

**Symptom.** It was not reproduced on validators. After clocks are set back, block times advance more slowly than slots, so a day can have more blocks than its time suggests.

**Cause.** The first block of a day was estimated from the block interval alone.

**Fix.** The service steps back from that estimate until it has a block of the previous day.

**Test.** `TestDayBeginsBeforeAnEstimateThatIsTooHigh`.

**Cost.** One header per day.
