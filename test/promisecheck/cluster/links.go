package cluster

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"regexp"
	"sync/atomic"
	"time"
)

const healPollInterval = 20 * time.Millisecond

// link is a TCP proxy from one validator to one listener of another.
type link struct {
	targetAddress string
	isBlocked     *atomic.Bool
}

// SetLinkBlocked stalls or resumes all traffic between two validators of a ledger. No byte is lost.
func (e *Endpoint) SetLinkBlocked(peer *Endpoint, isBlocked bool) {
	e.blockedPeers[peer.Index].Store(isBlocked)
	peer.blockedPeers[e.Index].Store(isBlocked)
}

// routeThroughLinks replaces the addresses of peers in a configuration with those of proxies, which run until ctx ends.
func (e *Endpoint) routeThroughLinks(ctx context.Context, configuration []byte, peers []*Endpoint) ([]byte, error) {
	for _, peer := range peers {
		if peer == e {
			continue
		}
		for _, address := range peer.peerAddresses {
			quoted := regexp.MustCompile(`['"]` + regexp.QuoteMeta(address) + `['"]`).Find(configuration)
			if quoted == nil {
				return nil, fmt.Errorf("the configuration of %s lacks the address %s of %s", e.name, address, peer.name)
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { listener.Close() })
			go link{targetAddress: address, isBlocked: &e.blockedPeers[peer.Index]}.acceptConnections(ctx, listener)
			configuration = bytes.ReplaceAll(configuration, quoted, fmt.Appendf(nil, "%q", listener.Addr()))
		}
	}
	return configuration, nil
}

func (l link) acceptConnections(ctx context.Context, listener net.Listener) {
	for ctx.Err() == nil {
		if inbound, err := listener.Accept(); err == nil {
			go l.serveConnection(ctx, inbound)
		}
	}
}

func (l link) serveConnection(ctx context.Context, inbound net.Conn) {
	defer inbound.Close()
	l.waitUntilHealed(ctx)
	if outbound, err := net.Dial("tcp", l.targetAddress); err == nil {
		go l.forwardBytes(ctx, inbound, outbound)
		l.forwardBytes(ctx, outbound, inbound)
	}
}

func (l link) forwardBytes(ctx context.Context, source, destination net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readErr := source.Read(buffer)
		l.waitUntilHealed(ctx)
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (l link) waitUntilHealed(ctx context.Context) {
	for l.isBlocked.Load() && ctx.Err() == nil {
		time.Sleep(healPollInterval)
	}
}
