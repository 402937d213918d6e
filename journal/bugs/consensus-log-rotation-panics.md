# An I/O error in the consensus directory caused a panic

**Found by** an independent tester (a model), with injected I/O errors.

**Symptom.** The validator ended with `panic: readdirent .../consensus` and a stack trace, and not with the cause in its last log line.

**Cause.** A goroutine of CometBFT lists and rotates the log's files every 5 s, and panics on an error. Nothing can recover that.

**Fix.** The engine opens the log with those checks disabled, and enforces the same limits itself. An error stops the engine.

**Cost.** It sets one private field of CometBFT by reflection.

**Test.** `TestFailedMaintenanceOfTheLogStopsTheEngine` and `TestFullHeadIsRotatedAndAFailureIsReturned`.
