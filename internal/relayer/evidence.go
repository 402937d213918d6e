package relayer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxScannedBlocks is how many of the host's newest blocks one check reads at most.
	maxScannedBlocks = 32
	// maxWatchedHeaders equals the number of heights that a light client retains.
	maxWatchedHeaders = protocol.MaxRetainedRoots

	forkMessage = "fork detected; freeze the light client by governance unless evidence does"
)

// watchedHeader is a counterparty header that a validator found in a block of the host.
type watchedHeader struct {
	*lightclient.Header
	isCompared bool
	// isReported means that a conflict was logged and submitted. That happens once even for an
	// obsolete header, because a forged set change makes its own evidence obsolete.
	isReported bool
}

// forkDetector finds a header that the host's light client has accepted although it is not in the counterparty's chain,
// and submits the conflict as evidence, which freezes that light client. It looks in three places:
//
//   - Each check reads the host's new blocks, and compares their headers with those that the counterparty's validators
//     serve (this file).
//   - Each check also compares the host's state, which has the light client's roots and the receipts, with the
//     counterparty. That finds a fork that happened while no relayer watched (fork_search.go, fork_proofs.go).
//   - A slow scan reads all retained blocks, because newer roots may have displaced a forged one (history_scan.go).
//
// One endpoint's listing can only prompt a full check, and never raises an alarm by itself. Signatures are verified
// only when two block hashes differ.
type forkDetector struct {
	host   *observer.Observer
	sender *chunkSender

	latency       endpoints.Latency
	scannedHeight uint64
	headers       []*watchedHeader
	// historyConflicts passes headers from the goroutine of runHistoryScans to that of run.
	historyConflicts chan *watchedHeader

	hostRotation         *upstream.Rotation
	counterpartyRotation *upstream.Rotation
	// rootComparisons counts the endpoints that have served each root of the light client.
	rootComparisons map[protocol.VerifiedRoot]int
	nextSearchTime  time.Time
	// needsExhaustiveCheck is set until the check that decides Options.Once is complete.
	needsExhaustiveCheck bool
	// conflict is the result of the latest findStateConflict, and nil before the first has finished.
	conflict atomic.Pointer[error]
	// hasCheckedRoots means that conflict is from that check, or from a later one.
	hasCheckedRoots atomic.Bool
}

func newForkDetector(host *observer.Observer, sender *chunkSender) *forkDetector {
	return &forkDetector{
		host:                 host,
		sender:               sender,
		historyConflicts:     make(chan *watchedHeader),
		hostRotation:         host.Pool.NewRotation(),
		counterpartyRotation: host.Counterparty().Pool.NewRotation(),
		rootComparisons:      make(map[protocol.VerifiedRoot]int),
	}
}

// getConflict returns the ErrForked of the latest check, or nil. Any goroutine may call it.
func (f *forkDetector) getConflict() error {
	if conflict := f.conflict.Load(); conflict != nil {
		return *conflict
	}
	return nil
}

// run checks at the start, and then about once per block of the slower ledger, at a random phase so
// that many relayers do not all ask at once.
func (f *forkDetector) run(ctx context.Context) {
	ledger := f.host.Pool.Ledger
	interval := max(ledger.Schedule().BlockInterval, ledger.Counterparty().Schedule().BlockInterval)
	interval = min(interval, ledger.Schedule().BlockInterval*maxScannedBlocks/2)
	for delay := time.Duration(0); poll.Sleep(ctx, delay) == nil; {
		view, ok := f.host.GetView()
		if !ok {
			delay = completionPollInterval
			continue
		}
		delay = interval/2 + rand.N(interval)
		if !view.Host.LightClient.GetFrozen() {
			f.scanBlocks(ctx, view.Host.Height)
			select {
			case header := <-f.historyConflicts:
				f.headers = append(f.headers, header)
			default:
			}
			f.compareHeaders(ctx, view)
			f.checkState(ctx, view)
			f.hasCheckedRoots.Store(!f.needsExhaustiveCheck)
		}
	}
}

// checkState reports a conflict in the host's state, and submits its header as evidence if a block has it.
func (f *forkDetector) checkState(ctx context.Context, view observer.View) {
	conflict := f.findStateConflict(ctx, view)
	defer f.conflict.Store(&conflict)
	if conflict == nil {
		return
	}
	f.sender.logger.Error(forkMessage, "error", conflict)
	hasEvidence := slices.ContainsFunc(f.headers, func(header *watchedHeader) bool {
		return header.isReported && !isObsolete(header.Header, view.Host.LightClient)
	})
	if hasEvidence || time.Now().Before(f.nextSearchTime) {
		return
	}
	if header := f.searchHistory(ctx, view); header != nil {
		f.headers = append(f.headers, header)
		f.compareHeaders(ctx, view)
	}
	f.nextSearchTime = time.Now().Add(searchInterval)
}

