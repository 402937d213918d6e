package simulation_test

import (
	"bytes"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/test/promisecheck/overlay"
	"github.com/proofrelay/proofrelay/test/simulation/virtual"
)

var runBrokenBuilds = flag.Bool("broken-builds", false, "run seeds on each deliberately broken build")

// seedsWithLiars are among the default seeds, one of which must fail for each defect.
var seedsWithLiars = []uint64{1, 2, 6}

// defects each replace the only occurrence of original in a source file of the product.
var defects = []struct {
	name                        string
	expectedRule                rule
	path, original, replacement string
}{
	{"no_payment_id_check", ruleOncePerID, "internal/ledger/payments.go",
		"s.payments.FindRecord(*key, s.height); found {", "s.payments.FindRecord(*key, s.height); false && found {"},
	{"unused_without_quorum", ruleClaim, "internal/trust/payment_tally.go",
		"3*t.unusedPower[index] > t.totalPower", "t.unusedPower[index] > 0"},
	{"replayed_attestation", ruleClaim, "internal/trust/payment_tally.go",
		" && lookup.GetHeight() >= t.required.Height", ""},
	{"ignored_conflict", ruleClaim, "internal/sdk/payloop/payment_steps.go",
		"p.isUsed() && p.content.ConflictsWith(", "false && p.content.ConflictsWith("},
}

// Without -broken-builds, this only checks that each defect still applies to the source.
func TestSimulationFailsOnBrokenBuilds(t *testing.T) {
	if virtual.IsAvailable {
		t.Skip("needs the source code")
	}
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			path := filepath.Join("..", "..", defect.path)
			_, err := overlay.Write(t.TempDir(), overlay.Edit{Path: path, Original: defect.original, Replacement: defect.replacement})
			require.NoError(t, err)
			if !*runBrokenBuilds {
				t.Skip("pass -broken-builds to run it")
			}
			t.Parallel()
			executable := buildExecutable(t, path, defect.original, defect.replacement)
			require.True(t, slices.ContainsFunc(seedsWithLiars, func(seed uint64) bool {
				report, _, err := runSeedProcess(t, executable, seed)
				return err != nil && bytes.Contains(report, fmt.Appendf(nil, "VIOLATION of %s ", defect.expectedRule))
			}), "none of the seeds %v violates %s", seedsWithLiars, defect.expectedRule)
		})
	}
}
