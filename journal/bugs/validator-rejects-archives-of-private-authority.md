# A validator could not read archives with private certificates

**Found by** an independent tester (a model).

**Symptom.** Every check of an old segment at a gateway failed with `certificate signed by unknown authority`, so the retention freed no space.

**Cause.** The validator trusted only the system's roots, and reads no network file.

**Fix.** Its configuration has the key `certificate_authority_file` too.

**Test.** The mirror of `TestValidatorsThatAllLostTheirHistoryRepairItFromOneStaleMirror` has a private certificate.

**Cost.** The operator has to set the key.
