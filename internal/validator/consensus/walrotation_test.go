package consensus

import (
	"os"
	"path/filepath"
	"testing"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/stretchr/testify/require"
)

func TestFullHeadIsRotatedAndAFailureIsReturned(t *testing.T) {
	wal := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	log, err := cmtconsensus.NewWAL(wal.path)
	require.NoError(t, err)
	unregisterHangupHandlers()
	defer log.Group().Head.Close()
	require.NoError(t, wal.rotateFullHead(log.Group()))
	require.NoFileExists(t, wal.path+".000")

	require.NoError(t, os.Truncate(wal.path, maxHeadBytes))
	require.NoError(t, wal.rotateFullHead(log.Group()))
	require.FileExists(t, wal.path+".000")

	require.NoError(t, os.WriteFile(wal.path, make([]byte, maxHeadBytes), 0o600))
	require.NoError(t, os.Mkdir(wal.path+".001", 0o700))
	require.ErrorContains(t, wal.rotateFullHead(log.Group()), "wal.001")
}
