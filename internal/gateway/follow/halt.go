package follow

import (
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

// refusalLifetime covers a round of the pollers through all endpoints.
const refusalLifetime = 4 * time.Second

// haltDetector tells a halted ledger from a gateway that is cut off.
//
// The remaining validators of a ledger without a quorum stop answering queries after 30 s, so no gateway is current on
// it. They still respond that they are not ready, and such a validator does not vote. If over a third of the validators
// say so, no block can follow. A validator that does not respond counts for nothing, and neither does a gateway.
// Validators count equally here, whatever their power, because the result only selects whom a wallet asks.
type haltDetector struct {
	mutex        sync.Mutex
	refusalTimes map[*remote.Endpoint]bootclock.Time
}

// recordFailure notes err, the result of a poll of endpoint.
func (d *haltDetector) recordFailure(endpoint *remote.Endpoint, err error) {
	if endpoint.IsGateway() || !connect.IsWireError(err) || connect.CodeOf(err) != connect.CodeUnavailable {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.refusalTimes == nil {
		d.refusalTimes = make(map[*remote.Endpoint]bootclock.Time)
	}
	d.refusalTimes[endpoint] = bootclock.Now()
}

func (d *haltDetector) isHalted(endpointCount int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	refusalCount := 0
	for _, refusalTime := range d.refusalTimes {
		if bootclock.Since(refusalTime) < refusalLifetime {
			refusalCount++
		}
	}
	return 3*refusalCount > endpointCount
}

// IsHalted reports whether the validators' responses show that the ledger can have no new block. Unlike a nil result of
// CheckCurrent, it does not vouch for the tip's validator set.
func (f *Follower) IsHalted() bool { return f.halt.isHalted(len(f.Source.Endpoints())) }
