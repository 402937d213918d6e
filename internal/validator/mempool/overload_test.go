package mempool

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// stopClock keeps the tokens of pool from refilling.
func stopClock(pool *Pool) *Pool {
	now := time.Now()
	pool.limits.now = func() time.Time { return now }
	return pool
}

func (c *cluster) publishState() {
	for _, pool := range c.pools {
		pool.options.Tip.Publish(&chain.PublishedBlock{Height: c.Height(), State: c.State()})
	}
}

func (c *cluster) requireRefused(pool *Pool, limit string, transactions ...[]byte) {
	c.t.Helper()
	_, err := pool.Submit(testAddress, transactions)
	var overload *OverloadError
	require.ErrorAs(c.t, err, &overload)
	require.Equal(c.t, limit, overload.Limit)
}

func TestOverspendingSenderCostsItsValidatorNoOtherTransaction(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := stopClock(c.pools[0])
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 1, wholeBalance)))
	overspent := c.signTransfers(0, 4095, 1)
	honest := c.signTransfers(1, 20, 1)
	for _, transfer := range honest {
		deliverBundle(pool, peer.ID{2}, protocol.EncodeBundle(append(slices.Clip(overspent), transfer)))
	}
	require.EqualValues(t, 1+len(overspent)+len(honest), pool.options.Verifier.VerifiedCount())
	require.Equal(t, 1+len(honest), c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
	require.Empty(t, pool.ListCandidates())
	require.Zero(t, pool.usage)
}

func TestSenderWhoseTransactionsFailIsThrottledAlone(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := stopClock(c.pools[0])
	c.requireAccepted(pool, c.signTransfers(0, 2*maxSenderFailures, 2000)...)
	c.finalizeBlock(c.buildCompetingBundle())
	c.requireRefused(pool, "sender_failures", c.signTransfers(0, 1, 1)...)
	c.requireAccepted(pool, c.signTransfers(1, 1, 1)...)
}

func TestMixedRequestLosesOnlyItsHeaviestSender(t *testing.T) {
	limits := protocol.NewDefaultLimits()
	limits.MaxTransactionsPerSecond = 500
	c := newClusterOf(t, ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel, 1, 0)
	pool := stopClock(c.pools[0])
	require.InDelta(t, 500, pool.getRateLimit(), 0)
	flood := c.signTransfers(0, 2500, 1)
	c.requireAccepted(pool, flood...)

	heavy := c.signTransfers(0, 2, 1)
	results, err := pool.Submit(testAddress, [][]byte{heavy[0], c.signTransfers(1, 1, 1)[0], flood[7], heavy[1]})
	require.NoError(t, err)
	for index, expected := range []protocol.Code{protocol.CodeOverloaded, "", "", protocol.CodeOverloaded} {
		require.Equal(t, expected, protocol.GetRejectionCode(results[index].Rejection))
		require.Equal(t, expected != "", results[index].RetryAfter >= minRetryDelay)
	}
	c.requireRefused(pool, "rate", heavy...)
	require.EqualValues(t, len(flood)+1, pool.options.Verifier.VerifiedCount(), "neither refused nor pooled ones are verified")
}

func TestForgedApprovalsUseUpOnlyTheGovernanceQuotaOfTheirAddress(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := stopClock(c.pools[0])
	forged := c.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	forged.Approvals[0].Signature[0] ^= 1
	codes := c.submit(pool, slices.Repeat([][]byte{c.SignOperation(100, forged)}, approvalBurst/5+1)...)
	require.Equal(t, []protocol.Code{codes[0]}, slices.Compact(codes))
	require.NotEmpty(t, codes[0])

	c.requireRefused(pool, "approvals", c.SignOperation(101, forged))
	c.requireAccepted(pool, c.signTransfers(0, 1, 1)...)
	valid := c.SignOperation(100, c.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient}))
	results, err := pool.Submit(testAddress.Next(), [][]byte{valid})
	require.NoError(t, err)
	require.NoError(t, results[0].Rejection)
}

func TestAddressIsRefusedWhileItsInvalidSignaturesExceedTheirRate(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := stopClock(c.pools[0])
	pool.limits.clients.lowerQuota(pool.limits.now(), testAddress, maxSignatureBacklog, 0)
	transfer := c.signTransfers(0, 1, 1)
	require.Equal(t, []protocol.Code{protocol.CodeInvalidSignature}, c.submit(pool, corruptSignature(transfer[0])))
	c.requireRefused(pool, "invalid_signatures", transfer...)
	_, err := pool.Submit(testAddress.Next(), transfer)
	require.NoError(t, err)
}

