package walletsocket

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// pingInterval is below the minute after which common proxies and load balancers close a silent connection. The
	// gateway sends the pings, because a browser can only answer them.
	pingInterval = 50 * time.Second
	// idleTimeout closes a socket that has sent no complete message or control frame, not even a pong.
	idleTimeout = 5 * time.Minute
	// sweepInterval is the resolution of both.
	sweepInterval = 2 * time.Second
)

// connectionSet holds the open sockets. One sweep for all of them replaces a timer for each, which would wake a thread.
type connectionSet struct {
	mutex sync.Mutex
	// open is nil once the handler's lifetime has ended.
	open map[*connection]struct{}
}

func (s *connectionSet) addConnection(added *connection) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.open != nil {
		s.open[added] = struct{}{}
	}
	return s.open != nil
}

func (s *connectionSet) removeConnection(removed *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.open, removed)
}

// runSweeps keeps the sockets alive until ctx ends, and then closes them.
func (s *connectionSet) runSweeps(ctx context.Context) {
	var swept []*connection
	for poll.Sleep(ctx, sweepInterval) == nil {
		s.mutex.Lock()
		swept = slices.AppendSeq(swept[:0], maps.Keys(s.open))
		s.mutex.Unlock()
		for _, c := range swept {
			switch silence := time.Duration(c.silentSweepCount.Add(1)) * sweepInterval; {
			case silence > idleTimeout:
				c.outbox.closeConnection()
			case silence%pingInterval == 0:
				c.outbox.sendFrame(ws.OpPing)
			}
		}
		clear(swept)
	}
	s.mutex.Lock()
	remaining := s.open
	s.open = nil
	s.mutex.Unlock()
	for c := range remaining {
		c.outbox.closeConnection()
	}
}
