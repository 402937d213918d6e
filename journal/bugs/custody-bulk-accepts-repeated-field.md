# A bulk registration accepted an entry with a repeated field

**Found by.** An independent tester (a model).

**Symptom.** An entry with `customer_id` twice was registered with the last value.

**Cause.** Only the top-level object was checked.

**Fix.** The check covers objects at any depth.

**Test.** `TestOnDevnet/invalid_registrations_change_nothing` of package `deposits`.

**Cost.** None.
