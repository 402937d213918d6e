# A failed accept on the consensus listener crashed the validator

**Found by** a developer (a model).

**Symptom.** The validator panicked with `accept routine exited` when a connection arrived while it had no free descriptor.

**Cause.** CometBFT's transport ends its accept loop at any error of the listener, and its switch then panics. The transport opens the listener itself, so that cannot be wrapped.

**Fix.** A wrapper gives the switch a new transport for inbound connections after such an error, every 200 ms until it can listen. Established connections stay open.

**Test.** `TestListenerAcceptsPeersAfterDescriptorsRanOut` in `internal/validator/consensus`.

**Cost.** Connections that wait in the failed listener are reset, and their peers dial again. A validator that cannot open a data file still exits.
