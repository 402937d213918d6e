# A cancel in a file reported a paid row as cancelled

**Found by** an independent tester (a model), in the first version of [one-text-one-payment.md](../one-text-one-payment.md).

**Symptom.** Release 0.4.0 had paid the row `INV-7`. `cancel --id INV-7 --sign-only` and `submit` both exited with 0.

**Cause.** A file holds only the exact payment ID, and signing it made no lookup.

**Fix.** `cancel --sign-only` exits with 14 if the ID is paid under another spelling, ledger or release. A payment without a claim that executes between signing and submitting is still missed, as in [programs-without-claims-repeat-an-id.md](programs-without-claims-repeat-an-id.md).

**Test.** `internal/cli/testdata/payment_ids.txtar`.

**Cost.** The command now needs the lookups to succeed.
