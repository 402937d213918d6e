# `submit` reported a refunded transfer as saved

- **Found by:** an independent tester (a model).
- **How it showed:** Through validators, a repeated `submit` exited with code 0 after the refund.
- **Cause:** A wait until `saved` ended at the inclusion, however old that was.
- **Fix:** If the block precedes the wait, by its height or its time, `addEarlierSettlement` asks the source for a settlement. That also covers a gateway that shows only the inclusion. A full status query was rejected, because an outage of the destination would then delay every such wait.
- **Test:** `TestWaitUntilSavedReportsAnEarlierRefund`.
- **Cost and limits:** Two more quorum queries for such a wait, and for a new transfer if the wallet's clock is ahead.
