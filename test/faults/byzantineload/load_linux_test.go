package byzantineload

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/proofrelay/proofrelay/test/promisecheck/overlay"
)

var (
	isMeasuring        = flag.Bool("measure", false, "run the measurement, which needs a large machine")
	validatorCoreCount = flag.Int("validator-cores", 2, "GOMAXPROCS of each honest validator")
)

// loadDuration is that of testdata/scenario.json.
const loadDuration = 168 * time.Second

// Without -measure, this only checks that the Byzantine validator's overlay still applies to the source.
// The latency is a target of the scenario, so a miss is printed and fails nothing.
func TestHonestProcessesStayWithinTheirMemoryLimits(t *testing.T) {
	overlayPath, err := overlay.Write(t.TempDir(), overlay.Edit{
		Path:     "../../../internal/validator/consensus/push.go",
		Original: "e.pushProposal(round, ", Replacement: "e.pushProposal(e.selectProposal(round, peer), ",
		AddedFile: "testdata/twin.go",
	}, overlay.Edit{
		Path:     "../../../internal/validator/bodies/cache.go",
		Original: "cache.serveFetch", Replacement: "cache.serveOversizedFetch", AddedFile: "testdata/oversized_fetch.go",
	}, overlay.Edit{ // The hints of its honest proposal would replace those of the altered one.
		Path:     "../../../internal/validator/replica/replica.go",
		Original: ", OnPlan: r.broadcastPreview",
	}, overlay.Edit{
		Path:     "../../../internal/validator/replica/draft.go",
		Original: "r.options.Mesh.Broadcast(peer.TypeBundleOrder, order.encode())", Replacement: "_ = peer.TypeBundleOrder",
	})
	require.NoError(t, err)
	if !*isMeasuring {
		t.Skip("pass -measure to run it")
	}
	// As in a release. With cgo, each thread's stack would count 8 MiB toward RLIMIT_DATA.
	t.Setenv("CGO_ENABLED", "0")
	t.Setenv(productVariable, devnettest.BuildCommand(t, "proofrelay"))
	t.Setenv(validatorCoresVariable, fmt.Sprint(*validatorCoreCount))
	executable := filepath.Join(t.TempDir(), "byzantine")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", executable).CombinedOutput()
	require.NoError(t, err, "%s", output)

	for _, name := range slices.Sorted(maps.Keys(attacks)) {
		t.Run(name, func(t *testing.T) {
			t.Setenv(attackVariable, name)
			m := &measurement{t: t, executable: executable}
			m.runScenario()
			m.checkLogs(append([]string{oversizedAnswer, "wrong signature", attacks[name].expectedLogText},
				attacks[name].blockKinds...))
		})
	}
}

// checkLogs checks on each ledger that every attack has reached an honest process.
func (m *measurement) checkLogs(expectedLogTexts []string) {
	t := m.t
	for _, ledger := range scenario.Ledgers {
		var logs []byte
		for _, process := range m.network.ListValidators(ledger.ID) {
			logs = append(logs, mustSucceed(os.ReadFile(process.LogPath()))...)
		}
		for _, text := range expectedLogTexts {
			t.Logf("%s logged %q %d times", ledger.ID, text, bytes.Count(logs, []byte(text)))
			assert.True(t, bytes.Contains(logs, []byte(text)), "%s has not logged %q", ledger.ID, text)
		}
	}
}

type measurement struct {
	t          *testing.T
	executable string
	network    *devnet.Devnet
}

// runScenario relies on the harness, which fails if a transfer has a wrong outcome or a process has exited.
func (m *measurement) runScenario() {
	directory := filepath.Join(m.t.ArtifactDir(), "devnet")
	harness := exec.CommandContext(m.t.Context(), m.executable, "run", "--scenario", "testdata/scenario.json",
		"--dir", directory, "--report", filepath.Join(m.t.ArtifactDir(), "report.json"))
	harness.Stdout = os.Stdout
	harness.Stderr = os.Stderr
	require.NoError(m.t, harness.Start())
	require.Eventually(m.t, func() bool {
		var err error
		m.network, err = devnet.Open(directory)
		return err == nil && m.network.WaitUntilReady(m.t.Context()) == nil
	}, 5*time.Minute, 100*time.Millisecond)

	var observers sync.WaitGroup
	defer observers.Wait()
	runCtx, cancelRun := context.WithCancel(m.t.Context())
	defer cancelRun()
	loadCtx, cancelLoad := context.WithTimeout(runCtx, loadDuration)
	defer cancelLoad()
	for _, process := range m.network.Processes {
		if _, isByzantine := byzantineValidators[fmt.Sprint(process.Index)]; !isByzantine || process.Role != devnet.RoleValidator {
			observers.Go(func() { m.reportPeakMemory(runCtx, process) })
		}
	}
	keyPath := filepath.Join(m.t.TempDir(), "customer.key")
	require.NoError(m.t, keyfile.Write(keyPath, fillerKey, ""))
	for index, ledger := range scenario.Ledgers {
		busiestAddress := protocol.FormatAddress(ledger.ID, accounts.DeriveKey(0).Address())
		observers.Go(func() { m.repeatClient(loadCtx, "deposits", busiestAddress, "--follow") })
		receiver := protocol.FormatAddress(scenario.Ledgers[1-index].ID, fillerKey.Address())
		observers.Go(func() {
			m.repeatClient(loadCtx, "transfer", receiver, "1", ledger.Denoms[0], "--key", keyPath, "--wait")
		})
	}
	observers.Go(func() {
		<-loadCtx.Done()
		assert.NoError(m.t, os.WriteFile(filepath.Join(directory, stopFileName), nil, 0o600))
	})
	assert.NoError(m.t, harness.Wait())
}

func (m *measurement) reportPeakMemory(ctx context.Context, process *devnet.Process) {
	var latest procfs.ProcStatus
	for poll.Sleep(ctx, time.Second) == nil {
		if proc, err := procfs.NewProc(process.PID()); err == nil {
			if status, err := proc.NewStatus(); err == nil && status.VmHWM > 0 {
				latest = status
			}
		}
	}
	m.t.Logf("%s: peak of %d MB resident; %d MB count toward its limit", process.Name, latest.VmHWM/1e6, latest.VmData/1e6)
}

// repeatClient runs a client command again and again until ctx ends.
func (m *measurement) repeatClient(ctx context.Context, arguments ...string) {
	var peakBytes int64
	runCount := 0
	for ; ctx.Err() == nil; runCount++ {
		var standardError bytes.Buffer
		command := exec.CommandContext(ctx, m.executable, append(arguments, "--network", m.network.NetworkPath())...)
		command.Stderr = &standardError
		if err := command.Run(); err != nil && ctx.Err() == nil {
			m.t.Errorf("proofrelay %v: %v: %.3000s", arguments, err, &standardError)
			return
		}
		if command.ProcessState != nil {
			peakBytes = max(peakBytes, command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss<<10)
		}
	}
	m.t.Logf("%s %.8s: peak of %d MB resident in %d runs", arguments[0], arguments[1], peakBytes/1e6, runCount)
}
