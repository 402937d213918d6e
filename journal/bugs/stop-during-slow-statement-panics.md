# A gateway panics if it stops while a statement is read from a slow disk

**Found by** an independent tester (a model).

**Symptom.** Each disk read took 5 ms, and a gateway got SIGTERM during a statement with a `memo` filter. It exited with code 2 and a panic of Pebble, without syncing its archives.

**Cause.** The server waits 1 s for its handlers. The index was then closed under an open iterator. Watches and other background work could do the same, on a validator too.

**Fix.** Closing a database ends its running scans with an error at their next key, and waits for all reads. Later reads fail. Waiting for the handlers instead would have missed the reads of sockets, and delayed the stop
by a whole scan.

**Test.** The tester's script, and a unit test of `Close` in `internal/fileio/disk`.

**Cost.** Each read takes a shared lock.
