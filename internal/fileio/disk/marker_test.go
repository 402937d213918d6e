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

func TestManifestAndMarkerChangesAreDurableInOrder(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var newestMarker string
	var changeCount int
	checkOrder := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isChange := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpRemove
		if !isChange || !strings.Contains(operation.Path, "marker.manifest.") {
			return nil
		}
		changeCount++
		durableNames, err := memory.CrashClone(vfs.CrashCloneCfg{}).List(memory.PathDir(operation.Path))
		if operation.Kind == errorfs.OpCreate {
			newestMarker = memory.PathBase(operation.Path)
			assert.Contains(t, durableNames, newestMarker[strings.LastIndex(newestMarker, ".")+1:], "the manifest precedes its marker")
		} else {
			assert.Contains(t, durableNames, newestMarker, "the new marker precedes the removal of the old one")
		}
		return err
	})
	for range 2 { // The first open creates the manifest, and the second replaces it.
		d, err := Open(errorfs.Wrap(memory, checkOrder), "data", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, d.Close())
	}
	require.Equal(t, 3, changeCount)
}
