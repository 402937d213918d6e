package faults_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	testTimeout  = 5 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// devnetSlots bounds the number of devnets that run at once.
var devnetSlots = make(chan struct{}, 2)

// testNetwork is a devnet and the transfers that a test has saved on it.
type testNetwork struct {
	*devnettest.Network
	t *testing.T
	// ctx ends after testTimeout.
	ctx       context.Context
	relayer   *devnet.Process
	sender    protocol.PrivateKey
	transfers []*transfer
	// forkedVouchers has, by denom, what the losing side of a fork has minted.
	forkedVouchers map[string]uint64
}

// createNetwork writes a devnet, and starts no process.
func createNetwork(t *testing.T, edits ...func(*devnet.Options)) *testNetwork {
	t.Parallel()
	devnetSlots <- struct{}{}
	t.Cleanup(func() { <-devnetSlots })
	created := devnettest.Create(t, edits...)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &testNetwork{Network: created, t: t, ctx: ctx, relayer: created.ListProcesses(devnet.RoleRelayer)[0], sender: created.LoadAccount(t, "alice")}
}

// startValidators starts the stopped validators and waits until all are ready.
func (n *testNetwork) startValidators() {
	n.t.Helper()
	for _, process := range n.ListProcesses(devnet.RoleValidator) {
		if !process.IsRunning() {
			require.NoError(n.t, process.Start())
		}
	}
	require.NoError(n.t, n.WaitUntilReady(n.ctx))
}

// reopenClient replaces the client by one that has verified no header.
func (n *testNetwork) reopenClient() {
	n.Client.Close()
	n.Client = mustSucceed(client.Open(n.NetworkPath()))
	n.Kestrel = n.Client.Ledgers()[0]
	n.Osprey = n.Client.Ledgers()[1]
}

func (n *testNetwork) waitUntil(description string, isSatisfied func() bool) {
	n.t.Helper()
	for !isSatisfied() {
		require.NoError(n.t, n.ctx.Err(), "waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

// getSummary returns the verified tip of ledger, and waits while the ledger is unavailable.
func (n *testNetwork) getSummary(ledger *client.Ledger) (tip *lightclient.Header, summary *protocol.BlockSummary) {
	n.t.Helper()
	n.waitUntil(ledger.ID()+" is available", func() bool {
		var err error
		tip, summary, err = ledger.GetSummary(n.ctx)
		return err == nil
	})
	return tip, summary
}

func (n *testNetwork) waitForSummary(ledger *client.Ledger, description string, isSatisfied func(*protocol.BlockSummary) bool) {
	n.t.Helper()
	n.waitUntil(description, func() bool {
		_, summary := n.getSummary(ledger)
		return isSatisfied(summary)
	})
}

func (n *testNetwork) waitForBlocks(ledger *client.Ledger, blockCount uint64) {
	n.t.Helper()
	tip, _ := n.getSummary(ledger)
	_, err := ledger.WaitForBlock(n.ctx, tip.Height()+blockCount-1)
	require.NoError(n.t, err)
}

// newCommand returns a proofrelay command that runs in the devnet's directory until the test ends.
func (n *testNetwork) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(n.ctx, n.Executable, arguments...)
	command.Dir = n.Directory
	command.Env = append(command.Environ(), "PROOFRELAY_NETWORK="+n.NetworkPath())
	return command
}

// runCommand returns the standard output and standard error of a proofrelay command.
func (n *testNetwork) runCommand(expectedExitCode int, arguments ...string) string {
	n.t.Helper()
	command := n.newCommand(arguments...)
	output, err := command.CombinedOutput()
	require.Equal(n.t, expectedExitCode, command.ProcessState.ExitCode(), "proofrelay %v: %v\n%s", arguments, err, output)
	return string(output)
}

// writeApprovedProposal runs `governance propose` and `governance approve`. It returns the
// path of the proposal, followed by those of the approvals.
func (n *testNetwork) writeApprovedProposal(approvers []*devnet.Process, proposeFlags ...string) []string {
	n.t.Helper()
	directory := n.t.TempDir()
	paths := []string{filepath.Join(directory, "proposal.toml")}
	n.runCommand(0, append([]string{"governance", "propose", "--ledger", approvers[0].LedgerID, "--output", paths[0]}, proposeFlags...)...)
	for index, approver := range approvers {
		approvalPath := filepath.Join(directory, fmt.Sprintf("%d.approval", index))
		n.runCommand(0, "governance", "approve", paths[0], "--key", approver.KeyPath(), "--output", approvalPath)
		paths = append(paths, approvalPath)
	}
	return paths
}

// logRecord holds the fields of a log line that tests read.
type logRecord struct {
	Message  string `json:"msg"`
	Height   uint64 `json:"height"`
	Reason   string `json:"reason"`
	DataHash string `json:"data_hash"`
}

// listLogRecords returns the log lines of process that have the given message.
func (n *testNetwork) listLogRecords(process *devnet.Process, message string) (records []logRecord) {
	n.t.Helper()
	contents, err := os.ReadFile(process.LogPath())
	require.NoError(n.t, err)
	for line := range bytes.Lines(contents) {
		var record logRecord
		if json.Unmarshal(line, &record) == nil && record.Message == message {
			records = append(records, record)
		}
	}
	return records
}
