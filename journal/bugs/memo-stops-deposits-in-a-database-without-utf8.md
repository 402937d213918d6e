# One memo stops all deposits in a PostgreSQL database that is not UTF-8

**Found by** an independent tester (a model), who repeated a case of the example exchange on the custody service.

**Symptom.** The service ran on a database with the encoding EUC_JP. After a deposit with an emoji in its memo, it reported neither that deposit nor a later one.
A withdrawal with such an ID got status 503.

**Cause.** Memos and IDs are stored as text. PostgreSQL refuses a character that the database's encoding lacks, and the scanner repeated that block without end.

**Fix.** `Migrate` refuses every encoding but UTF8 and SQL_ASCII, so the service names the cause at its first start. The check is not in `Open`, because the
database of an example exchange holds bytes, and must be importable in any encoding.

**Test.** `TestDatabaseThatCannotStoreEveryMemoIsRefused`.