func TestChannelDepositsAreReserved(t *testing.T) {
	c := newCluster(t, 1, 0)
	open := &protocol.OpenChannel{FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}
	codes := c.submit(c.pools[0], c.signTransfers(0, 1, wholeBalance-1500*ledgertest.MinimumFee)[0], c.SignOperation(0, open), c.SignOperation(0, open))
	require.Equal(t, []protocol.Code{"", "", protocol.CodeInsufficientFunds}, codes)
}

func TestPoolFollowsTheActivationOfVersion2(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version1})
	c := newClusterOf(t, pair.Kestrel, 1, 0)
	pool := stopClock(c.pools[0])
	obsolete := c.signTransfers(0, 2*maxSenderFailures, 1)
	c.requireAccepted(pool, obsolete...)
	require.InDelta(t, version1MaxRate, pool.getRateLimit(), 0)

	pair.Upgrade()
	c.publishState()
	status := pool.GetStatus(protocol.SignedTransaction(obsolete[0]).ID())
	require.Equal(t, protocol.CodeObsoleteVersion, protocol.GetRejectionCode(status.LastFailure))
	require.InDelta(t, 40_000, pool.getRateLimit(), 0)
	c.requireAccepted(pool, c.signTransfers(0, 1, wholeBalance)...)
	require.Equal(t, 1, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
}

// electPools makes the pools the validator set, with equal power.
func (c *cluster) electPools() {
	var validators protocol.ValidatorSet
	for _, pool := range c.pools {
		validators = append(validators, protocol.Validator{PublicKey: protocol.PublicKey(pool.options.Mesh.LocalID()), Power: 1})
	}
	slices.SortFunc(validators, func(left, right protocol.Validator) int { return slices.Compare(left.PublicKey[:], right.PublicKey[:]) })
	update := c.SignOperation(0, c.BuildGovernance(protocol.ActionUpdateValidators, validators, 0))
	require.Equal(c.t, 1, c.finalizeBlock(c.BuildBundle(update)).Counts.Transactions)
}

func TestValidatorWithoutAQuorumOfPeersAdmitsNothing(t *testing.T) {
	c := newCluster(t, 2, 0)
	c.electPools()
	pool := c.pools[0]
	c.requireAccepted(pool, c.signTransfers(0, 1, 1)...)

	pool.options.Mesh.SetValidators(nil)
	peertest.WaitForPeerCount(t, pool.options.Mesh, 0)
	_, err := pool.Submit(testAddress, c.signTransfers(0, 1, 1))
	require.ErrorIs(t, err, ErrNotReady)
	require.ErrorContains(t, err, "voting power 1 of 2")
}

func TestStoppingValidatorSendsItsOpenBundle(t *testing.T) {
	c := newCluster(t, 2, 0)
	c.requireAccepted(c.pools[0], c.signTransfers(0, 3, 1)...)
	c.pools[0].Drain(t.Context())
	c.waitForCount(c.pools[1], 3)
	_, err := c.pools[0].Submit(testAddress, c.signTransfers(0, 1, 1))
	require.ErrorIs(t, err, ErrNotReady)
}

func TestOnlyABlockAboveTheTargetDelayLowersTheRate(t *testing.T) {
	// Each block has 10,000 transactions per second, and commits 0.6 or 1.3 s after its slot.
	for requestCount, expectedRate := range map[int]float64{2: 40_000, 4: 10_000 / 1.3} {
		c := newCluster(t, 1, 0)
		pool := c.pools[0]
		pool.options.Schedule.BlockInterval = 100 * time.Millisecond
		now := pool.options.Schedule.GetSlotTime(1)
		pool.options.Now = func() time.Time { return now }
		require.InDelta(t, 40_000, pool.getRateLimit(), 0)
		c.finalizeBlock()
		for range requestCount {
			deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 3500, 1)))
		}
		now = now.Add(time.Duration(requestCount) * 350 * time.Millisecond)
		c.finalizeBlock(pool.ListCandidates()...)
		require.InDelta(t, expectedRate, pool.getRateLimit(), 1)
	}
}

func TestPeerCannotThrottleASenderByReplayingItsExpiredTransactions(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := stopClock(c.pools[0])
	var expired [][]byte
	for range 2 * maxSenderFailures {
		transaction := c.BuildTransaction(c.BuildTransfer(1))
		transaction.ValidUntilHeight = 1
		expired = append(expired, transaction.Sign(ledgertest.DeriveAccountKey(0)))
	}
	c.finalizeBlock()
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(expired))
	c.finalizeBlock()
	for range 2 {
		c.requireAccepted(pool, c.signTransfers(0, 300, 1)...)
	}
}

