#!/usr/bin/env bash
# A validator that loses two peers costs no transfer a slot. The scenario runs on eight cores.
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
go build -C "$checkout" -trimpath -o "$work_directory/bin/" ./cmd/proofrelay-bench || fail_setup "proofrelay-bench does not build"
jq "if $CONTROL == 1 then .faults = [] else . end" "$checkout/scenarios/cut_links.json" >scenario.json
taskset -c 0-7 proofrelay-bench run --scenario scenario.json --report report.json >bench.log 2>&1 || fail_setup "$(tail -n 5 bench.log)"
missed_count=$(jq .missed_slots report.json)
((missed_count == 0)) || report_bug "$missed_count transfers missed a slot"
report_pass "no transfer missed a slot"
