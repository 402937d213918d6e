package simulation_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing/synctest"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/gateway"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/proofrelay/proofrelay/test/simulation/virtual"
)

const gracefulStopTimeout = 15 * time.Second

// server is a validator, a gateway or a relayer on its own host. Each start replaces its process and its data directory.
type server struct {
	*devnet.Process
	cluster *cluster
	host    *virtual.Host
	index   int

	process       *virtual.Process
	dataDirectory string
	cancel        context.CancelFunc
	exited        chan struct{}
}

func (s *server) startProcess(dataDirectory string) {
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan struct{})
	s.process = s.host.NewProcess()
	s.dataDirectory = dataDirectory
	s.cancel = cancel
	s.exited = exited
	go s.process.Run(func() {
		defer close(exited)
		if err := s.runRole(ctx, s.cluster.recorder.logger.With("server", s.Name)); ctx.Err() == nil || err != nil {
			s.cluster.recorder.reportViolation(ruleServerExit, "%s exited: %v", s.Name, err)
		}
	})
}

func (s *server) runRole(ctx context.Context, logger *slog.Logger) error {
	if s.Role == devnet.RoleValidator {
		configuration := mustSucceed(config.LoadValidator(s.ConfigPath()))
		configuration.DataDirectory = s.dataDirectory
		configuration.AllowHistoryLoss = s.index < s.cluster.plan.pruningCount
		configuration.HistoryRetention.Duration = historyRetention
		return validator.Run(ctx, configuration, validator.Options{Logger: logger, Decorator: validatorProbe{server: s}})
	}
	network := mustSucceed(client.LoadNetwork(s.NetworkPath()))
	if s.Role == devnet.RoleGateway {
		options := gateway.Options{Network: network, Directory: s.dataDirectory, ListenAddress: s.APIAddress, Logger: logger}
		if s.HasOperatorKey() {
			options.OperatorKey = new(mustSucceed(keyfile.Read(s.KeyPath(), nil)))
		}
		return gateway.Run(ctx, options)
	}
	feeReceivers := map[string]protocol.Address{ledgerIDs[0]: s.PublicKey.Address(), ledgerIDs[1]: s.PublicKey.Address()}
	options := relayer.Options{Network: network, FeeReceivers: feeReceivers, Logger: logger}
	if s.Group != devnet.HonestGroup {
		return misbehavior.Run(ctx, s.cluster.plan.relayerBehavior, options)
	}
	return relayer.Run(ctx, options)
}

func (s *server) stopGracefully() {
	go s.process.Run(s.cancel)
	select {
	case <-s.exited:
	case <-time.After(gracefulStopTimeout):
		s.cluster.recorder.reportViolation(ruleServerExit, "%s did not stop within %s", s.Name, gracefulStopTimeout)
	}
}

// copyDisk returns an atomic snapshot: every other goroutine is blocked, and the clock stands still during the copy.
func (s *server) copyDisk() string {
	s.cluster.snapshotMutex.Lock()
	defer s.cluster.snapshotMutex.Unlock()
	synctest.Wait()
	directory := s.cluster.createDisk()
	panicOnError(os.CopyFS(directory, os.DirFS(s.dataDirectory)))
	return directory
}

// moveDisk returns the disk of a killed process under a new path, because that process keeps its file locks. The signing state
// stays the same file, since a validator does not resume from a copy.
func (s *server) moveDisk() string {
	directory := s.copyDisk()
	if s.Role == devnet.RoleValidator {
		panicOnError(os.Rename(filepath.Join(s.dataDirectory, signer.StateFileName), filepath.Join(directory, signer.StateFileName)))
	}
	return directory
}
