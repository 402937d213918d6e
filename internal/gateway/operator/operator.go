package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// batchTimeout exceeds a wallet's wait, since a late receipt still confirms the validator sets.
	batchTimeout     = 4 * time.Second
	maxResponseBytes = 1024
	// maxClockError is the most by which a peer's clock can differ without making the evidence of a stall late.
	maxClockError = 200 * time.Millisecond
)

var errUnusableConfirmation = errors.New("the confirmation has an invalid signature, or differs from this gateway's tips or clock")

// peer is one gateway process of another operator.
type peer struct {
	operatorIndex int
	service       proofrelayv1connect.GatewayServiceClient
}

// Gateway is what an Operator needs of its own process.
type Gateway interface {
	// ListClaimedTips returns the tips without proofs.
	ListClaimedTips() []*proofrelayv1.LedgerTip
	// AppendHaltedTips adds the height of each halted ledger that claimed lacks. Such a tip names no validator set, and is
	// signed only for an empty batch, so it can show a stall and nothing else.
	AppendHaltedTips(claimed []*proofrelayv1.LedgerTip) []*proofrelayv1.LedgerTip
	// ComputeRenewalDelay returns the time until the next confirmations of the tips are needed.
	ComputeRenewalDelay() time.Duration
	// AnnounceConfirmations is called after GetTipConfirmations has changed.
	AnnounceConfirmations()
}

// Operator is one process's use of its operator's key. It is safe for concurrent use.
type Operator struct {
	// ResultCounts is for the owner to register.
	ResultCounts *prometheus.CounterVec

	key             protocol.PrivateKey
	networkID       protocol.Hash
	operatorIndexes map[protocol.PublicKey]int
	// signerCount other operators make a quorum with this one.
	signerCount int
	httpClient  *http.Client
	peers       *endpoints.Pool[*peer]
	retryBudget *endpoints.RetryBudget

	tipConfirmations atomic.Pointer[[]*trust.Confirmation]
	queue            queue
	challenges       challengeQueue
}

// New returns the Operator of key, which network must list. It needs Run.
func New(network *netconfig.Network, key protocol.PrivateKey) (*Operator, error) {
	operatorIndexes, err := network.MapOperatorKeys()
	if err != nil {
		return nil, err
	}
	if _, isListed := operatorIndexes[key.PublicKey()]; !isListed {
		return nil, fmt.Errorf("operator-key is %s, which gateway_keys of the network file lists for no URL of gateways", key.PublicKey())
	}
	if !trust.CanRelayQuorum(len(network.Gateways), len(operatorIndexes)) {
		return nil, fmt.Errorf("operator-key needs a quorum of at most %d operators with gateway_keys, but the quorum is %d and %d have a key",
			trust.MaxConfirmations+1, trust.ComputeQuorumSize(len(network.Gateways)), len(operatorIndexes))
	}
	o := &Operator{
		ResultCounts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_gateway_receipts_total",
			Help: "Submissions that asked for a receipt, by result: confirmed, unconfirmed or over_limit.",
		}, []string{"result"}),
		key:             key,
		networkID:       network.NetworkID,
		operatorIndexes: operatorIndexes,
		signerCount:     trust.ComputeQuorumSize(len(network.Gateways)) - 1,
		retryBudget:     endpoints.NewRetryBudget(len(network.Gateways)),
		queue:           newQueue(),
		challenges:      challengeQueue{opened: make(chan struct{}, 1)},
	}
	o.tipConfirmations.Store(new([]*trust.Confirmation))
	if o.httpClient, err = remote.NewHTTPClient(network); err != nil {
		return nil, err
	}
	o.peers = endpoints.NewPool(o.listPeers(network), endpoints.Options[*peer]{
		StableOrder: true,
		GetGroup:    func(member *peer) any { return member.operatorIndex },
	})
	return o, nil
}

func (o *Operator) listPeers(network *netconfig.Network) (peers []*peer) {
	operators := network.ListGatewayOperators()
	for _, index := range slices.Sorted(maps.Values(o.operatorIndexes)) {
		if index == o.operatorIndexes[o.key.PublicKey()] {
			continue
		}
		for _, url := range operators[index] {
			base, _ := baseurl.Parse(url) // Loading network has validated it.
			service := proofrelayv1connect.NewGatewayServiceClient(
				apicodec.LimitErrors(base.Authenticate(o.httpClient)), base.Text, apicodec.WithClientCodec(maxResponseBytes))
			peers = append(peers, &peer{operatorIndex: index, service: service})
		}
	}
	return peers
}

// Run forwards batches and renews the confirmations of the tips until ctx ends.
func (o *Operator) Run(ctx context.Context, gateway Gateway) {
	defer o.httpClient.CloseIdleConnections()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for delay := time.Duration(0); poll.Sleep(ctx, delay) == nil; delay = gateway.ComputeRenewalDelay() {
			if confirmations := o.collectConfirmations(ctx, nil, protocol.ComputeMerkleRoot(nil), gateway); confirmations != nil {
				o.tipConfirmations.Store(&confirmations)
				gateway.AnnounceConfirmations()
			}
		}
	})
	tasks.Go(func() {
		for batch := o.challenges.waitForBatch(ctx); batch != nil; batch = o.challenges.waitForBatch(ctx) {
			tasks.Go(func() { o.forwardChallenges(ctx, batch, gateway) })
		}
	})
	for ctx.Err() == nil {
		for _, batch := range o.queue.waitForBatches(ctx) {
			tasks.Go(func() { o.forwardBatch(ctx, batch, gateway) })
		}
	}
}

