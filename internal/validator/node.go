package validator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/internal/validator/relayrpc"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/internal/validator/rpc"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Entries of the data directory.
const (
	storeDirectory     = "ledger"
	consensusDirectory = "consensus"
	signingStateFile   = "signing-state"
	witnessFile        = "peer-signing-states"
)

// node holds the components of one validator.
type node struct {
	config   *config.Validator
	options  Options
	logger   *slog.Logger
	registry *prometheus.Registry
	clock    *ledgerclock.Clock
	// stop ends all services, and makes its argument the result of Run.
	stop func(error)

	genesis genesis.View
	key     protocol.PrivateKey
	store   *store.Store
	chain   *consensus.Chain
	signer  *signer.Signer
	witness *signer.Witness
	mesh    *peer.Mesh
	monitor *peersync.Monitor
	tip     *chain.Tip
	mempool *mempool.Pool
	relays  *relaypool.Pool
	replica *replica.Replica

	gate    *signer.Gate
	verdict signer.Verdict
	// progress records when the engine started or last advanced. It is nil while the engine is stopped.
	progress atomic.Pointer[progress]

	services []func(context.Context) error
	closers  []io.Closer
}

func (n *node) openComponents() error {
	for _, openComponent := range []func() error{n.loadIdentity, n.openStorage, n.openMesh, n.openLedger, n.openAPI, n.openMetrics} {
		if err := openComponent(); err != nil {
			return err
		}
	}
	n.services = append(n.services, n.followLedger, tuneGarbageCollector)
	return nil
}

