package service

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/historyapi"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/operator"
	"github.com/proofrelay/proofrelay/internal/gateway/watch"
)

// Gateway implements proofrelay.v1.GatewayService.
type Gateway struct {
	// Operator is nil without an operator key. It must be set before Run and the first request.
	Operator *operator.Operator

	ledgers   mirror.Pair
	server    *apiserver.Server
	capacity  *capacity.Limiter
	pushQueue *watch.Queue
	// releaseQueue runs the watches that a block releases in bulk.
	releaseQueue *watch.Pacer
	// backgroundQueue runs the watches whose new state no client waits for, after a burst of releaseQueue.
	backgroundQueue *watch.Queue
	watches         watchSet
	confirmedTips   atomic.Pointer[confirmedTips]
	// evidenceUpdates announces a ledger's new block, and new confirmations of its tip.
	evidenceUpdates watch.Topics[*mirror.Ledger]
	batchProofs     *batchProofCache
}

// NewGateway returns the service that server serves for ledgers. Its watches need Run.
func NewGateway(ledgers mirror.Pair, server *apiserver.Server, limiter *capacity.Limiter, registerer prometheus.Registerer) *Gateway {
	longerInterval := max(ledgers[0].Source.Schedule().BlockInterval, ledgers[1].Source.Schedule().BlockInterval)
	g := &Gateway{
		ledgers:         ledgers,
		server:          server,
		capacity:        limiter,
		pushQueue:       watch.NewQueue(runtime.GOMAXPROCS(0)),
		releaseQueue:    watch.NewPacer(runtime.GOMAXPROCS(0), longerInterval/4, server.Admission.IsPathCongested),
		backgroundQueue: watch.NewQueue(max(runtime.GOMAXPROCS(0)/4, 1)),
		watches:         watchSet{members: map[*Watch]struct{}{}},
		batchProofs:     newBatchProofCache(),
	}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_gateway_watches",
		Help: "Clients that wait for a transaction.",
	}, func() float64 { return float64(g.watches.countWatches()) })
	return g
}

// YieldToResults waits briefly while a block's results are being pushed. Those wallets have waited longest, and every
// other request of a wallet can afford the delay.
func (g *Gateway) YieldToResults() { g.releaseQueue.WaitForBurst() }

// GetCoverage implements GatewayService.
func (g *Gateway) GetCoverage(
	context.Context, *connect.Request[proofrelayv1.GetCoverageRequest],
) (*connect.Response[proofrelayv1.GetCoverageResponse], error) {
	return connect.NewResponse(&proofrelayv1.GetCoverageResponse{Ledgers: describeCoverage(g.ledgers[:])}), nil
}

func describeCoverage(ledgers []*mirror.Ledger) (coverage []*proofrelayv1.LedgerCoverage) {
	for _, ledger := range ledgers {
		mayCopyGaps := ledger.CheckCopied(eventlog.HeightRange{Last: math.MaxUint64}) != nil
		ranges, _ := historyapi.ConvertRanges(ledger.Index.GetRanges(), 0)
		isCurrent := ledger.Follower.CheckCurrent() == nil
		coverage = append(coverage, &proofrelayv1.LedgerCoverage{
			LedgerId: ledger.ID(), Current: isCurrent, Ranges: ranges, MayCopyGaps: mayCopyGaps,
		})
	}
	return coverage
}

// GetTransferProof implements GatewayService.
func (g *Gateway) GetTransferProof(
	ctx context.Context, request *connect.Request[proofrelayv1.GetTransferProofRequest],
) (*connect.Response[proofrelayv1.GetTransferProofResponse], error) {
	update, coverage, err := g.FindTransaction(ctx, request.Msg)
	response := &proofrelayv1.GetTransferProofResponse{Status: update.WatchTransactionResponse, Coverage: coverage}
	if update.Ledger != nil {
		response.LedgerId = update.Ledger.ID()
	}
	return connect.NewResponse(response), err
}

// FindTransaction returns the most advanced state of a transaction, and the heights that it searched.
func (g *Gateway) FindTransaction(
	ctx context.Context, query *proofrelayv1.GetTransferProofRequest,
) (update Update, coverage []*proofrelayv1.LedgerCoverage, err error) {
	reference, err := parseReference(query)
	if err != nil {
		return update, nil, err
	}
	searched := g.ledgers[:]
	if query.GetLedgerId() != "" || reference.ValidUntilHeight != 0 {
		ledger, err := g.ledgers.GetLedger(query.GetLedgerId())
		if err != nil {
			return update, nil, err
		}
		searched = []*mirror.Ledger{ledger}
	}
	// The coverage comes first, so that it never includes a block that the search did not see.
	coverage = describeCoverage(searched)
	for _, ledger := range searched {
		ledger.RemovePendingIfExecuted(ctx, reference.ID)
		tracker := &tracker{ledger: ledger, reference: reference}
		if err := admission.BeginRead(ctx); err != nil {
			return update, nil, err
		}
		err = tracker.refreshState()
		admission.EndRead(ctx)
		if err == nil {
			err = cmp.Or(tracker.checkStillSaved(), tracker.proveNonInclusion(ctx))
		}
		if tracker.declined != nil {
			tracker.decline = ledger.ProveDecline(ctx, tracker.declined)
		}
		if update = tracker.describeState().EncodeProof(); err != nil || update.GetState() != stateUnknown {
			return update, coverage, err
		}
	}
	if len(searched) > 1 {
		update = Update{WatchTransactionResponse: &proofrelayv1.WatchTransactionResponse{State: stateUnknown}}
	}
	return update, coverage, nil
}
