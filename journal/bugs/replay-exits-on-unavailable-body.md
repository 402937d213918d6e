# A validator exited if the replay of its log lacked a body

**Found by** a model that reviewed the code and logs.

**Symptom.** The engine ended with `failed to apply block`, which the validator took for a fatal error.

**Cause.** CometBFT replays its log inside `Start`, and panics on an error of the application. Its log cannot be closed after that.

**Fix.** During the replay, the engine repeats the request for the body.

**Test.** `TestReplayWaitsForAnUnavailableBody`.
