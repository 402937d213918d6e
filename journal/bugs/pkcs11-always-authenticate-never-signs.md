# A PKCS#11 key that always authenticates never signed

**Found by** an independent tester (a model).

**Symptom.** `keys external` printed the addresses of a key with `CKA_ALWAYS_AUTHENTICATE`. Each payment then exited with code 4 and `CKR_USER_NOT_LOGGED_IN`.

**Cause.** Such a key needs a login as `CKU_CONTEXT_SPECIFIC` after each `C_SignInit`, and the signer did not read the attribute.

**Fix.** It reads the attribute, and logs in. Those logins run one at a time, and none follows a failed one, so that eight sessions do not lock the token after a change of the PIN.

**Test.** `TestKeyThatAlwaysAuthenticatesSigns` in `cmd/proofrelay-pkcs11-signer`, on SoftHSM.

**Cost.** One login per signature of such a key.
