# `channel list` failed while the gateways were down

**Found by** an independent tester (a model), by reading.

**Symptom.** It exited with code 4, although the listed validators answered.

**Cause.** It asked only the primary endpoints, which are the gateways if there are any.

**Fix.** It asks the validators after them.

**Test.** `internal/cli/testdata/channel_list_outage.txtar`.