// scanBlocks collects the headers in the host's new blocks up to hostHeight.
func (f *forkDetector) scanBlocks(ctx context.Context, hostHeight uint64) {
	// hostHeight is unproven, so an earlier, false one may have moved scannedHeight past it.
	height := hostHeight - min(hostHeight, maxScannedBlocks)
	if f.scannedHeight <= hostHeight {
		height = max(height, f.scannedHeight)
	}
	for ; height < hostHeight; height++ {
		blockHeight := height + 1
		headers, err := f.readBlockHeaders(ctx, blockHeight)
		if err != nil {
			continue // The block may be older than the retained history.
		}
		f.headers = append(f.headers, headers...)
		f.headers = f.headers[max(len(f.headers)-maxWatchedHeaders, 0):]
		f.scannedHeight = blockHeight
	}
}

func (f *forkDetector) readBlockHeaders(ctx context.Context, blockHeight uint64) ([]*watchedHeader, error) {
	headers, _, err := upstream.Call(ctx, f.host.Pool, upstream.Request[[]*watchedHeader]{
		Timing: endpoints.Timing{Latency: &f.latency, Size: transport.MaxChunkSize},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) ([]*watchedHeader, error) {
			return listBlockHeaders(ctx, endpoint, blockHeight)
		},
	})
	return headers, err
}

func listBlockHeaders(ctx context.Context, endpoint *upstream.Endpoint, height uint64) (headers []*watchedHeader, err error) {
	// A whole block can exceed the response size limit, and would then hide its headers.
	response, err := endpoint.Service.GetBlock(ctx, connect.NewRequest(&proofrelayv1.GetBlockRequest{Height: height, HeadersOnly: true}))
	if err != nil {
		return nil, err
	}
	for _, item := range protocol.FilterHeaderItems(response.Msg.GetItems()) {
		message, err := protocol.DecodeRelayMessage(item)
		if err != nil {
			return nil, err
		}
		header, err := lightclient.DecodeHeader(message.Header)
		if err != nil {
			return nil, err
		}
		headers = append(headers, &watchedHeader{Header: header})
	}
	return headers, nil
}

// compareHeaders checks each new header once the counterparty has reached its height. It also
// checks one random older header, because the validator that confirmed it may be part of the fork.
func (f *forkDetector) compareHeaders(ctx context.Context, view observer.View) {
	if len(f.headers) == 0 {
		return
	}
	f.headers[rand.IntN(len(f.headers))].isCompared = false
	for _, header := range f.headers {
		if header.isCompared || header.Height() > view.Counterparty.Height || (header.isReported && isObsolete(header.Header, view.Host.LightClient)) {
			continue
		}
		conflicting, err := f.findConflict(ctx, header.Header)
		header.isCompared = err == nil && conflicting == nil
		if header.isCompared {
			f.rootComparisons[protocol.VerifiedRoot{Height: header.Height(), ProtocolRoot: header.Trailer.ProtocolRoot}] = rootComparisonCount
		}
		if conflicting != nil {
			header.isReported = true
			f.submitEvidence(ctx, header.Header, conflicting)
		}
	}
}

// isObsolete reports whether lightClient refuses evidence against header, because a recovery has
// passed its height or its signers are no longer trusted. lightClient is one validator's claim, so
// the result holds for one check only.
func isObsolete(header *lightclient.Header, lightClient *proofrelayv1.LightClientState) bool {
	return header.Height() <= lightClient.GetRecoveryHeight() || header.ValidatorsHash().String() != lightClient.GetValidatorsHash()
}

// findConflict returns a random validator's header at the height of accepted if the two differ and
// both are valid, and otherwise nil.
func (f *forkDetector) findConflict(ctx context.Context, accepted *lightclient.Header) (*lightclient.Header, error) {
	counterparty := f.host.Counterparty().Pool
	conflicting, _, err := upstream.Call(ctx, counterparty, upstream.Request[*lightclient.Header]{
		Timing: endpoints.Timing{Latency: &f.latency},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (*lightclient.Header, error) {
			served, err := transport.DownloadHeader(ctx, endpoint, accepted.Height())
			if err != nil || served.Hash() == accepted.Hash() {
				return nil, err
			}
			if _, err := counterparty.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, served.Encode()); err != nil {
				return nil, err
			}
			if lightclient.VerifyEvidence(counterparty.Ledger.Identity(), counterparty.Ledger.GetValidators(served), accepted, served) != nil {
				return nil, nil // The host's endpoint invented the accepted header.
			}
			return served, nil
		},
	})
	return conflicting, err
}

// submitEvidence makes one attempt. The header stays uncompared, so each check repeats it until the
// light client is frozen or the header is obsolete.
func (f *forkDetector) submitEvidence(ctx context.Context, accepted, conflicting *lightclient.Header) {
	f.sender.logger.Error("counterparty finalized two blocks at one height; submitting evidence",
		"height", accepted.Height(), "accepted_hash", accepted.Hash(), "conflicting_hash", conflicting.Hash())
	evidence := protocol.RelayMessage{Kind: protocol.RelayEvidence, Height: accepted.Height(), Header: accepted.Encode(), ConflictingHeader: conflicting.Encode()}
	payload := transport.Payload{Messages: []transport.Message{{RelayMessage: evidence}}}
	if _, err := f.sender.uploadPayload(ctx, nil, []plan.Task{{Key: evidence.Key()}}, payload); err != nil {
		f.sender.logger.Warn("evidence upload failed", "error", err)
	}
}
