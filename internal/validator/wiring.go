package validator

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/internal/validator/relayrpc"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/internal/validator/rpc"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *node) openMesh() error {
	listener, err := n.openListener("peer_address", n.config.PeerAddress)
	if err != nil {
		return err
	}
	traffic := telemetry.NewTraffic(n.registry, "peer")
	meshConfig := peer.Config{
		LedgerID:   n.config.LedgerID,
		NetworkID:  n.genesis.NetworkID,
		PrivateKey: n.getStandardKey(),
		Listener:   traffic.WrapListener(listener),
		Logger:     n.logger,
		Registerer: n.registry,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return traffic.WrapConnection(connection), nil
		},
	}
	for _, configured := range n.config.Peers {
		meshConfig.Peers = append(meshConfig.Peers, peer.Endpoint{
			ID: peer.ID(configured.PublicKey), Address: configured.PeerAddress,
		})
	}
	if n.mesh, err = peer.New(meshConfig); err != nil {
		return err
	}
	server := &peersync.Server{
		Chain: n.chain, Store: n.store, Clock: n.clock, PeerStates: n.peerStates, IsProgressing: n.isProgressing,
		IsHeightKnown: n.isHeightKnown,
	}
	server.RegisterHandlers(n.mesh)
	n.monitor = peersync.NewMonitor(n.mesh, n.clock)
	n.services = append(n.services, n.mesh.Run)
	return nil
}

func (n *node) openLedger() error {
	n.tip = chain.NewTip()
	parameters := ledger.NewParameters(n.genesis)
	verifier := batchverify.New()
	n.bodies = bodies.New(bodies.Options{
		Verifier: verifier, Parameters: parameters, Store: n.store, Mesh: n.mesh, Registerer: n.registry,
	})
	n.diskGuard = n.newDiskGuard()
	n.mempool = mempool.New(mempool.Options{
		Schedule: n.genesis.Schedule, Tip: n.tip, Mesh: n.mesh, Bodies: n.bodies, Verifier: verifier,
		CounterpartySchedule: protocol.Schedule{
			GenesisTime: n.genesis.Schedule.GenesisTime, BlockInterval: n.genesis.Counterparty.BlockInterval.Duration,
		},
		WriteDiskProbe: n.store.WriteProbe, SendPadding: n.mesh.SendPadding, DiskGuard: n.diskGuard,
		MaxRate: n.config.MaxTransactionsPerSecond, Now: n.clock.Now, Logger: n.logger, Registerer: n.registry,
	})
	n.relays = relaypool.New(relaypool.Options{
		Tip: n.tip, Mesh: n.mesh, Schedule: n.genesis.Schedule, Now: n.clock.Now, Bodies: n.bodies,
		Logger: n.logger, Registerer: n.registry,
	})
	n.replica = replica.New(replica.Options{
		Genesis: n.genesis, Parameters: parameters, Store: n.store, Tip: n.tip, Bodies: n.bodies, Mempool: n.mempool,
		RelayPool: n.relays, HasDiskShortage: n.diskGuard.RefusesBundles,
		Mesh: n.mesh, IsExpectedProposer: n.chain.IsExpectedProposer, Now: n.clock.Now,
		Retention: n.config.GetRetention(), Logger: n.logger, Registerer: n.registry,
	})
	n.services = append(n.services, n.diskGuard.Run, n.mempool.Run, n.relays.Run, n.replica.Run)
	return nil
}

func (n *node) openAPI() error {
	newRelayHandler := func(service proofrelayv1connect.LedgerServiceHandler) http.Handler {
		_, handler := relayrpc.NewHandler(relayrpc.Options{Tip: n.tip, Pool: n.relays, LedgerService: service, Registerer: n.registry})
		return handler
	}
	server, err := rpc.NewServer(rpc.Options{
		LedgerID: n.config.LedgerID, NetworkID: n.genesis.NetworkID, PrivateKey: n.key,
		Tip: n.tip, Store: n.store, Mempool: n.mempool, NewRelayHandler: newRelayHandler,
		TLSCertificateFile: n.config.TLSCertificateFile, TLSKeyFile: n.config.TLSKeyFile, Logger: n.logger,
		Registerer: n.registry, GenesisValidators: n.genesis.Host.Validators,
	})
	if err != nil {
		return err
	}
	server.Handler = n.options.Decorator.DecorateAPIHandler(server.Handler)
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