func TestTransactionOfAMultisigAccountWeighsItsSignatures(t *testing.T) {
	c := newCluster(t, 1, 0)
	keys := []protocol.PrivateKey{ledgertest.DeriveAccountKey(0), ledgertest.DeriveAccountKey(1), ledgertest.DeriveAccountKey(2)}
	account, err := protocol.NewMultisigAccount(3, []protocol.PublicKey{keys[0].PublicKey(), keys[1].PublicKey(), keys[2].PublicKey()})
	require.NoError(t, err)
	funding := &protocol.Send{Payment: c.BuildTransfer(1000).Payment}
	funding.Receiver = account.Address()
	c.finalizeBlock(c.BuildBundle(c.SignOperation(0, funding)))

	transfer := c.BuildTransfer(1)
	transfer.Fee = protocol.NewAmount(3 * ledgertest.MinimumFee)
	transaction := c.BuildTransaction(transfer)
	transaction.Multisig = account
	var signatures []protocol.Approval
	for _, key := range keys {
		signatures = append(signatures, protocol.Approval{PublicKey: key.PublicKey(), Signature: key.Sign(transaction.AppendSignedBytes(nil))})
	}
	signed, err := transaction.CombineSignatures(signatures)
	require.NoError(t, err)
	c.requireAccepted(c.pools[0], signed)
	require.GreaterOrEqual(t, c.pools[0].open.weight, 3)
}

func TestBundlesThatWaitForTheNetworkStopAdmission(t *testing.T) {
	c := newCluster(t, 4, 0)
	c.electPools()
	pool := c.pools[0]
	resumed, resume := context.WithCancel(t.Context())
	defer resume()
	stallPeer := func(stalled *peer.Mesh) {
		stalled.HandleMessage(peer.TypeBundle, func(peer.ID, []byte) { <-resumed.Done() })
		payload := make([]byte, 1<<20)
		require.Eventually(t, func() bool {
			isFull := pool.options.Mesh.Send(stalled.LocalID(), peer.TypeBundle, payload) != nil
			return isFull && pool.options.Mesh.GetSendDelay(stalled.LocalID(), peer.TypeBundle) > 2*maxSendDelay
		}, time.Minute, time.Millisecond)
	}
	stallPeer(c.pools[1].options.Mesh)
	c.requireAccepted(pool, c.signTransfers(0, 1, 1)...)
	stallPeer(c.pools[2].options.Mesh)
	c.requireRefused(pool, "dissemination", c.signTransfers(0, 1, 1)...)
	resume()
	require.Eventually(t, func() bool { return pool.measureSendDelay() == 0 }, time.Minute, time.Millisecond)
	c.requireAccepted(pool, c.signTransfers(0, 1, 1)...)
}

func TestPoolAdmitsOneBlockUntilItsSlotAndLeavesTheEndToLightSenders(t *testing.T) {
	limits := protocol.NewDefaultLimits()
	limits.MaxTransactionsPerSecond = 500
	c := newClusterOf(t, ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel, 1, 0)
	pool := c.pools[0]
	now := pool.options.Schedule.GetSlotTime(1)
	pool.options.Now = func() time.Time { return now }
	pool.limits.now = pool.options.Now
	require.InDelta(t, 500, pool.getRateLimit(), 0)
	c.finalizeBlock()
	submitAfter := func(delay time.Duration, accountIndex, count int) {
		now = now.Add(delay)
		c.requireAccepted(pool, c.signTransfers(accountIndex, count, 1)...)
		pool.flushBundles()
	}
	// A block holds 1,000.
	submitAfter(0, 0, 490)
	submitAfter(1900*time.Millisecond, 1, 460)
	c.requireRefused(pool, "capacity", c.signTransfers(1, 1, 1)...)
	submitAfter(0, 2, 10)
	submitAfter(time.Second, 1, 1) // The slot has passed, so this is for the following block.
}

// buildCompetingBundle empties account 0 for the rest of its block, and funds it again for the next.
func (c *cluster) buildCompetingBundle() *ledger.Bundle {
	refill := &protocol.Send{Payment: c.BuildTransfer(1000).Payment}
	refill.Receiver = ledgertest.DeriveAccountKey(0).PublicKey().Address()
	return c.BuildBundle(c.SignOperation(0, c.BuildTransfer(wholeBalance)), c.SignOperation(2, refill))
}
