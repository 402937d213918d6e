package chain

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/runqueue"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// If gateway operators have keys, a wallet hears a quorum of them over its one connection. Their confirmations are of
// two kinds. Those that answer the wallet's random challenge count like direct answers, and so confirm the validator
// sets on which results depend. Those without a challenge are dated only by clocks, so they serve to sign a
// transaction and to explain a wait, and the tracker does not learn of them.

// challengeTimeout is how long a gateway may take to have a bare challenge answered, before a quorum is asked directly.
const challengeTimeout = 3 * time.Second

// VerifyTipConfirmations returns those of relayed that a pinned key signed without a challenge.
func (l *Ledger) VerifyTipConfirmations(relayed []*trust.Confirmation) remote.OperatorConfirmations {
	return l.verifyConfirmations(relayed, protocol.ComputeMerkleRoot(nil))
}

// verifyConfirmations returns those of relayed that a pinned key signed for root. The others are no failure of the
// gateway, whose network file may list other operators.
func (l *Ledger) verifyConfirmations(relayed []*trust.Confirmation, root protocol.Hash) remote.OperatorConfirmations {
	verified := make(remote.OperatorConfirmations)
	batch := trust.BatchIdentity{NetworkID: l.identity.NetworkID, Root: root}
	for _, confirmation := range relayed[:min(len(relayed), trust.MaxConfirmations)] {
		if signer, isValid := batch.VerifySharedConfirmation(l.client.headerCache, confirmation, l.client.operatorIndexes); isValid {
			verified[signer] = confirmation
		}
	}
	return verified
}

// hasRelayedQuorum reports whether a quorum of operators, that of gateway included, had about the height of claim and
// its validator set a moment ago. A transaction for such a tip has no stale or forged height or fee. parametersHash is
// nil if a header proves the height and the parameters.
func (l *Ledger) hasRelayedQuorum(gateway *remote.Endpoint, claim trust.Claim, confirmations remote.OperatorConfirmations, parametersHash *protocol.Hash) bool {
	if len(confirmations) == 0 || claim.Height < l.Tracker.GetVerifiedHeight() {
		return false
	}
	now := time.Now()
	var supporters trust.Tally
	supporters.Add(gateway.Party)
	for signer, confirmation := range confirmations {
		if !trust.SupportsClaim(confirmation, l.ID(), claim, now) {
			continue
		}
		signed := trust.FindTip(confirmation.GetTips(), l.ID())
		// A ledger adds at most one block per slot, and that of the signer's slot may have been on its way.
		signedSlot := l.Schedule().GetSlot(getSignedTime(confirmation))
		maxHeight := signed.GetHeight() + 1 + max(l.Schedule().GetSlot(now), signedSlot) - signedSlot
		if parametersHash == nil || (claim.Height <= maxHeight && bytes.Equal(signed.GetParametersHash(), parametersHash[:])) {
			supporters.Add(signer)
		}
	}
	return l.HasQuorum(supporters)
}

func getSignedTime(confirmation *trust.Confirmation) time.Time {
	return time.UnixMilli(int64(confirmation.GetTimeMs()))
}

// FindStallTime returns the latest time at which a quorum of operators, that of gateway included, had no block above
// height, or zero.
func (l *Ledger) FindStallTime(gateway *remote.Endpoint, height uint64, confirmations remote.OperatorConfirmations) time.Time {
	var signers []trust.Party
	for signer, confirmation := range confirmations {
		if signed := trust.FindTip(confirmation.GetTips(), l.ID()); signed != nil && signed.GetHeight() <= height {
			signers = append(signers, signer)
		}
	}
	slices.SortFunc(signers, func(left, right trust.Party) int {
		return getSignedTime(confirmations[right]).Compare(getSignedTime(confirmations[left]))
	})
	var supporters trust.Tally
	supporters.Add(gateway.Party)
	for _, signer := range signers {
		if supporters.Add(signer); l.HasQuorum(supporters) {
			return getSignedTime(confirmations[signer])
		}
	}
	return time.Time{}
}

// Challenge is a random value that nobody knew at DrawTime.
type Challenge struct {
	Value    []byte
	DrawTime bootclock.Time
}

