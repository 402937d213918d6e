# A gap left a refunded transfer `saved`

- **Found by:** an independent tester (a model).
- **How it showed:** After an outage longer than the validators' retention, REST said `saved` for good, and the watch never ended.
- **Cause:** The lack of an indexed outcome was taken for `saved`.
- **Fix:** If the source's index has a gap after the transfer, queries and watches give `unavailable` during the backfill and `out_of_range` after it. A gap of only the destination makes a query `unavailable`; the watch continues, because the settlement will arrive.
- **Test:** `TestTransferBeforeAGapIsNotReportedAsSaved`.
- **Cost and limits:** Such a gateway no longer serves the proof of the inclusion alone.
