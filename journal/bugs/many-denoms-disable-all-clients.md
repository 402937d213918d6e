# Many denoms disabled all clients

Found by an independent tester (a model).

**Symptom.** After the 191st listing of a long-named denom, every balance, payment and governance command failed with
`16457 bytes exceed the limit of 16384`.

**Cause.** All denoms are one value of the protocol tree, and an ICS-23 proof embeds its value. Clients applied the limit of
relay messages to every proof. The flow usage and the inbound history had the same limit.

**Fix.** Both SDKs and the proof files accept state proofs of 80 KiB, which fits the largest value that 254 denoms can have.
Relay messages keep their limit, so no rule of the ledger changes, and a network that has passed 16 KiB works again.

**Tests.** `TestLargestStateEntriesAreProvable` and `sdk/typescript/test/state.test.ts`.
