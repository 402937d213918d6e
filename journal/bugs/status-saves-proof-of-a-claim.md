# `status --proof` saved the proof of a claim

**Found by** a developer (a model), while trying the lead that `status REFERENCE --proof` once exited with 1 for the loser of a payment ID. Of 48 such commands on a devnet,
exactly the 12 whose proof file already existed did that, with an error that says so. The bug below never was in a release.

**Symptom.** For a file with the ID `ROW-6`, which `payout` had then paid, the command printed the row's payment, and saved the proof of its claim.

**Cause.** It saved the proof before it followed the claim.

**Fix.** It proves the transaction that it prints.

**Test.** `internal/cli/testdata/payment_ids.txtar`.

**Cost.** A cancel that does not decide its ID's state gives no proof file.
