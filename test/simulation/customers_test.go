package simulation_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	initialBalance = 1_000_000
	transferAmount = 100
	requestTimeout = 5 * time.Second
)

type customerKind string

const (
	// These sign one transfer, submit it, wait for its outcome and read the receiver's balance.
	gatewayWallet   customerKind = "wallet"
	validatorWallet customerKind = "wallet-without-gateways"
	orderedWallet   customerKind = "ordered-channel-wallet"
	// expiringWallet chooses a timeout that races with the delivery.
	expiringWallet customerKind = "expiring-wallet"
	// haltedSourceWallet submits during a halt of its source, which can outlast the default timeout.
	haltedSourceWallet customerKind = "halted-source-wallet"
	// duplicatingWallet also submits its transfer to every endpoint, before and after the execution.
	duplicatingWallet customerKind = "duplicating-wallet"

	// overlappingSender sends each endpoint a request with a transfer of its own and one that all requests share. It does not wait.
	overlappingSender customerKind = "overlapping-sender"
	// bulkSender receives its funds shortly before it submits, so its transfers fail in an old state. It does not wait.
	bulkSender customerKind = "bulk-sender"
	// steadySender sends at a constant rate. It does not wait.
	steadySender customerKind = "steady-sender"
	// sequencedSender fixes the order of its transfers with its account's sequence.
	sequencedSender customerKind = "sequenced-sender"
)

func (k customerKind) mayExpire() bool { return k == expiringWallet || k == haltedSourceWallet }

// hasManyTransfers reports whether the timeline omits the events of single transfers.
func (k customerKind) hasManyTransfers() bool { return k == bulkSender || k == steadySender }

// customer has its own host, account and SDK client.
type customer struct {
	name         string
	kind         customerKind
	sourceIndex  int
	startOffset  time.Duration
	submitOffset time.Duration
	// delay is the timeout of an expiringWallet, and the time between the submissions of a duplicatingWallet.
	delay time.Duration
}

const signingLead = 200 * time.Millisecond

// drawCustomers draws a Poisson process, and bursts whose transfers share requests and bundles.
func (p planner) drawCustomers() {
	const meanInterval = 700 * time.Millisecond
	for offset := loadStart; offset < loadEnd; offset += time.Duration(p.ExpFloat64() * float64(meanInterval)) {
		kind := gatewayWallet
		if p.IntN(2) == 0 {
			kind = drawElement(p, validatorWallet, validatorWallet, validatorWallet, orderedWallet, expiringWallet, duplicatingWallet)
		}
		p.addCustomer(kind, p.IntN(2), offset)
	}
	for range 10 {
		sourceIndex := p.IntN(2)
		offset := p.drawSlotPhase(p.drawDuration(loadStart, loadEnd-blockIntervals[1]), sourceIndex)
		spread := drawElement(p, 5*time.Millisecond, 50*time.Millisecond, 200*time.Millisecond)
		for range 20 {
			p.addCustomer(gatewayWallet, sourceIndex, offset-p.drawDuration(0, spread))
		}
	}
	for range drawElement(p, 0, 4) {
		p.addCustomer(overlappingSender, p.IntN(2), p.drawDuration(loadStart, loadEnd))
	}
	if p.upgradeOffset == 0 {
		for range 4 {
			p.addCustomer(sequencedSender, p.IntN(2), p.drawDuration(loadStart, loadEnd))
		}
	}
	// A paused validator misses the block that funds a bulk sender, and receives its transfers as it resumes.
	drawnIndex := p.IntN(len(p.faults))
	for index, f := range p.faults {
		if index == drawnIndex || (f.kind == faultPause && f.affectsValidator()) {
			p.addCustomer(bulkSender, f.ledgerIndex, f.offset+f.duration-p.drawDuration(0, blockIntervals[f.ledgerIndex]/4))
		}
	}
}

func (p planner) addCustomer(kind customerKind, sourceIndex int, submitOffset time.Duration) {
	added := customer{name: fmt.Sprintf("%s/%d", kind, len(p.customers)), kind: kind, sourceIndex: sourceIndex, submitOffset: submitOffset}
	added.startOffset = submitOffset - signingLead
	switch kind {
	case expiringWallet:
		added.delay = p.drawDuration(time.Second, blockIntervals[1])
	case bulkSender:
		// Its funds arrive in the last block before it submits.
		added.startOffset = submitOffset.Truncate(blockIntervals[sourceIndex]) - 1500*time.Millisecond
	case duplicatingWallet:
		added.delay = drawElement(p, 0, 20*time.Millisecond, 2*time.Second)
	}
	p.customers = append(p.customers, added)
}

