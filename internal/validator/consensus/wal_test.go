package consensus

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func writeLogFile(t *testing.T, path string, tornByteCount int, messages ...cmtconsensus.WALMessage) {
	t.Helper()
	var encoded bytes.Buffer
	for _, message := range messages {
		require.NoError(t, cmtconsensus.NewWALEncoder(&encoded).Encode(&cmtconsensus.TimedWALMessage{Msg: message}))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(encoded.Bytes()[:encoded.Len()-tornByteCount])
	require.NoError(t, err)
}

func listMessages(t *testing.T, log writeAheadLog, height int64) (messages []cmtconsensus.WALMessage) {
	t.Helper()
	require.NoError(t, log.visitMessagesAfter(height, func(message *cmtconsensus.TimedWALMessage) error {
		messages = append(messages, message.Msg)
		return nil
	}))
	return messages
}

func newStep(height int64, round int32) cmtconsensus.WALMessage {
	return types.EventDataRoundState{Height: height, Round: round}
}

func TestRestartKeepsOnlyTheUndecidedHeight(t *testing.T) {
	for tornByteCount := 1; tornByteCount < 28; tornByteCount++ {
		log := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
		writeLogFile(t, log.path+".000", 0, cmtconsensus.EndHeightMessage{Height: 4}, newStep(5, 0), cmtconsensus.EndHeightMessage{Height: 5}, newStep(6, 0))
		writeLogFile(t, log.path, tornByteCount, newStep(6, 1), newStep(6, 2))
		require.NoError(t, log.restartAfter(5))
		writeLogFile(t, log.path, 0, newStep(6, 3))
		require.Equal(t, []cmtconsensus.WALMessage{newStep(6, 0), newStep(6, 1), newStep(6, 3)}, listMessages(t, log, 5))
		require.NoFileExists(t, log.path+".000")
	}
}

func TestHeightAfterBlockSyncCanBeReplayed(t *testing.T) {
	log := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	writeLogFile(t, log.path, 0, cmtconsensus.EndHeightMessage{Height: 4}, newStep(5, 0))
	require.NoError(t, log.restartAfter(90))
	writeLogFile(t, log.path, 0, newStep(91, 0))
	require.Equal(t, []cmtconsensus.WALMessage{newStep(91, 0)}, listMessages(t, log, 90))
}

func TestPruningKeepsTheNewestSegment(t *testing.T) {
	log := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	for _, suffix := range []string{"", ".998", ".999", ".1000"} {
		writeLogFile(t, log.path+suffix, 0)
	}
	require.NoError(t, log.removeSegments(1))
	remaining, err := filepath.Glob(log.path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{log.path, log.path + ".1000"}, remaining)
}

// A power loss can leave the size of an append without its data.
func TestZeroFilledTailIsDiscarded(t *testing.T) {
	log := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	writeLogFile(t, log.path, 0, cmtconsensus.EndHeightMessage{Height: 4}, newStep(5, 0))
	require.NoError(t, os.Truncate(log.path, 8192))
	require.Empty(t, listMessages(t, log, 5))
	require.NoError(t, log.restartAfter(4))
	writeLogFile(t, log.path, 0, newStep(5, 1))
	require.Equal(t, []cmtconsensus.WALMessage{newStep(5, 0), newStep(5, 1)}, listMessages(t, log, 4))
}

// CometBFT's handler would make the runtime send on a closed channel, which ends the process.
func TestHangupAfterTheLogIsClosedReachesOnlyLiveHandlers(t *testing.T) {
	log := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	require.NoError(t, log.restartAfter(1))
	received := make(chan os.Signal, 1)
	signal.Notify(received, syscall.SIGHUP)
	defer signal.Stop(received)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	require.Equal(t, syscall.SIGHUP, <-received)
}

// The test is not parallel, because it reads the stacks of all goroutines.
func TestStoppedEngineLeavesNoGoroutineOfTheLog(t *testing.T) {
	f := startVoter(t, 1)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	require.Eventually(t, func() bool {
		var stacks strings.Builder
		return pprof.Lookup("goroutine").WriteTo(&stacks, 1) == nil && !strings.Contains(stacks.String(), "libs/autofile")
	}, 20*time.Second, 10*time.Millisecond)
}

func TestReadErrorIsNeitherRepeatedNorTakenForTheEndOfTheLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wal")
	writeLogFile(t, path, 0, cmtconsensus.EndHeightMessage{Height: 4}, newStep(5, 0))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for byteCount := range len(contents) + 1 {
		reader := io.MultiReader(bytes.NewReader(contents[:byteCount]), iotest.ErrReader(syscall.EIO))
		_, err := visitRecordsAfter(reader, 4, func(*cmtconsensus.TimedWALMessage) error { return nil })
		require.ErrorIs(t, err, syscall.EIO, "after %d bytes", byteCount)
	}
}
