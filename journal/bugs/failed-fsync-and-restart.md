# A restart trusted pages that a failed fsync had not written

- **Found by** an independent tester (a model), by reading. It was reproduced on a simulated file system, not on a failing device.
- **Cause.** After a failed `fsync`, Linux keeps the unwritten pages readable and marks them clean. The restarted validator read a body from them, synced the file without an error, and could vote for a block
  whose body a power loss would then remove.
- **Fix.** A block never references a copy that an earlier process wrote. The body is written again.
- **Test.** `TestBodyIsDurableAfterAFailedSyncAndARestart`.
- **The signing state** had the same flaw, by reading: a restart could release the signature of a record that was only in the page cache. Opening the file now writes each valid slot again, unchanged,
  before it syncs. `TestOpenWritesTheStateAgainUnchanged` shows that write, but simulates no failed `fsync`.
- **Cost.** The bodies of the first block after a restart may be stored twice.
