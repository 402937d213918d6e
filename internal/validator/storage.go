package validator

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/diskreserve"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Entries of the data directory.
const (
	storeDirectory       = "ledger"
	consensusDirectory   = "consensus"
	lockedBlockDirectory = "locked-blocks"
	peerStatesFile       = "peer-signing-states"
	setLeaseFile         = "set-lease"
)

// openStore precedes every other use of the data directory, because its lock excludes other processes.
func (n *node) openStore() (err error) {
	if err := durablefile.CreateDirectory(n.config.DataDirectory, 0o755); err != nil {
		return fmt.Errorf("data_directory %q: %w", n.config.DataDirectory, err)
	}
	n.logger.Info("opening data directory", "data_directory", n.config.DataDirectory)
	if n.config.HistoryRetention.Duration != n.config.GetRetention() {
		n.logger.Warn("history_retention has no effect without archives or allow_history_loss = true, so all history is kept "+
			"and the data directory grows; list the archives that keep a copy, or remove the key",
			"history_retention", n.config.HistoryRetention.String())
	}
	n.store, err = store.Open(store.Options{
		Directory:     filepath.Join(n.config.DataDirectory, storeDirectory),
		BlockInterval: n.genesis.Schedule.BlockInterval,
		Retention:     n.config.GetRetention(),
		RequiresCopy:  !n.config.AllowHistoryLoss,
		ReserveBytes:  n.config.GetDiskReserveBytes(),
		Identity:      n.genesis.HostIdentity(),
		Logger:        n.logger,
		Registerer:    n.registry,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.store)
	n.services = append(n.services, n.watchStore)
	return nil
}

// openArchives starts the repair of the history, and the checks that the retention waits for.
func (n *node) openArchives() error {
	archives := catchup.Archives{Tip: n.tip}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if path := n.config.CertificateAuthorityFile; path != "" {
		var err error
		if transport.TLSClientConfig, err = archive.BuildTLSConfig(path); err != nil {
			return err
		}
	}
	client := &http.Client{Transport: transport}
	for index, location := range n.config.Archives {
		source, err := archive.ParseSource(location, client)
		if err != nil {
			return fmt.Errorf("archives[%d]: %w", index, err)
		}
		archives.Sources = append(archives.Sources, source)
	}
	options := catchup.Options{Genesis: n.genesis, Mesh: n.mesh, Store: n.store, Logger: n.logger}
	n.services = append(n.services, n.store.ScrubArchive, func(ctx context.Context) error {
		defer client.CloseIdleConnections()
		return n.diskGuard.RunAboveReserve(ctx, func(ctx context.Context) error { return catchup.BackfillHistory(ctx, options, archives) })
	}, func(ctx context.Context) error { return archives.StoreSeals(ctx, options) })
	if n.config.GetRetention() > 0 && !n.config.AllowHistoryLoss {
		n.services = append(n.services, func(ctx context.Context) error {
			defer client.CloseIdleConnections()
			return archives.ConfirmCopies(ctx, options)
		})
	}
	return nil
}

func (n *node) openLease() (err error) {
	n.lease, err = catchup.OpenSetLease(filepath.Join(n.config.DataDirectory, setLeaseFile))
	if err != nil {
		return err
	}
	if n.options.ReadLeaseClock != nil {
		n.lease.ReadClock = n.options.ReadLeaseClock
	}
	n.closers = append(n.closers, n.lease)
	return nil
}

func (n *node) openChain() (err error) {
	genesisHash := n.genesis.ComputeHash()
	n.chain, err = consensus.OpenChain(consensus.ChainOptions{
		Directory:            filepath.Join(n.config.DataDirectory, consensusDirectory),
		LockedBlockDirectory: filepath.Join(n.config.DataDirectory, lockedBlockDirectory),
		ChainID:              n.genesis.HostIdentity().ChainID(),
		GenesisTime:          n.genesis.Schedule.GenesisTime,
		GenesisHash:          genesisHash[:],
		GenesisValidators:    n.genesis.Host.Validators,
		OnFailure:            n.stop,
		Logger:               n.logger,
		Registerer:           n.registry,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.chain)
	return nil
}

func (n *node) openSigner() error {
	lock, err := signer.LockDirectory(n.config.DataDirectory)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock)
	n.peerStates, err = signer.OpenPeerStateRegistry(filepath.Join(n.config.DataDirectory, peerStatesFile), n.stop)
	if err != nil {
		return err
	}
	// This also syncs the data directory, in which a killed process can leave entries that are not durable.
	n.signer, err = signer.Open(filepath.Join(n.config.DataDirectory, signer.StateFileName), n.getStandardKey(), n.stop)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.signer)
	n.admission.policy = signer.NewSigningPolicy(n.signer, int64(n.options.ResumeSigningHeight))
	n.admission.missingStateWarning.Interval = warningInterval
	return n.lease.SaveRecord() // signer.Open has replaced its file.
}

func (n *node) newDiskGuard() *diskreserve.Guard {
	options := diskreserve.Options{
		Mesh: n.mesh, ReadAvailableBytes: n.options.ReadAvailableBytes, GetReserveBytes: n.computeDiskReserve,
		SetMergeFloor: n.store.SetReserveBytes,
		GetValidators: func() protocol.ValidatorSet {
			if latest := n.tip.Latest(); latest != nil {
				return latest.State.Validators()
			}
			return nil
		},
		Logger: n.logger, Registerer: n.registry,
	}
	if options.ReadAvailableBytes == nil {
		options.ReadAvailableBytes = func() (uint64, error) {
			usage, err := vfs.Default.GetDiskUsage(n.config.DataDirectory)
			return usage.AvailBytes, err
		}
	}
	return diskreserve.NewGuard(options)
}

// computeDiskReserve adds what the validator may have to write even if the ledger accepts no other payment: checkpoints of
// the current state, and the refunds of its backlog.
func (n *node) computeDiskReserve() uint64 {
	var estimate ledger.SizeEstimate
	if latest := n.tip.Latest(); latest != nil {
		estimate = latest.State.EstimateSize()
	}
	return n.config.GetDiskReserveBytes() + n.store.ComputeCheckpointSpace(estimate.SnapshotBytes) + estimate.SettlementBytes
}

func (n *node) watchStore(ctx context.Context) error {
	select {
	case <-n.store.Failed():
		return n.store.Err()
	case <-ctx.Done():
		return nil
	}
}
