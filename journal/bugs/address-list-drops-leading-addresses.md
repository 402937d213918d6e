# Addresses above a CSV header were dropped

**Found by.** An independent tester (a model).

**Symptom.** After `keys address > FILE; keys list >> FILE`, `deposits` and `balance` omitted the first address and exited with 0.

**Cause.** A line above the header counted as a record only if it fitted the header's columns and delimiter.

**Fix.** `isRecord` also recognizes a cell that starts with an address, under any delimiter. The file is refused, because that line's columns are unknown.
Payout files and genesis accounts share the reader.

**Test.** `TestRecordOfAnotherLayoutAboveTheHeaderIsRefused`.

**Cost.** A title row with an address in a cell of its own is refused too.
