# Consecutive `--sequence next` commands signed one number

**Found by** an independent tester (a model).

**Symptom.** Of ten `send --sequence next` without `--wait`, six exited with code 0, and four executed.

**Cause.** `next` is the proven number of the latest block. A command returned before its inclusion, so the following one got the same
number, and different servers accepted both payments.

**Fix.** `--sequence next` implies `--wait=saved`. Ten such commands then executed ten payments.

**Test.** `payments.txtar`.

**Cost.** Each such command takes a block. For a burst, pass the numbers.