// GetTipConfirmations returns the latest confirmations of an empty batch. The caller must not modify them.
func (o *Operator) GetTipConfirmations() []*trust.Confirmation { return *o.tipConfirmations.Load() }

// SignBatch returns this operator's confirmation of submissions, which the gateway must have taken.
func (o *Operator) SignBatch(submissions []*proofrelayv1.ForwardedSubmission, tips []*proofrelayv1.LedgerTip) *trust.Confirmation {
	identity := trust.BatchIdentity{NetworkID: o.networkID, Root: protocol.ComputeMerkleRoot(hashSubmissions(submissions))}
	return identity.SignConfirmation(o.key, tips, time.Now())
}

func hashSubmissions(submissions []*proofrelayv1.ForwardedSubmission) []protocol.Hash {
	leafHashes := make([]protocol.Hash, len(submissions))
	for index, submission := range submissions {
		leafHashes[index] = trust.HashSubmission(submission)
	}
	return leafHashes
}

// ForwardSubmission calls deliver at most once, on another goroutine. deliver must not block.
func (o *Operator) ForwardSubmission(clientAddress netip.Addr, submission *proofrelayv1.ForwardedSubmission, deliver ReceiptFunc) {
	if !o.queue.addSubmission(clientAddress, submission, deliver) {
		o.ResultCounts.WithLabelValues("over_limit").Inc()
	}
}

func (o *Operator) forwardBatch(ctx context.Context, forwarded *batch, gateway Gateway) {
	defer o.queue.releaseBatch(forwarded)
	tree := protocol.NewMerkleTree(hashSubmissions(forwarded.submissions))
	confirmations := o.collectConfirmations(ctx, forwarded.submissions, tree.Root(), gateway)
	if confirmations == nil {
		o.ResultCounts.WithLabelValues("unconfirmed").Add(float64(len(forwarded.submissions)))
		return
	}
	o.ResultCounts.WithLabelValues("confirmed").Add(float64(len(forwarded.submissions)))
	for index, deliver := range forwarded.callbacks {
		deliver(&proofrelayv1.SubmissionReceipt{Confirmations: confirmations, Path: tree.BuildPath(index).Encode()})
	}
}

// collectConfirmations returns the confirmations of signerCount operators, or nil. It checks each as a wallet will,
// so that one faulty peer cannot make all wallets of this gateway open a second connection.
func (o *Operator) collectConfirmations(
	ctx context.Context, submissions []*proofrelayv1.ForwardedSubmission, root protocol.Hash, gateway Gateway,
) (confirmations []*trust.Confirmation) {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	send := func(ctx context.Context, receiver *peer) (*trust.Confirmation, error) {
		requestTime := time.Now()
		response, err := receiver.service.ConfirmSubmissions(ctx, connect.NewRequest(&proofrelayv1.ConfirmSubmissionsRequest{Submissions: submissions}))
		if err != nil {
			// Without the Connect code, the pool also suspends a peer that answers `unavailable`.
			return nil, errors.New(err.Error())
		}
		confirmation := response.Msg.GetConfirmation()
		isUnsupported := func(tip *proofrelayv1.LedgerTip) bool {
			return !trust.SupportsClaim(confirmation, tip.GetLedgerId(), trust.ConvertTip(tip, bootclock.Time{}), time.Now())
		}
		signer, isValid := trust.BatchIdentity{NetworkID: o.networkID, Root: root}.VerifyConfirmation(confirmation, o.operatorIndexes)
		ownTips := gateway.ListClaimedTips()
		if !isValid || signer.Index != receiver.operatorIndex || slices.ContainsFunc(ownTips, isUnsupported) {
			return nil, errUnusableConfirmation
		}
		if len(submissions) == 0 && !supportsEvidence(confirmation, gateway.AppendHaltedTips(ownTips), requestTime) {
			o.peers.Demote(receiver)
		}
		return confirmation, nil
	}
	timing := endpoints.Timing{InitialCount: o.signerCount, Timeout: batchTimeout / 2, Budget: o.retryBudget}
	var signerIndexes []int
	for response := range endpoints.AskPool(ctx, o.peers, endpoints.Request[*peer, *trust.Confirmation]{Timing: timing, Send: send}) {
		if response.Err != nil || slices.Contains(signerIndexes, response.Endpoint.operatorIndex) {
			continue
		}
		signerIndexes = append(signerIndexes, response.Endpoint.operatorIndex)
		if confirmations = append(confirmations, response.Value); len(confirmations) == o.signerCount {
			return confirmations
		}
	}
	return nil
}

// supportsEvidence reports whether confirmation, the answer to a request at requestTime, could also replace the proofs
// of the parameters and show a stall. A peer that fails this still signs valid receipts, but another is preferred.
func supportsEvidence(confirmation *trust.Confirmation, ownTips []*proofrelayv1.LedgerTip, requestTime time.Time) bool {
	signedTime := time.UnixMilli(int64(confirmation.GetTimeMs()))
	differs := func(own *proofrelayv1.LedgerTip) bool {
		signed := trust.FindTip(confirmation.GetTips(), own.GetLedgerId())
		return signed == nil || signed.GetHeight() > own.GetHeight() ||
			(own.GetParametersHash() != nil && !bytes.Equal(signed.GetParametersHash(), own.GetParametersHash()))
	}
	return requestTime.Sub(signedTime) < maxClockError && time.Until(signedTime) < maxClockError && !slices.ContainsFunc(ownTips, differs)
}
