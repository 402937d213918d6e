package customer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// overspendCount is the number of sends per block and endpoint.
	overspendCount       = 48_000
	overspendRequestSize = 2000
)

// overspendAfterEachBlock empties the richer of its accounts through the next proposer. The sends that it offers
// to the other endpoints are funded when they are admitted, and unfunded when they are executed.
func (a *actor) overspendAfterEachBlock(ctx context.Context) {
	consensusAddresses := a.fetchConsensusAddresses(ctx)
	for height := uint64(0); a.view.waitForBlock(ctx, height) == nil; {
		latest := a.view.tip.Load()
		height = latest.Height()
		keyIndex, balance := a.findRicherAccount(ctx)
		small := a.newPayment(a.keys[1-keyIndex].Address())
		whole := small
		var isFunded bool
		if whole.Amount, isFunded = balance.Sub(whole.Fee); !isFunded {
			continue
		}
		signSends := func(payment protocol.Payment) func() []byte {
			return func() []byte { return a.newTransaction(&protocol.Send{Payment: payment}).Sign(a.keys[keyIndex]) }
		}
		endpoints := a.ledger.Endpoints()
		proposerIndex := findNextProposer(consensusAddresses, fmt.Sprintf("%X", latest.Consensus.ProposerAddress))
		a.submitRequest(ctx, endpoints[proposerIndex], 1, signSends(whole))
		var requests sync.WaitGroup
		for index, endpoint := range endpoints {
			if index == proposerIndex && len(endpoints) > 1 {
				continue
			}
			requests.Go(func() {
				for count := 0; count < overspendCount && ctx.Err() == nil; count += overspendRequestSize {
					a.submitRequest(ctx, endpoint, overspendRequestSize, signSends(small))
				}
			})
		}
		requests.Wait()
	}
}

// findRicherAccount takes an account whose balance it cannot read as empty.
func (a *actor) findRicherAccount(ctx context.Context) (keyIndex int, balance protocol.Amount) {
	for index, key := range a.keys {
		balances, err := a.view.ledger.GetBalances(ctx, key.Address())
		if amount := balances.GetAmount(a.ledger.Config().Denoms[0].Name); err == nil && amount.Cmp(balance) > 0 {
			keyIndex = index
			balance = amount
		}
	}
	return keyIndex, balance
}

// fetchConsensusAddresses returns the address of each endpoint's validator, or "" for a gateway or after an error.
func (a *actor) fetchConsensusAddresses(ctx context.Context) []string {
	addresses := make([]string, len(a.ledger.Endpoints()))
	for index, endpoint := range a.ledger.Endpoints() {
		requestCtx, cancel := context.WithTimeout(ctx, time.Second)
		status, err := endpoint.Service.GetStatus(requestCtx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
		cancel()
		if err != nil {
			continue
		}
		if publicKey, err := protocol.ParsePublicKey("public_key", status.Msg.GetPublicKey()); err == nil {
			addresses[index] = cmted25519.PubKey(publicKey[:]).Address().String()
		}
	}
	return addresses
}

// findNextProposer returns the index of the address that follows proposerAddress. Validators of equal power
// propose in ascending order of their addresses.
func findNextProposer(addresses []string, proposerAddress string) int {
	sorted := slices.Sorted(slices.Values(addresses))
	nextIndex := slices.IndexFunc(sorted, func(address string) bool { return address > proposerAddress })
	return slices.Index(addresses, sorted[max(nextIndex, 0)])
}
