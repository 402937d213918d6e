package ledger_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutation removes or weakens one rule in the source of package channel.
type mutation struct {
	name string
	// scenario is the one of the property test that must fail.
	scenario        string
	fileName        string
	original        string
	mutated         string
	expectedFailure string
}

// The timeout mutations are off by two blocks, the smallest unsafe error: a proof from height h
// already reflects the deliveries of block h, which leaves one block of margin.
var mutations = []mutation{
	{"no pruned_below check", "version3", "receive.go", "id.BatchIndex < state.PrunedBelow", "false && id.BatchIndex < state.PrunedBelow", "P[23] is broken"},
	{"late receive", "version3", "receive.go", "blockHeight < timeoutHeight", "blockHeight < timeoutHeight+2", "P[23] is broken"},
	{"early timeout", "version3", "settle.go", "proofHeight >= timeoutHeight", "proofHeight+2 >= timeoutHeight", "P[23] is broken"},
	{"no settled check", "version1", "settle.go", "case batch.Settled.IsSet(index):", "", "P[23] is broken"},
	{"no version 1 order check", "version1", "version1.go", "!header.Ordered || header.FirstSequence", "true || header.FirstSequence", "P[124] is broken"},
	{"no stream order", "version3", "receive.go", "header.BatchIndex != state.NextSequence", "false && state.NextSequence == 0", "P1 is broken"},
	{"no sequence check", "version3", "receive.go", "header.Ordered && !v.continuesChannel(&delivery, run)", "false", "P[24] is broken"},
	{"no empty receipt", "version3", "receive.go", "return delivery, nil",
		"if delivery.Credited.Count() == 0 { return delivery, ErrExpired }; return delivery, nil", "P1 is broken"},
	{"deletion without a receipt", "version3", "settle.go", "message.Kind == protocol.RelayAcknowledgeBatch", "true", "state is left behind"},
	{"marker overtakes an old epoch", "recovery", "epoch.go", "channel.hasDeferredMarker = true", "", "P1 is broken|state is left behind"},
	{"no wait for version 1 packets", "upgrade", "channel.go", "case c.hasVersion1Packets:", "case false:", "P[14] is broken"},
}

func TestPropertyTestCatchesMutations(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the package once per mutation")
	}
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, mutation), "-vet=off", "-count=1",
				"-run", "^TestPromisesHoldUnderArbitraryRelaying$/^"+mutation.scenario+"$", ".",
				"-rapid.nofailfile", "-rapid.shrinktime=0").CombinedOutput()
			require.Error(t, err, "the property test passed")
			require.Regexp(t, mutation.expectedFailure, string(output))
		})
	}
}

// writeOverlay returns the path of a file for go test -overlay that applies mutation.
func writeOverlay(t *testing.T, mutation mutation) string {
	sourcePath, err := filepath.Abs(filepath.Join("channel", mutation.fileName))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), mutation.original), "occurrences of %q in %s", mutation.original, sourcePath)

	directory := t.TempDir()
	mutatedPath := filepath.Join(directory, mutation.fileName)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), mutation.original, mutation.mutated, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
