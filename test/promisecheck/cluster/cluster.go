// Package cluster runs two ledgers on loopback the way an operator would: through the proofrelay binary, its
// documented files and its HTTP JSON API.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// Cluster owns the files and processes of one run.
type Cluster struct {
	// Binary and Directory are absolute paths.
	Binary, Directory string
	// PreviousBinary, while it is set, replaces Binary for the genesis and for each process that starts.
	PreviousBinary string
	// OnUnexpectedExit is called when a process ends without Kill.
	OnUnexpectedExit func(error)
	// CreateNetwork fills these for each ledger. A gateway's two endpoints share one process.
	Validators, Gateways [2][]*Endpoint
	ledgerIDs            [2]string
	processes            []*Process
}

func (c *Cluster) addProcess(name string, arguments ...string) *Process {
	process := &Process{cluster: c, name: name, arguments: arguments}
	c.processes = append(c.processes, process)
	return process
}

// AddRelayer defines a relayer without starting it.
func (c *Cluster) AddRelayer(name string, feeReceiver wire.Address, usesGateways bool) *Process {
	return c.addProcess(name, "relayer", c.GetNetworkFlag(usesGateways),
		"--fee-receiver", feeReceiver.FormatBech32(c.ledgerIDs[0]), "--fee-receiver", feeReceiver.FormatBech32(c.ledgerIDs[1]))
}

// KillProcesses ends every validator, gateway and relayer.
func (c *Cluster) KillProcesses() {
	for _, process := range c.processes {
		process.Kill()
	}
}

// RunCommand runs a client command until it exits or ctx ends. It returns the standard output in either case.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runBinary(ctx, c.Binary, arguments...)
}

func (c *Cluster) getServerBinary() string { return cmp.Or(c.PreviousBinary, c.Binary) }

func (c *Cluster) runBinary(ctx context.Context, binary string, arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	c.configureCommand(command)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("proofrelay %v: %w: %s", arguments, err, &standardError)
	}
	return output, err
}

func (c *Cluster) configureCommand(command *exec.Cmd) {
	command.Dir = c.Directory
	command.Env = append(command.Environ(), "PROOFRELAY_NETWORK="+c.getNetworkPath(networkFileName))
	command.SysProcAttr = processAttributes
}

// GetNetworkFlag returns the flag that selects the network file with or without gateways.
func (c *Cluster) GetNetworkFlag(usesGateways bool) string {
	if usesGateways {
		return "--network=" + c.getNetworkPath(networkFileName)
	}
	return "--network=" + c.getNetworkPath(directNetworkFileName)
}

func (c *Cluster) getNetworkPath(name string) string {
	return filepath.Join(c.Directory, "network", name)
}

const firstPort, portCount = 12000, 2000

// The random offset separates concurrent processes, and the counter separates the runs of one process.
var (
	portOffset     = rand.Int64N(portCount)
	triedPortCount atomic.Int64
)

// findFreeAddresses stays below the ephemeral ports, so that no outgoing connection takes the port of a
// stopped validator.
func findFreeAddresses(count int) ([]string, error) {
	var addresses []string
	for range portCount {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(portOffset+triedPortCount.Add(1))%portCount)
		listener, err := net.Listen("tcp", address)
		if err != nil {
			addresses = nil // Its neighbors probably belong to another network.
			continue
		}
		listener.Close()
		if addresses = append(addresses, address); len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("no %d consecutive free ports from %d to %d", count, firstPort, firstPort+portCount-1)
}
