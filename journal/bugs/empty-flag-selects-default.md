# An empty `--dir`, `--upstream` or `--operator-key` was accepted

**Found by** an independent tester (a model).

**Symptom.** With an unset shell variable, a gateway used the working directory, followed the validators, or signed no confirmations.

**Cause.** Only six listed flags refused an empty value, and not as one element of a repeated flag.

**Fix.** Every text flag of `proofrelay` refuses it, except `--memo`, `--symbol`, `--fee`, `--fee-denom`, `--cursor` and `--metrics-address`,
whose empty value scripts may rely on.

**Test.** `payment_exit_codes.txtar`.

**Cost.** A script that passed an empty value for a default must omit the flag.
