package explorer

import (
	"context"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	statusTimeout       = 3 * time.Second
	backlogPollInterval = 3 * time.Second
)

// backlogClaim is a validator's count of the packets in unsettled batches at height.
type backlogClaim struct {
	height      uint64
	packetCount int64
}

// pollBacklog bounds the tracker's backlog until ctx ends. Events prove every change of the backlog
// but not its initial value, which therefore rests on the agreement of validators. Their count is too
// high while a batch is partly settled, so one claim does not suffice.
func (f *follower) pollBacklog(ctx context.Context) {
	for ctx.Err() == nil {
		claim := queryBacklog(ctx, f.ledger)
		_ = poll.Sleep(ctx, backlogPollInterval) // This also lets the follower reach claim.height.
		f.tracker.BoundBacklog(f.ledgerIndex, claim.height, claim.packetCount)
	}
}

// queryBacklog returns a claim that more than a third of the validators make, or the zero claim.
func queryBacklog(ctx context.Context, ledger *client.Ledger) backlogClaim {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	endpoints := ledger.Endpoints()
	claims := make(chan backlogClaim, len(endpoints))
	for _, endpoint := range endpoints {
		go func() { claims <- requestClaim(ctx, endpoint) }()
	}
	counts := make(map[backlogClaim]int)
	for range endpoints {
		claim := <-claims
		if counts[claim]++; claim.height != 0 && 3*counts[claim] > len(endpoints) {
			return claim
		}
	}
	return backlogClaim{}
}

func requestClaim(ctx context.Context, endpoint *client.Endpoint) backlogClaim {
	status, err := endpoint.Service.GetStatus(ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
	if err != nil {
		return backlogClaim{}
	}
	return backlogClaim{height: status.Msg.GetHeight(), packetCount: int64(status.Msg.GetLivePackets())}
}
