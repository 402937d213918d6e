# `archive verify` passed a mirror with damaged commits

**Found by** an independent tester (a model).

**Symptom.** A mirror took over the manifest of a source that had lost its disk, and kept the older files. A commits file of such a height was damaged, and the command exited with 0.
The guide says to delete the backups then.

**Cause.** The check read the blocks of every expected height, but the commits only of the heights that the manifest lists.

**Fix.** It requires the commit of every block that it requires.

**Test.** `TestCheckNamesCommitsOfHeightsThatTheManifestOmits`.

**Cost.** The check of such a mirror also reads those commits.