// closeComponents must follow the end of all services.
func (n *node) closeComponents() error {
	var failures []error
	for _, closer := range slices.Backward(n.closers) {
		if err := closer.Close(); !errors.Is(err, net.ErrClosed) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (n *node) loadIdentity() error {
	document, err := genesis.Load(n.config.GenesisFile)
	if err != nil {
		return err
	}
	if n.genesis, err = document.GetView(n.config.LedgerID); err != nil {
		return err
	}
	n.key, err = keyfile.Read(n.config.KeyFile, keyfile.NewPassphraseSource(n.config.PassphraseFile).Get)
	return err
}

func (n *node) getStandardKey() ed25519.PrivateKey {
	seed := n.key.Seed()
	return ed25519.NewKeyFromSeed(seed[:])
}

// openStorage opens the store first, whose lock excludes other processes from the data directory.
func (n *node) openStorage() (err error) {
	if err := durablefile.CreateDirectory(n.config.DataDirectory, 0o755); err != nil {
		return fmt.Errorf("data_directory %q: %w", n.config.DataDirectory, err)
	}
	n.store, err = store.Open(store.Options{
		Directory:     filepath.Join(n.config.DataDirectory, storeDirectory),
		BlockInterval: n.genesis.Schedule.BlockInterval,
		Retention:     n.config.HistoryRetention.Duration,
		Logger:        n.logger,
		Registerer:    n.registry,
	})
	if err != nil {
		return err
	}
	n.closers, n.services = append(n.closers, n.store), append(n.services, n.watchStore)
	genesisHash := n.genesis.ComputeHash()
	n.chain, err = consensus.OpenChain(consensus.ChainOptions{
		Directory:         filepath.Join(n.config.DataDirectory, consensusDirectory),
		LedgerID:          n.config.LedgerID,
		GenesisTime:       n.genesis.Schedule.GenesisTime,
		GenesisHash:       genesisHash[:],
		GenesisValidators: n.genesis.Host.Validators,
		OnFailure:         n.stop,
		Logger:            n.logger,
		Registerer:        n.registry,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.chain)
	if n.witness, err = signer.OpenWitness(filepath.Join(n.config.DataDirectory, witnessFile), n.stop); err != nil {
		return err
	}
	// This also syncs the data directory, in which a killed process can leave entries that are not durable.
	if n.signer, err = signer.Open(filepath.Join(n.config.DataDirectory, signingStateFile), n.getStandardKey(), n.stop); err != nil {
		return err
	}
	n.closers, n.gate = append(n.closers, n.signer), signer.NewGate(n.signer, int64(n.options.ResumeSigningHeight))
	return nil
}

func (n *node) watchStore(ctx context.Context) error {
	select {
	case <-n.store.Failed():
		return n.store.Err()
	case <-ctx.Done():
		return nil
	}
}

func (n *node) openMesh() error {
	listener, err := n.openListener("peer_address", n.config.PeerAddress)
	if err != nil {
		return err
	}
	traffic := telemetry.NewTraffic(n.registry, "peer")
	meshConfig := peer.Config{
		LedgerID: n.config.LedgerID, PrivateKey: n.getStandardKey(), Listener: traffic.WrapListener(listener), Logger: n.logger, Registerer: n.registry,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return traffic.WrapConnection(connection), nil
		},
	}
	for _, configured := range n.config.Peers {
		meshConfig.Peers = append(meshConfig.Peers, peer.Endpoint{ID: peer.ID(configured.PublicKey), Address: configured.PeerAddress})
	}
	if n.mesh, err = peer.New(meshConfig); err != nil {
		return err
	}
	server := &peersync.Server{Chain: n.chain, Store: n.store, Clock: n.clock, Witness: n.witness, IsProgressing: n.isProgressing}
	server.RegisterHandlers(n.mesh)
	n.monitor, n.services = peersync.NewMonitor(n.mesh, n.clock), append(n.services, n.mesh.Run)
	return nil
}

func (n *node) openLedger() error {
	n.tip = chain.NewTip()
	parameters := ledger.NewParameters(n.genesis)
	bodyCache := bodies.New(bodies.Options{Parameters: parameters, Store: n.store, Mesh: n.mesh, Registerer: n.registry})
	n.mempool = mempool.New(mempool.Options{
		Schedule: n.genesis.Schedule, Tip: n.tip, Mesh: n.mesh, Bodies: bodyCache,
		MaxRate: n.config.MaxTransactionsPerSecond, Now: n.clock.Now, Logger: n.logger, Registerer: n.registry,
	})
	n.relays = relaypool.New(relaypool.Options{Tip: n.tip, Mesh: n.mesh, Bodies: bodyCache, Logger: n.logger, Registerer: n.registry})
	options := replica.Options{
		Genesis: n.genesis, Parameters: parameters, Store: n.store, Tip: n.tip, Bodies: bodyCache, Mempool: n.mempool, RelayPool: n.relays,
		Mesh: n.mesh, IsExpectedProposer: n.chain.IsExpectedProposer, Now: n.clock.Now,
		Retention: n.config.HistoryRetention.Duration, InlineBodies: n.config.BlockBodies == config.BodiesInline,
		Logger: n.logger, Registerer: n.registry,
	}
	if n.options.Hooks != nil {
		options.AlterProposal = n.options.Hooks.AlterProposal
	}
	n.replica = replica.New(options)
	n.services = append(n.services, n.mempool.Run, n.relays.Run, n.replica.WriteCheckpoints, n.replica.ExecutePreviews)
	return nil
}

func (n *node) openAPI() error {
	_, relayHandler := relayrpc.NewHandler(relayrpc.Options{Tip: n.tip, Pool: n.relays, Registerer: n.registry})
	server, err := rpc.NewServer(rpc.Options{
		LedgerID: n.config.LedgerID, PrivateKey: n.key, Tip: n.tip, Store: n.store, Mempool: n.mempool, RelayHandler: relayHandler,
		TLSCertificateFile: n.config.TLSCertificateFile, TLSKeyFile: n.config.TLSKeyFile, Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	if n.options.Hooks != nil {
		server.Handler = n.options.Hooks.WrapAPIHandler(server.Handler)
	}
	listener, err := n.openListener("api_address", n.config.APIAddress)
	if err == nil {
		n.services = append(n.services, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	}
	return err
}

func (n *node) openListener(key, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s %q: %w", key, address, err)
	}
	n.closers = append(n.closers, listener)
	return listener, nil
}
