# A gateway refused every payment while two of seven validators were below their disk reserves

**Found by** an independent tester (a model).

**Symptom.** It answered each submission with an overload, although five validators accepted them.

**Cause.** Two overload answers were final, and only an acceptance changed the order in which validators are asked.

**Fix.** An overload needs more than a third of the validators, like a rejection. The next validator's acceptance then demotes those that refused.

**Cost.** In a real overload, a gateway asks three of seven validators instead of two. A refusal costs no signature check.

**Test.** `TestOverloadOfLessThanAThirdRefusesNothing` in `internal/gateway/submit`.
