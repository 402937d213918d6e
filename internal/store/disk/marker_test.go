package disk

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestManifestIsDurableBeforeAMarkerNamesIt(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var manifestNames []string
	checkMarker := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "marker.manifest.") {
			manifestName := operation.Path[strings.LastIndex(operation.Path, ".")+1:]
			manifestNames = append(manifestNames, manifestName)
			durableNames, err := memory.CrashClone(vfs.CrashCloneCfg{}).List(memory.PathDir(operation.Path))
			assert.Contains(t, durableNames, manifestName)
			return err
		}
		return nil
	})
	for range 2 { // The first open creates the manifest, and the second replaces it.
		d, err := Open(errorfs.Wrap(memory, checkMarker), "data", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, d.Close())
	}
	require.Len(t, manifestNames, 2)
}
