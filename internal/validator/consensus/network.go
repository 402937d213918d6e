package consensus

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/pex"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	kitmetrics "github.com/go-kit/kit/metrics"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/fileio/openfiles"
)

const (
	redialInterval        = 200 * time.Millisecond
	maxInboundConnections = 512
	// A connection that a partition has left open is closed within pingInterval + pongTimeout. A
	// pong waits behind consensus messages, so pongTimeout exceeds the time to execute a block.
	pingInterval = 10 * time.Second
	pongTimeout  = 9 * time.Second
)

// Endpoint is a peer's key and the host:port of its consensus listener.
type Endpoint struct {
	PublicKey ed25519.PublicKey
	Address   string
}

// NetworkOptions configures the connections that carry proposals and votes.
type NetworkOptions struct {
	PrivateKey    ed25519.PrivateKey
	ListenAddress string
	// Peers are dialed and accepted. Members of the validator set are accepted too.
	Peers []Endpoint
	// SentBytes and ReceivedBytes count message payloads.
	SentBytes, ReceivedBytes prometheus.Counter
}

// network is CometBFT's peer switch with its own redialing: CometBFT's waits 5 to 8 s between
// attempts, and dials the address that a peer reports instead of the configured one.
type network struct {
	options    NetworkOptions
	chain      *Chain
	transport  listeningTransport
	peers      *p2p.Switch
	lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

func newNetwork(options NetworkOptions, chain *Chain, reactor p2p.Reactor) *network {
	config := cmtconfig.DefaultP2PConfig()
	config.AllowDuplicateIP = true
	config.MaxNumInboundPeers = maxInboundConnections
	// Zero disables the rate limiter. It reads the wall clock, and after a step back blocks until that has caught up.
	config.SendRate = 0
	config.RecvRate = 0
	config.MaxPacketMsgPayloadSize = int(types.BlockPartSizeBytes) + 4096
	config.FlushThrottleTimeout = 2 * time.Millisecond
	connectionConfig := p2p.MConnConfig(config)
	connectionConfig.PingInterval = pingInterval
	connectionConfig.PongTimeout = pongTimeout

	key := p2p.NodeKey{PrivKey: cmted25519.PrivKey(options.PrivateKey)}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   key.ID(),
		ListenAddr:      "0.0.0.0:0", // required by the handshake, but never dialed
		Network:         chain.options.ChainID,
		Version:         version.TMCoreSemVer,
		Channels: []byte{cmtconsensus.StateChannel, cmtconsensus.DataChannel, cmtconsensus.VoteChannel,
			cmtconsensus.VoteSetBitsChannel},
		Moniker: "proofrelay",
	}
	connectionLimit := openfiles.FitConnectionCount(maxInboundConnections)
	transport := newReopeningTransport(func() *p2p.MultiplexTransport {
		built := p2p.NewMultiplexTransport(info, key, connectionConfig)
		p2p.MultiplexTransportMaxIncomingConnections(connectionLimit)(built)
		return built
	}, chain.options.Logger)
	n := &network{options: options, chain: chain, transport: transport, lookupHost: net.DefaultResolver.LookupNetIP}
	metrics := p2p.NopMetrics()
	metrics.PeerSendBytesTotal = byteCounter{options.SentBytes}
	metrics.PeerReceiveBytesTotal = byteCounter{options.ReceivedBytes}
	n.peers = p2p.NewSwitch(config, n.transport, p2p.WithMetrics(metrics), p2p.SwitchPeerFilters(n.authorizePeer))
	n.peers.SetLogger(chain.logger)
	n.peers.SetNodeInfo(info)
	n.peers.SetNodeKey(&key)
	// The switch dereferences the address book when it rejects the local key. It is never saved.
	n.peers.SetAddrBook(pex.NewAddrBook("", false))
	n.peers.AddReactor("CONSENSUS", peerSetGuard{reactor, n})
	return n
}

