package upgrade

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/migrate/eventfiles"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
)

// Each store migrates alone, so no peer can supply a block that the migration lost.
func TestValidatorsOfEveryReleaseMoveAllTheirBlocksToTheArchive(t *testing.T) {
	for version := 1; version <= 3; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			workDirectory := t.TempDir()
			output, err := exec.Command("tar", "-xmzf", fmt.Sprintf("testdata/version%d.tar.gz", version), "-C", workDirectory).CombinedOutput()
			require.NoError(t, err, "%s", output)
			directories, err := filepath.Glob(workDirectory + "/devnet/*/validator/*/data/ledger")
			require.NoError(t, err)
			var blockCount uint64
			for _, directory := range directories {
				blockCount += requireMigration(t, directory).Count()
			}
			require.NotZero(t, blockCount)
		})
	}
}

func requireMigration(t *testing.T, directory string) (held eventlog.Ranges) {
	original := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, original, directory, "ledger")
	require.NoError(t, err)
	originalDisk, err := disk.Open(original, "ledger", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer originalDisk.Close()
	oldEvents, err := eventfiles.Open(originalDisk)
	require.NoError(t, err)
	held = oldEvents.GetRanges()

	migrated, err := store.Open(store.Options{Directory: directory, BlockInterval: time.Second})
	require.NoError(t, err)
	defer migrated.Close()
	require.Equal(t, held, migrated.GetHistoryRanges())
	require.Eventually(t, func() bool {
		eventFiles, _ := os.ReadDir(filepath.Join(directory, eventfiles.Directory))
		return len(eventFiles) == 0
	}, commandTimeout, pollInterval)
	require.Equal(t, held, migrated.GetArchive().GetSignedRanges())
	for _, heights := range held {
		for height := heights.First; height <= heights.Last; height++ {
			encoded, err := migrated.GetArchive().GetSignedHeader(height)
			require.NoError(t, err)
			header, err := lightclient.DecodeHeader(encoded)
			require.NoError(t, err)
			require.True(t, header.HasVotes() && header.Height() == height)
			events, err := migrated.GetArchive().ReadEvents(height)
			require.NoError(t, err)
			require.NoError(t, header.VerifyEvents(events))
		}
	}
	return held
}

func TestGovernanceSealsAnOldHistoryThatHasAGap(t *testing.T) {
	n := unpackArchive(t, "testdata/version3.tar.gz")
	for _, validator := range n.ListProcesses(devnet.RoleValidator) {
		require.NoError(t, validator.Start())
	}
	n.waitForOutput("status --json", `"protocol_version":3.*"protocol_version":3`)
	n.upgradeLedger("kestrel")
	url := "http://" + n.ListValidators("kestrel")[0].APIAddress + "/archive"
	require.Regexp(t, `(?m)^The archive lacks heights 1 to \d+, from before protocol version 4`, n.runCommand("archive verify "+url))
	n.requireConvertingArchiveIsRefused(url)
	proposal := n.executeProposal("kestrel", "seal-history --archive "+url)
	root := decodeJSON[struct{ Seal struct{ Root string } }](t, n.runCommand("governance inspect --json "+proposal)).Seal.Root
	index := filepath.Join(n.workDirectory, "devnet/kestrel/validator/0/data/ledger/archive/seals", root, "seal.json")
	require.Eventually(t, func() bool {
		_, err := os.Stat(index)
		return err == nil
	}, commandTimeout, pollInterval)
	require.Contains(t, n.runCommand("archive verify --json "+url), `"faults":[]`)
}

// requireConvertingArchiveIsRefused uses the manifest of the archive at url, with height 1 listed as unconverted.
func (n *oldNetwork) requireConvertingArchiveIsRefused(url string) {
	encoded, err := archive.NewHTTPSource(url, http.DefaultClient).ReadRange(n.t.Context(), layout.ManifestName, 0, layout.MaxJSONSize)
	require.NoError(n.t, err)
	manifest := layout.DecodeStoredManifest(encoded)
	manifest.Converting = layout.Heights{{First: 1, Last: 1}}
	directory := n.t.TempDir()
	require.NoError(n.t, os.WriteFile(filepath.Join(directory, layout.ManifestName), manifest.Encode(), 0o600))
	for _, command := range []string{"archive verify ", "governance propose seal-history --ledger kestrel --output refused.toml --archive "} {
		_, stderr := n.runWithExitCode(4, command+directory)
		require.Contains(n.t, stderr, "still converting heights 1 to 1")
	}
}
