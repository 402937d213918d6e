// Package withdrawals pays each withdrawal of the custody service at most once, and within the configured limits, from any
// number of replicas.
//
// The ledger executes at most one transaction per payment ID, so signing a stored withdrawal is always safe, from any
// replica and however often. The database has two other jobs. It binds an ID to one content and one of the two ledgers,
// and it counts the accepted amounts for the daily limits. Both jobs survive its loss, because a replica consults both
// ledgers about each ID that the database lacks, and accepts nothing while a forgotten transaction can still execute.
//
// A request passes through these steps, each of which handles many withdrawals at once:
//
//  1. admission.go looks the ID up on the ledgers (lookup.go), applies the limits (policy.go, daily.go) and inserts the row.
//  2. payer.go signs and submits, proves the transaction that used the ID, and then follows a transfer to its outcome.
//     cancellation.go decides when an ID is cancelled.
//  3. tracker.go stores the progress, and appends an event for a final state.
//
// replica.go detects a loss of writes, and decides when admission may resume. takeover.go moves the rows of a dead replica, and
// lease.go keeps the daily limits if several databases accept writes.
package withdrawals

import (
	"cmp"
	"context"
	"crypto"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options configures a Service.
type Options struct {
	Config Config
	// DB has Schemas and events.Schema.
	DB     *database.DB
	Client *client.Client
	Signer crypto.Signer
	// IsNewKey states that Signer has never signed.
	IsNewKey bool
	// ColdAddresses are in text form. Payments to them do not count against a daily limit.
	ColdAddresses []string
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Service is the withdrawal side of one replica.
type Service struct {
	Options
	policy     *policy
	finder     *finder
	tracker    *tracker
	metrics    *metrics
	hotAddress protocol.Address
	isCold     map[account]bool
	// payers has one entry per ledger, also for one that accepts no new withdrawals.
	payers map[string]*payer

	admissions     *batcher[request, *Withdrawal]
	lookups, reads *batcher[string, *Withdrawal]

	// writeMutex orders the replica's writes, and guards the next three fields.
	writeMutex sync.Mutex
	// replicaID is chosen by the first session, and sequence counts its writes.
	replicaID string
	sequence  int64
	// knownPeers has the IDs of the other replicas that this one has seen, until a settled session finds them deleted.
	knownPeers map[string]bool
	// session is the latest one, or nil.
	session atomic.Pointer[session]
	// hasSettled means that a session has settled, and that the replica's row has existed ever since.
	hasSettled atomic.Bool
	// hasUsedNewKey means that a session has relied on IsNewKey, which holds only for the first.
	hasUsedNewKey atomic.Bool
	// lookupFailure points to the result of the latest probe of the ledgers. isDisconnected means that several have failed.
	lookupFailure  atomic.Pointer[error]
	isDisconnected atomic.Bool
}

// New validates options.Config against the network. It makes no request.
func New(options Options) (*Service, error) {
	publicKey, err := protocol.GetSignerKey(options.Signer)
	if err != nil {
		return nil, err
	}
	options.Config.Validity.Duration = cmp.Or(options.Config.Validity.Duration, defaultValidity)
	s := &Service{Options: options, hotAddress: publicKey.Address(), knownPeers: make(map[string]bool), payers: make(map[string]*payer)}
	if s.policy, err = newPolicy(options.Config, options.Client); err != nil {
		return nil, err
	}
	if s.isCold, err = parseAccounts(options.ColdAddresses); err != nil {
		return nil, err
	}
	if s.finder, err = newFinder(options, publicKey); err != nil {
		return nil, err
	}
	s.lookupFailure.Store(&errNotProbed)
	s.tracker = newTracker()
	s.metrics = newMetrics(s)
	s.admissions = newBatcher(ledgerBatchInterval, s.admitRequests)
	s.lookups = newBatcher(ledgerBatchInterval, s.lookUpUnknownIDs)
	s.reads = newBatcher(readBatchInterval, s.readRows)
	for _, ledger := range options.Client.Ledgers() {
		s.payers[ledger.ID()] = newPayer(s, ledger)
	}
	return s, nil
}

// AddLoops passes the background loops to addLoop, which must run each again after an error.
func (s *Service) AddLoops(addLoop func(name string, run func(context.Context) error)) {
	addLoop("withdrawal_session", s.runSession)
	addLoop("withdrawal_admissions", s.admissions.run)
	addLoop("withdrawal_lookups", s.lookups.run)
	addLoop("withdrawal_reads", s.reads.run)
	addLoop("withdrawal_progress", s.storeProgress)
	addLoop("withdrawal_probes", s.probeLedgers)
	for _, ledger := range s.policy.dailyLedgers {
		addLoop("withdrawal_lease_"+ledger.ID(), s.payers[ledger.ID()].maintainLease)
	}
	for id, p := range s.payers {
		addLoop("withdrawal_checks_"+id, p.checkHeld)
		addLoop("withdrawal_submissions_"+id, p.submitTasks)
		addLoop("withdrawal_inclusions_"+id, p.followInclusions)
		addLoop("withdrawal_outcomes_"+id, p.followOutcomes)
		addLoop("hot_balance_"+id, p.reportBalances)
	}
}
