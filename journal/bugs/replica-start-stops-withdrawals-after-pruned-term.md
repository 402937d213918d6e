# A replica's start stopped limited withdrawals once the term's block was pruned

**Found by.** An independent tester (a model), on the commit that added terms.

**Symptom.** With `per_day` and a short retention, a second replica started, and a withdrawal of the running one was still pending after 341 s.

**Cause.** Only its block shows a term's holder and validity. Without the block, the new replica displaced its own database, and had to wait for the protocol's longest validity of five minutes.

**Fix.** The database stores the memo and height of each term that a replica has proven. Those are facts of the ledger, so they are true in every copy.

**Test.** `TestServiceWithFaultyEndpoints/a_term_outlives_the_retention_of_its_block`.

**Cost.** A table, in a new version of the schema `withdrawals`. A new database still waits five minutes if the previous term's block is lost, because nothing bounds that term's validity.
