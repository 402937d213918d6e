# A validator whose disk hung stayed ready

- **Found by:** an independent tester (a model).
- **How it showed:** With `ftruncate` blocked, `/readyz` answered 200 for 48 s and 100 blocks. It also did so once, directly after a pause of 36 s.
- **Cause:** The stored result of the health check had no expiry, and the loop that updates it also writes `set-lease`.
- **Fix:** A healthy result expires when its block becomes older than the stall timeout.
- **Test:** `TestHealthyResultExpiresWithoutAnUpdate`.
- **Cost:** None.
