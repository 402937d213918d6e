package customer

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// Transactions per second, on both ledgers together.
const (
	expiringRate = 50_000
	// expiringChannelRate replaces the channels that expired transfers close.
	expiringChannelRate = 20
	channelRate         = 5000
	dustRate            = 20_000
	invalidRate         = 20_000
)

const (
	channelTimeout = 5 * time.Minute
	// dustClusterSize addresses differ only in their last byte.
	dustClusterSize = 17
)

func (a *actor) signOpenChannel() []byte {
	denom := a.ledger.Config().Denoms[0]
	return a.signOperation(&protocol.OpenChannel{Ordered: true, FeeDenom: denom.Name, Fee: denom.MinimumFee})
}

// computeTimeoutHeight counts from the destination height that this ledger has verified.
func (a *actor) computeTimeoutHeight(timeout time.Duration) uint64 {
	return a.view.tip.Load().summary.ClientHeight + 1 + a.ledger.Counterparty().Schedule().CountBlocks(timeout)
}

// offerExpiringTransfers finds the lowest timeout that admission accepts by raising it after each refusal.
func (a *actor) offerExpiringTransfers(ctx context.Context) {
	var openings sync.WaitGroup
	defer openings.Wait()
	openings.Go(func() { a.offerAtRate(ctx, expiringChannelRate, a.signOpenChannel) })
	var refusedHeight atomic.Uint64
	a.repeatAtRate(ctx, expiringRate, func(endpoint *client.Endpoint, transactionCount int) {
		previousRefusal := refusedHeight.Load()
		timeoutHeight := max(previousRefusal+1, a.computeTimeoutHeight(0))
		rejections := a.submitRequest(ctx, endpoint, transactionCount, func() []byte {
			transfer := &protocol.Transfer{Payment: a.newPayment(a.keys[1].Address()), TimeoutHeight: timeoutHeight}
			if rand.IntN(10) == 0 {
				transfer.ChannelID = a.view.selectChannel()
			}
			return a.signOperation(transfer)
		})
		if slices.ContainsFunc(rejections, func(err error) bool { return protocol.GetRejectionCode(err) == protocol.CodeTimeoutPassed }) {
			refusedHeight.CompareAndSwap(previousRefusal, timeoutHeight)
		}
	})
}

func (a *actor) floodChannels(ctx context.Context) {
	var openings sync.WaitGroup
	defer openings.Wait()
	openings.Go(func() { a.offerAtRate(ctx, channelRate, a.signOpenChannel) })
	a.offerAtRate(ctx, channelRate, func() []byte {
		return a.signOperation(&protocol.Transfer{
			Payment: a.newPayment(a.keys[1].Address()), ChannelID: a.view.selectChannel(), TimeoutHeight: a.computeTimeoutHeight(channelTimeout),
		})
	})
}

func (a *actor) offerDust(ctx context.Context) {
	a.offerAtRate(ctx, dustRate, func() []byte { return a.signDust(generateAddress()) })
}

// offerClusteredDust pays groups of addresses with the longest possible common prefix.
func (a *actor) offerClusteredDust(ctx context.Context) {
	var mutex sync.Mutex
	var previous protocol.Address
	generateReceiver := func() protocol.Address {
		mutex.Lock()
		defer mutex.Unlock()
		lastByte := &previous[protocol.AddressSize-1]
		if *lastByte == 0 {
			previous = generateAddress()
			*lastByte = dustClusterSize
		}
		*lastByte--
		return previous
	}
	a.offerAtRate(ctx, dustRate, func() []byte { return a.signDust(generateReceiver()) })
}

func generateAddress() (address protocol.Address) {
	_, _ = cryptorand.Read(address[:]) // crypto/rand.Read never returns an error.
	return address
}

func (a *actor) signDust(receiver protocol.Address) []byte {
	// Random content keeps a store from compressing the memo away.
	var random [protocol.MaxMemoSize * 3 / 4]byte
	_, _ = cryptorand.Read(random[:]) // crypto/rand.Read never returns an error.
	payment := a.newPayment(receiver)
	payment.Memo = base64.StdEncoding.EncodeToString(random[:])
	return a.signOperation(&protocol.Transfer{Payment: payment, TimeoutHeight: a.computeTimeoutHeight(client.DefaultTimeout)})
}

// offerInvalidSignatures offers half of its rate with an invalid signature, and half with forged approvals.
func (a *actor) offerInvalidSignatures(ctx context.Context) {
	// The signature of another message is well formed, so only a full verification refuses it.
	wrongSignature := a.keys[0].Sign([]byte("another message"))
	var approvals []protocol.Approval
	for _, validator := range a.ledger.Config().Validators {
		approvals = append(approvals, protocol.Approval{PublicKey: validator.PublicKey, Signature: wrongSignature})
	}
	// Without the expiry, the forgeries are only cheaper to refuse.
	expiryHeight, _ := a.ledger.GetProposalExpiry(ctx, protocol.MaxProposalValidity)
	var forgeries sync.WaitGroup
	defer forgeries.Wait()
	forgeries.Go(func() {
		a.offerAtRate(ctx, invalidRate/2, func() []byte {
			latest := a.view.tip.Load()
			return a.signOperation(&protocol.Governance{
				NetworkID: latest.Trailer.NetworkID, Sequence: latest.summary.GovernanceSequence,
				Action: protocol.ActionFreezeClient, ValidUntilHeight: expiryHeight, Approvals: approvals,
			})
		})
	})
	a.offerAtRate(ctx, invalidRate/2, func() []byte {
		transaction := a.newTransaction(&protocol.Send{Payment: a.newPayment(a.keys[1].Address())})
		return append(transaction.AppendSignedBytes(nil), wrongSignature[:]...)
	})
}
