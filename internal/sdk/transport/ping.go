package transport

import (
	"context"
	"sync"
	"time"

	"github.com/gobwas/ws"
)

// minPingInterval lets all waits of a socket share one ping. A gateway closes a socket whose pings exceed its request rate.
const minPingInterval = 2 * time.Second

// maxSilence exceeds the interval at which a gateway pings an idle socket. So the client pings by itself only if the
// path is dead, or the gateway is one that sends no pings and would close the socket after five minutes.
const maxSilence = 75 * time.Second

// pingState is the latest ping of a webSocket.
type pingState struct {
	mutex    sync.Mutex
	sendTime time.Time
	// answered is closed by the next pong, which also clears isPending.
	answered  chan struct{}
	isPending bool
	// timeout closes the connection if no pong arrives. Its watches would otherwise keep it open.
	timeout *time.Timer
}

// Ping returns once the gateway has answered a recent ping, or the connection or ctx has ended. It opens no connection.
func (s *Socket) Ping(ctx context.Context) {
	s.mutex.Lock()
	current := s.session
	isOpen := current != nil && current.connection != nil
	s.mutex.Unlock()
	if !isOpen {
		return
	}
	select {
	case <-current.connection.sendPing():
	case <-current.ctx.Done():
	case <-ctx.Done():
	}
}

// sendPing returns a channel that the pong closes.
func (s *webSocket) sendPing() <-chan struct{} {
	s.ping.mutex.Lock()
	defer s.ping.mutex.Unlock()
	if !s.ping.isPending && time.Since(s.ping.sendTime) >= minPingInterval {
		s.ping.sendTime = time.Now()
		s.ping.answered = make(chan struct{})
		s.ping.isPending = true
		s.ping.timeout = time.AfterFunc(pingTimeout, s.close)
		go func() { _ = s.writeFrame(ws.NewPingFrame(nil)) }() // A failure ends the session.
	}
	return s.ping.answered
}

func (p *pingState) recordPong() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPending {
		p.isPending = false
		p.timeout.Stop()
		close(p.answered)
	}
}
