package consensus

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
)

// listeningTransport is a p2p.Transport that its owner opens and closes.
type listeningTransport interface {
	p2p.Transport
	Listen(p2p.NetAddress) error
	Close() error
}

// multiplexTransport is the methods of p2p.MultiplexTransport. C is the unexported type of their configuration.
type multiplexTransport[C any] interface {
	NetAddress() p2p.NetAddress
	Accept(C) (p2p.Peer, error)
	Dial(p2p.NetAddress, C) (p2p.Peer, error)
	Cleanup(p2p.Peer)
	Listen(p2p.NetAddress) error
	Close() error
}

// reopeningTransport listens again after a failed accept, as when the process is briefly out of descriptors. CometBFT's
// transport accepts nothing after such a failure, and its switch panics. Established connections are not affected.
type reopeningTransport[C any] struct {
	outbound       multiplexTransport[C]
	buildTransport func() multiplexTransport[C]
	logger         *slog.Logger

	mutex sync.Mutex
	// Each Listen replaces inbound.
	inbound               multiplexTransport[C]
	isListening, isClosed bool
}

func newReopeningTransport[T multiplexTransport[C], C any](buildTransport func() T, logger *slog.Logger) *reopeningTransport[C] {
	return &reopeningTransport[C]{
		outbound: buildTransport(), inbound: buildTransport(), buildTransport: func() multiplexTransport[C] { return buildTransport() }, logger: logger,
	}
}

func (t *reopeningTransport[C]) NetAddress() p2p.NetAddress { return t.getInbound().NetAddress() }

func (t *reopeningTransport[C]) Dial(address p2p.NetAddress, config C) (p2p.Peer, error) {
	return t.outbound.Dial(address, config)
}

// Listen closes the previous listener, if there is one. It fails with p2p.ErrTransportClosed after Close.
func (t *reopeningTransport[C]) Listen(address p2p.NetAddress) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return p2p.ErrTransportClosed{}
	}
	_ = t.closeInbound() // It has already failed.
	inbound := t.buildTransport()
	if err := inbound.Listen(address); err != nil {
		return err
	}
	t.inbound, t.isListening = inbound, true
	return nil
}

// Accept fails only with the errors after which the switch continues or stops.
func (t *reopeningTransport[C]) Accept(config C) (p2p.Peer, error) {
	for {
		inbound := t.getInbound()
		peer, err := inbound.Accept(config)
		if err == nil || errors.As(err, new(p2p.ErrRejected)) || errors.Is(err, p2p.ErrFilterTimeout{}) || errors.Is(err, p2p.ErrTransportClosed{}) {
			return peer, err
		}
		for err != nil {
			t.logger.Error("the consensus listener failed, and is opened again", "error", err.Error())
			time.Sleep(redialInterval)
			if err = t.Listen(inbound.NetAddress()); errors.Is(err, p2p.ErrTransportClosed{}) {
				return nil, err
			}
		}
	}
}

// Cleanup closes the connection of peer, and removes it from the transport that has opened it.
func (t *reopeningTransport[C]) Cleanup(peer p2p.Peer) {
	if peer.IsOutbound() {
		t.outbound.Cleanup(peer)
	} else {
		t.getInbound().Cleanup(peer)
	}
}

func (t *reopeningTransport[C]) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	return t.closeInbound()
}

func (t *reopeningTransport[C]) getInbound() multiplexTransport[C] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.inbound
}

// closeInbound requires t.mutex.
func (t *reopeningTransport[C]) closeInbound() error {
	if !t.isListening {
		return nil
	}
	t.isListening = false
	return t.inbound.Close()
}