// session is a running customer.
type session struct {
	customer
	cluster *cluster
	source  *client.Ledger

	// recorder.mutex guards these fields.
	events       []event
	requestCount int
	dialCount    int
	transfers    []*transfer

	// A wallet sets these fields before it ends.
	outcome       client.State
	outcomeOffset time.Duration
	endOffset     time.Duration
}

func (c *cluster) runCustomer(ctx context.Context, planned customer) {
	c.sleepUntil(planned.startOffset)
	s := &session{customer: planned, cluster: c}
	c.recorder.addSession(s)
	usesGateways := s.kind != validatorWallet && s.kind != bulkSender
	sdk := c.openClient(usesGateways, client.WithRequestObserver(s.recordRequest), client.WithDialer(s.dialServer))
	defer sdk.Close()
	s.source = sdk.Ledgers()[s.sourceIndex]
	runSession := s.runWallet
	switch s.kind {
	case overlappingSender:
		runSession = s.sendOverlappingRequests
	case bulkSender:
		runSession = s.sendInBulk
	case steadySender:
		runSession = s.sendSteadily
	case sequencedSender:
		runSession = s.sendInSequence
	}
	if err := runSession(ctx); err != nil {
		c.recorder.reportSessionViolation(ruleProgress, s, "failed: %v", err)
	}
	s.endOffset = c.recorder.getOffset()
}

func (s *session) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	s.recordDial(s.cluster.network.GetHostName(address))
	return (&net.Dialer{Timeout: requestTimeout}).DialContext(ctx, network, address)
}

func getNativeDenom(ledger *client.Ledger) string { return ledger.Config().Denoms[0].Name }

// newTransfer returns an unsigned transfer to an account that receives nothing else.
func (s *session) newTransfer() *transfer {
	return &transfer{session: s, receiver: s.cluster.plan.deriveKey(fmt.Sprintf("%s/receiver/%d", s.name, len(s.transfers))).Address()}
}

func (s *session) signTransfer(ctx context.Context) (*transfer, error) {
	created := s.newTransfer()
	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{
		Receiver: protocol.FormatAddress(s.source.Counterparty().ID(), created.receiver),
		Denom:    getNativeDenom(s.source), Amount: protocol.NewAmount(transferAmount),
	}}
	switch s.kind {
	case expiringWallet:
		request.Timeout = s.delay
	case orderedWallet:
		request.ChannelID = s.cluster.orderedChannelIDs[s.sourceIndex]
	case sequencedSender:
		request.Sequence = new(uint64(len(s.transfers)))
	}
	err := retryWhileUnavailable(ctx, func() (err error) {
		created.signed, err = s.source.SignTransfer(ctx, s.cluster.plan.deriveKey(s.name), request)
		return s.recordError("SignTransfer", err)
	})
	if err == nil {
		s.cluster.recorder.addTransfer(created)
	}
	return created, err
}

func (s *session) runWallet(ctx context.Context) error {
	created, err := s.signTransfer(ctx)
	if err != nil {
		return err
	}
	s.cluster.sleepUntil(s.submitOffset)
	if s.kind == duplicatingWallet {
		var duplicates sync.WaitGroup
		defer duplicates.Wait()
		for index, endpoint := range s.listEndpoints() {
			duplicates.Go(func() {
				time.Sleep(time.Duration(index) * s.delay)
				s.submitToEndpoint(ctx, endpoint, created.signed)
			})
		}
	}
	status, err := s.source.SubmitAndWait(ctx, created.signed, client.WaitOptions{
		Until: client.StateCredited, OnProgress: func(status *client.Status) { s.recordEvent("sees state %s", status.State) },
	})
	if s.kind.mayExpire() && protocol.GetRejectionCode(err) != "" {
		s.recordEvent("is rejected: %v", err)
		return nil
	}
	if err != nil {
		return err
	}
	s.outcome = status.State
	s.outcomeOffset = s.cluster.recorder.getOffset()
	return retryWhileUnavailable(ctx, func() error {
		balances, err := s.source.Counterparty().GetBalances(ctx, created.receiver)
		if err == nil {
			s.checkReceiverBalance(balances, status.State)
		}
		return s.recordError("GetBalances", err)
	})
}

func (s *session) recordError(call string, err error) error {
	if err != nil {
		s.recordEvent("%s fails: %v", call, err)
	}
	return err
}
