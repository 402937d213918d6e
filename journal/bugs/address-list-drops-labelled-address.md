# `--addresses` dropped a labelled address above the header

**Found by** an independent tester (a model).

**Symptom.** The line `hot kestrel1…` was taken for a title, and its deposits were missing with exit code 0.

**Cause.** Only a cell that began with an address counted as a record.

**Fix.** In a list of addresses, an address anywhere above the header refuses the file. Other files may still name one in a title.

**Test.** `TestLabelledAddressAboveTheHeaderOfAListIsRefused` in `internal/fileio/csvfile`.