// start listens and starts the reactor, which replays the log and starts the state machine.
func (n *network) start() error {
	resolved, err := net.ResolveTCPAddr("tcp", n.options.ListenAddress)
	if err == nil {
		if resolved.IP == nil {
			resolved.IP = net.IPv4zero
		}
		err = n.transport.Listen(*p2p.NewNetAddress(n.peers.NodeInfo().ID(), resolved))
	}
	if err != nil {
		return fmt.Errorf("listen on consensus address %q: %w", n.options.ListenAddress, err)
	}
	if err := n.peers.Start(); err != nil {
		return errors.Join(err, n.transport.Close())
	}
	return nil
}

func (n *network) stop() error {
	return errors.Join(n.transport.Close(), n.peers.Stop())
}

// maintainConnections redials every disconnected peer until ctx ends.
func (n *network) maintainConnections(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, endpoint := range n.options.Peers {
		if id := getPeerID(endpoint.PublicKey); id != n.peers.NodeInfo().ID() {
			group.Go(func() { n.maintainConnection(ctx, id, endpoint.Address) })
		}
	}
	<-ctx.Done()
}

func (n *network) maintainConnection(ctx context.Context, id p2p.ID, hostPort string) {
	for {
		if connected := n.peers.Peers().Get(id); connected != nil {
			// peerSetGuard stops a connection that leaves the set in any other way.
			select {
			case <-connected.Quit():
			case <-ctx.Done():
			}
		} else if err := n.dialPeer(ctx, id, hostPort); err != nil {
			n.chain.options.Logger.Debug("dial of consensus peer failed", "address", hostPort, "error", err.Error())
		}
		// Two peers that dial each other at once may each reject the other's connection as a
		// duplicate. The jitter separates their next attempts.
		select {
		case <-time.After(redialInterval + rand.N(redialInterval)):
		case <-ctx.Done():
			return
		}
	}
}

// dialPeer tries every address of the host. CometBFT's own resolution takes only the first, which is
// usually IPv6, whereas a listener on the same name binds the IPv4 address. That one is tried first.
func (n *network) dialPeer(ctx context.Context, id p2p.ID, hostPort string) error {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return err
	}
	hostAddresses, err := n.lookupHost(ctx, "ip", host)
	if err != nil {
		return err
	}
	slices.SortStableFunc(hostAddresses, func(a, b netip.Addr) int { return a.Unmap().BitLen() - b.Unmap().BitLen() })
	var failures []error
	for _, hostAddress := range hostAddresses {
		address, err := p2p.NewNetAddressString(p2p.IDAddressString(id,
			net.JoinHostPort(hostAddress.Unmap().String(), port)))
		if err == nil {
			err = n.peers.DialPeerWithAddress(address)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (n *network) authorizePeer(_ p2p.IPeerSet, peer p2p.Peer) error {
	if slices.ContainsFunc(n.options.Peers, func(endpoint Endpoint) bool {
		return getPeerID(endpoint.PublicKey) == peer.ID()
	}) {
		return nil
	}
	state, err := n.chain.loadState()
	if err != nil || state.IsEmpty() {
		return errors.Join(errors.New("validator set is unavailable"), err)
	}
	for _, member := range slices.Concat(state.Validators.Validators, state.NextValidators.Validators) {
		if p2p.PubKeyToID(member.PubKey) == peer.ID() {
			return nil
		}
	}
	return fmt.Errorf("peer %s is neither configured nor a validator", peer.ID())
}

// findPeerState returns what the reactor knows about a peer, or nil if it is not connected.
func (n *network) findPeerState(publicKey ed25519.PublicKey) *cmtconsensus.PeerState {
	if peer := n.peers.Peers().Get(getPeerID(publicKey)); peer != nil {
		return getPeerState(peer)
	}
	return nil
}

func getPeerState(peer p2p.Peer) *cmtconsensus.PeerState {
	state, _ := peer.Get(types.PeerStateKey).(*cmtconsensus.PeerState)
	return state
}

func getPeerID(publicKey ed25519.PublicKey) p2p.ID {
	return p2p.PubKeyToID(cmted25519.PubKey(publicKey))
}

// byteCounter adds CometBFT's per-peer counters to one Prometheus counter.
type byteCounter struct{ prometheus.Counter }

func (c byteCounter) With(...string) kitmetrics.Counter { return c }
