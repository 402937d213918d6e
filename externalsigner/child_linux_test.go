package externalsigner

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const callerVariable = "RUN_TEST_CALLER"

func TestHangingSignerEndsWithKilledCaller(t *testing.T) {
	t.Parallel()
	if os.Getenv(callerVariable) != "" {
		_, err := QueryPublicKey(t.Context(), Config{Command: []string{"sh", "-c", "echo $$ >&2; exec sleep 600"}, Timeout: time.Hour})
		t.Fatal("the caller was not killed:", err)
	}
	// The pipe ends once both the caller and the signer have exited.
	log, logWriter, err := os.Pipe()
	require.NoError(t, err)
	defer log.Close()
	caller := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	caller.Env, caller.Stderr = append(os.Environ(), callerVariable+"=1"), logWriter
	require.NoError(t, caller.Start())
	require.NoError(t, logWriter.Close())
	require.NoError(t, log.SetReadDeadline(time.Now().Add(time.Minute)))
	line, err := bufio.NewReader(log).ReadString('\n')
	require.NoError(t, err)
	signerPID, err := strconv.Atoi(strings.TrimSpace(line))
	require.NoError(t, err)

	require.NoError(t, caller.Process.Kill())
	require.Error(t, caller.Wait())
	if _, err = io.ReadAll(log); err != nil {
		_ = syscall.Kill(signerPID, syscall.SIGKILL)
	}
	require.NoError(t, err, "the signer outlives its caller")
}

func TestSignerOutlivesThreadOfItsCaller(t *testing.T) {
	t.Parallel()
	process := openTestSigner(t)
	threadID := 0
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, unless it is the main thread.
		threadID = syscall.Gettid()
		_, err := process.start()
		started <- err
	}()
	require.NoError(t, <-started)
	require.Eventually(t, func() bool {
		return threadID == os.Getpid() || syscall.Tgkill(os.Getpid(), threadID, 0) != nil
	}, time.Minute, time.Millisecond)
	require.NoError(t, signMemo(t.Context(), process, ""))
}
