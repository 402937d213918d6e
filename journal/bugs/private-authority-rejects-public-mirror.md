# A private certificate authority excluded mirrors with public certificates

**Found by** an independent tester (a model).

**Symptom.** With `certificate_authority_file` in the network file, `archive verify` of such a mirror exited with code 4.

**Cause.** Mirrors shared the endpoints' HTTP client, which trusts only that file.

**Fix.** Archives have their own client, which also trusts the system's roots. Endpoints still trust only the file. A reader verifies whatever a mirror serves.

**Test.** `TestOnlyArchivesMayHaveASystemRootBesideAPrivateAuthority`.

**Cost.** A client with that key loads the system's roots.
