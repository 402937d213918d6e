# A publication for logical replication stopped all custody events

**Found by.** An independent tester (a model).

**Symptom.** After `CREATE PUBLICATION ... FOR ALL TABLES`, no event was appended, and paid withdrawals stayed `pending`.

**Cause.** PostgreSQL refuses to update a published table without a replica identity, and `event_log` has no primary key.

**Fix.** A migration gives that table `REPLICA IDENTITY FULL`.

**Test.** `TestEventsAreAppendedWhileAllTablesArePublished`.

**Cost.** A new version of the schema `events`.
