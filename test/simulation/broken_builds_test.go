package simulation_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/test/promisecheck/overlay"
	"github.com/proofrelay/proofrelay/test/simulation/virtual"
)

var runBrokenBuilds = flag.Bool("broken-builds", false, "run a seed on each deliberately broken build")

// defects each replace the only occurrence of original in a source file of the product.
var defects = []struct {
	name                        string
	seed                        uint64
	expectedRule                rule
	path, original, replacement string
}{
	{"no_payment_id_check", 1, ruleOncePerID, "internal/ledger/payments.go",
		"s.payments.FindRecord(*key, s.height); found {", "s.payments.FindRecord(*key, s.height); false && found {"},
	{"unused_without_quorum", 1, ruleClaim, "internal/trust/payment_tally.go",
		"3*t.unusedPower[index] > t.totalPower", "t.unusedPower[index] > 0"},
	{"replayed_attestation", 1, ruleClaim, "internal/trust/payment_tally.go",
		" && lookup.GetHeight() >= t.required.Height", ""},
	{"ignored_conflict", 1, ruleClaim, "client/payment_steps.go",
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
			report, _, err := runSeedProcess(t, buildExecutable(t, path, defect.original, defect.replacement), defect.seed)
			require.Error(t, err)
			require.Contains(t, string(report), fmt.Sprintf("VIOLATION of %s ", defect.expectedRule))
		})
	}
}