// DrawChallenge returns a new random Challenge.
func DrawChallenge() Challenge {
	drawn := Challenge{Value: make([]byte, trust.ChallengeSize), DrawTime: bootclock.Now()}
	_, _ = rand.Read(drawn.Value) // crypto/rand.Read never returns an error.
	return drawn
}

// ComputeReceiptRoot returns the root to which the path of receipt leads from leafHash.
func ComputeReceiptRoot(receipt *proofrelayv1.SubmissionReceipt, leafHash protocol.Hash) (root protocol.Hash, isValid bool) {
	path, err := protocol.DecodeMerklePath(receipt.GetPath())
	if err != nil {
		return root, false
	}
	return path.ComputeRoot(leafHash)
}

// RecordReceipt records the claims in each confirmation of receipt that is valid for root, a batch with a challenge
// of drawTime. It reports whether their signers make a quorum with gateway.
func (l *Ledger) RecordReceipt(gateway *remote.Endpoint, receipt *proofrelayv1.SubmissionReceipt, root protocol.Hash, drawTime bootclock.Time) bool {
	var signers trust.Tally
	signers.Add(gateway.Party)
	for signer, confirmation := range l.verifyConfirmations(receipt.GetConfirmations(), root) {
		signers.Add(signer)
		l.client.recordClaims(signer, confirmation.GetTips(), drawTime)
	}
	return l.HasQuorum(signers)
}

func (c *Client) recordClaims(party trust.Party, tips []*proofrelayv1.LedgerTip, requestTime bootclock.Time) {
	for _, ledger := range c.ledgers {
		if tip := trust.FindTip(tips, ledger.ID()); tip != nil {
			ledger.Tracker.RecordClaim(party, trust.ConvertTip(tip, requestTime))
		}
	}
}

// ConfirmThroughGateway tries to have the validator sets confirmed since cutoff over an open connection to endpoint.
// All wallets that have waited through an outage need that at once, and a quorum query would cost each a handshake.
// The caller asks a quorum if this fails.
func (l *Ledger) ConfirmThroughGateway(ctx context.Context, endpoint *remote.Endpoint, cutoff bootclock.Time) {
	if l.client.operatorIndexes == nil || endpoint == nil || endpoint.Socket == nil || l.isConfirmedSince(cutoff) || !endpoint.Socket.IsOpen() {
		return
	}
	// Concurrent callers share the request, so it must outlive the context of any one of them. Those of another
	// gateway do not wait for it, or a silent gateway would delay their results.
	finished := endpoint.Challenges.DoChan("", func() (any, error) {
		if !l.isConfirmedSince(cutoff) && !bootclock.Now().Before(endpoint.NextChallengeTime) {
			if l.sendChallenge(context.WithoutCancel(ctx), endpoint); !l.isConfirmedSince(cutoff) {
				endpoint.NextChallengeTime = bootclock.Now().Add(ConfirmationLifetime)
			}
		}
		return struct{}{}, nil
	})
	select {
	case <-finished:
	case <-ctx.Done():
	}
}

func (l *Ledger) isConfirmedSince(cutoff bootclock.Time) bool {
	_, found := l.Tracker.FindConfirmed(cutoff)
	return found
}

// sendChallenge records the claims with which gateway and other operators answer a new challenge.
func (l *Ledger) sendChallenge(ctx context.Context, gateway *remote.Endpoint) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer runqueue.AfterFunc(challengeTimeout, cancel)()
	drawn := DrawChallenge()
	answer, err := gateway.GetTips(ctx, &proofrelayv1.GetTipsRequest{OmitProofs: true, Challenge: drawn.Value})
	if err != nil {
		return
	}
	l.client.recordClaims(gateway.Party, answer.GetTips(), drawn.DrawTime)
	if root, isValid := ComputeReceiptRoot(answer.GetReceipt(), protocol.HashLeaf(drawn.Value)); isValid {
		l.RecordReceipt(gateway, answer.GetReceipt(), trust.ComputeChallengeBatchRoot(root), drawn.DrawTime)
	}
}

// UsesRelayedQuorums reports whether the network file has the keys with which one gateway can relay a quorum's confirmations.
func (l *Ledger) UsesRelayedQuorums() bool { return l.client.operatorIndexes != nil }
