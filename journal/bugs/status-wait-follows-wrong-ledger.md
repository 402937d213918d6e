# A false `pending` led a wait to the wrong ledger

- **Found by:** an independent tester (a model).
- **How it showed:** One gateway's lie made `status ID --wait` wait for ever on the ledger that did not have the transfer.
- **Cause:** An unproven claim selected the ledger for good.
- **Fix:** The command searches both ledgers every second until a block proves one. For callers of `FindStatus`, the periodic query of a wait for a bare ID also asks the other ledger, and ends with `wrong_ledger`.
- **Test:** `TestStatusDoesNotRelyOnAPendingClaim`. `TestWaitForAnIDOfTheOtherLedgerEnds`.
- **Cost and limits:** The command sees the inclusion of a bare ID up to 1 s later.
