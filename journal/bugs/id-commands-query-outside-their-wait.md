# `submit` overran `--wait-timeout`, and `--sequence next` did not wait

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** With a hanging validator, `submit --wait-timeout 2s` took 12 s. With a stopped one, `send --id --sequence next` exited at once.

**Cause.** Both queried the ledger before their wait.

**Fix.** All waits of a command share one deadline, and those queries run within it.

**Test.** `TestCommandsWithAnIDWaitForEveryQuery`.

**Cost.** None.
