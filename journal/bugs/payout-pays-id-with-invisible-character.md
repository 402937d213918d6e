# `payout` paid a paid ID again if it had an invisible character at one end

**Found by** an independent tester (a model), on the real programs of release 0.4.0.

**Symptom.** The rows `17`, `17` with U+202C after it, and `17` with U+2060 before it were all paid.

**Cause.** `payout` had its own list of five code points, which `--verbatim` turned off.

**Fix.** It uses the check of `--id`, which now also covers default-ignorable letters such as U+3164. Only `--confirm-unusual` turns it off.

**Test.** `TestIDWithAnInvisibleEndIsRefusedEvenIfVerbatim`.

**Cost.** A file with such an ID needs `--confirm-unusual`, also if that row is already paid.
