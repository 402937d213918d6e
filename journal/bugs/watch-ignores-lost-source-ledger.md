# A watch for a refund ignored the loss of the source

- **Found by:** an independent tester (a model).
- **How it showed:** It sent heartbeats for as long as the gateway was cut off.
- **Cause:** For `saved`, only the destination was checked.
- **Fix:** A lost source also ends the watch if the transfer has timed out, was declined or is ordered. Other watches continue, because their credit needs only the destination.
- **Test:** `TestWatchOfARefundableTransferEndsWhenTheSourceIsLost`.
