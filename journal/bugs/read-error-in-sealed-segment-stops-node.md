# A read error of a whole segment stopped a node

**Found by** an independent tester (a model), in the unreleased fix of [transient-read-error-deletes-last-copy](transient-read-error-deletes-last-copy.md).

**Symptom.** Reads of a gateway's sealed segment gave `EIO` for 5 s, and the gateway exited. Release 0.4.0 only failed the query.

**Cause.** To store a replacement, the node made the segment partial, which needs the offset table of the same unreadable file.

**Fix.** The replacements go to a new partial file beside the sealed one, which they replace only once they are complete. If the sealed file is readable first, the scrub returns to it, as a restart does.
A validator's retention still counts its heights as stored.

**Test.** `TestReplacementsLeaveASealedFileWithAnUnreadableTableUntilTheyAreComplete`.

**Cost.** Until then, other readers of the node's archive find the sealed file, and use another source. A restart repeats the downloads.
