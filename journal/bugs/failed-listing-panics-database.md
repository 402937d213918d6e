# A failed directory listing panicked the database

- **Found by** an independent tester (a model), and reproduced with an injected I/O error.
- **Cause.** `pebble.Open` lists its directory again after it has started compactions. If that fails, it closes the file cache that they use, and they panic. The process ended with no cause and no step.
- **Fix.** A failed listing abandons the open and returns the error, as a full disk does.
- **Test.** `TestFailedDirectoryListingIsReturnedByOpen`.
