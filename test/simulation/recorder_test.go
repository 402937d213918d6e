package simulation_test

import (
	"fmt"
	"log/slog"
	"os"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// event is one line of a timeline.
type event struct {
	offset      time.Duration
	description string
}

type transfer struct {
	session       *session
	receiver      protocol.Address
	signed        protocol.SignedTransaction
	signingOffset time.Duration
	admissions    []admission
	// status is what the operator has verified at the end.
	status *client.Status
}

// admission is a validator's answer that a transfer is in its pool, or already executed.
type admission struct {
	offset        time.Duration
	validatorName string
	callerName    string
}

type blockKey struct {
	ledgerID string
	height   uint64
}

// block has the times of a height's first proposal and first decision.
type block struct {
	proposalOffset time.Duration
	decisionOffset time.Duration
	hash           protocol.Hash
}

// recorder collects what all processes observe.
type recorder struct {
	genesisTime time.Time
	logger      *slog.Logger
	// snapshotCount is the number of snapshots that validators have restored.
	snapshotCount atomic.Int32

	mutex      sync.Mutex
	events     []event
	sessions   []*session
	transfers  map[string]*transfer
	blocks     map[blockKey]block
	violations []violation
	// signedPayments has the transactions of all payers.
	signedPayments map[protocol.Hash]*protocol.Transaction
	claims         map[claim]bool
}

func newRecorder() *recorder {
	r := &recorder{
		genesisTime: time.Now(), transfers: make(map[string]*transfer), blocks: make(map[blockKey]block),
		signedPayments: make(map[protocol.Hash]*protocol.Transaction), claims: make(map[claim]bool),
	}
	r.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(slog.TimeKey, fmt.Sprintf("%.3f", r.getOffset().Seconds()))
			}
			if attribute.Key == slog.MessageKey && attribute.Value.String() == "restored snapshot" {
				r.snapshotCount.Add(1)
			}
			return attribute
		},
	}))
	return r
}

func (r *recorder) getOffset() time.Duration { return time.Since(r.genesisTime) }

// appendEvent requires r.mutex.
func (r *recorder) appendEvent(events *[]event, format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	r.logger.Info(description)
	*events = append(*events, event{r.getOffset(), description})
}

// recordEvent adds an event to every timeline.
func (r *recorder) recordEvent(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appendEvent(&r.events, format, arguments...)
}

func (s *session) recordEvent(format string, arguments ...any) {
	r := s.cluster.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.appendEvent(&s.events, "%s %s", s.name, fmt.Sprintf(format, arguments...))
}

func (s *session) recordRequest(method string) {
	r := s.cluster.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.requestCount++
	r.appendEvent(&s.events, "%s calls %s", s.name, method)
}

func (s *session) recordDial(serverName string) {
	r := s.cluster.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.dialCount++
	r.appendEvent(&s.events, "%s dials %s", s.name, serverName)
}

func (r *recorder) addSession(added *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions = append(r.sessions, added)
}

func (r *recorder) addTransfer(added *transfer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added.signingOffset = r.getOffset()
	r.transfers[added.signed.ID().String()] = added
	added.session.transfers = append(added.session.transfers, added)
	if !added.session.kind.hasManyTransfers() {
		r.appendEvent(&added.session.events, "%s signs %.8s", added.session.name, added.signed.ID())
	}
}

func (r *recorder) recordSubmission(validatorName, callerName string, results []*proofrelayv1.SubmitResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, result := range results {
		submitted := r.transfers[result.GetId()]
		if submitted == nil {
			continue
		}
		verdict := "accepted"
		if rejection := result.GetRejection(); rejection != nil {
			verdict = rejection.GetCode() + ": " + rejection.GetReason()
		} else {
			submitted.admissions = append(submitted.admissions, admission{r.getOffset(), validatorName, callerName})
		}
		if index == 0 || !submitted.session.kind.hasManyTransfers() {
			r.appendEvent(&submitted.session.events, "%s receives %.8s from %s (%d of %d): %s",
				validatorName, result.GetId(), callerName, index+1, len(results), verdict)
		}
	}
}

func (r *recorder) recordProposal(proposer *server, height uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := blockKey{proposer.LedgerID, height}
	if _, isProposed := r.blocks[key]; !isProposed {
		r.blocks[key] = block{proposalOffset: r.getOffset()}
	}
	r.appendEvent(&r.events, "%s proposes height %d", proposer.Name, height)
}

func (r *recorder) recordDecision(decider *server, height uint64, hash protocol.Hash) {
	r.mutex.Lock()
	key := blockKey{decider.LedgerID, height}
	decided := r.blocks[key]
	if decided.hash.IsZero() {
		decided.decisionOffset = r.getOffset()
		decided.hash = hash
		r.blocks[key] = decided
		r.appendEvent(&r.events, "%s decides height %d", decider.LedgerID, height)
	}
	r.mutex.Unlock()
	if decided.hash != hash {
		r.reportViolation(ruleAgreement, "%s decided %s at height %d, expected %s", decider.Name, hash, height, decided.hash)
	}
}

// getBlock returns the zero block for a height that was not proposed.
func (r *recorder) getBlock(ledgerID string, height uint64) block {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.blocks[blockKey{ledgerID, height}]
}

// findFirstHeight returns the first height that was proposed at or after offset, or else the next to be proposed.
func (r *recorder) findFirstHeight(ledgerID string, offset time.Duration) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return 1 + uint64(sort.Search(len(r.blocks), func(index int) bool {
		proposalOffset := r.blocks[blockKey{ledgerID, uint64(index) + 1}].proposalOffset
		return proposalOffset == 0 || proposalOffset >= offset
	}))
}
