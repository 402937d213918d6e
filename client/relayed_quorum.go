package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/runqueue"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// If gateway operators have keys, a wallet hears a quorum of them over its one connection. Their confirmations are of
// two kinds. Those that answer the wallet's random challenge count like direct answers, and so confirm the validator
// sets on which results depend. Those without a challenge are dated only by clocks, so they serve to sign a
// transaction and to explain a wait, and the tracker does not learn of them.

// challengeTimeout is how long a gateway may take to have a bare challenge answered, before a quorum is asked directly.
const challengeTimeout = 3 * time.Second

// operatorConfirmations holds verified confirmations by their signers.
type operatorConfirmations map[trust.Party]*trust.Confirmation

func (l *Ledger) verifyTipConfirmations(relayed []*trust.Confirmation) operatorConfirmations {
	return l.verifyConfirmations(relayed, protocol.ComputeMerkleRoot(nil))
}

// verifyConfirmations returns those of relayed that a pinned key signed for root. The others are no failure of the
// gateway, whose network file may list other operators.
func (l *Ledger) verifyConfirmations(relayed []*trust.Confirmation, root protocol.Hash) operatorConfirmations {
	verified := make(operatorConfirmations)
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
func (l *Ledger) hasRelayedQuorum(gateway *Endpoint, claim trust.Claim, confirmations operatorConfirmations, parametersHash *protocol.Hash) bool {
	if len(confirmations) == 0 || claim.Height < l.tracker.GetVerifiedHeight() {
		return false
	}
	now := time.Now()
	var supporters trust.Tally
	supporters.Add(gateway.party)
	for signer, confirmation := range confirmations {
		if !trust.SupportsClaim(confirmation, l.ID(), claim, now) {
			continue
		}
		signed := trust.FindTip(confirmation.GetTips(), l.ID())
		// A ledger adds at most one block per slot, and that of the signer's slot may have been on its way.
		signedSlot := l.schedule.GetSlot(getSignedTime(confirmation))
		maxHeight := signed.GetHeight() + 1 + max(l.schedule.GetSlot(now), signedSlot) - signedSlot
		if parametersHash == nil || (claim.Height <= maxHeight && bytes.Equal(signed.GetParametersHash(), parametersHash[:])) {
			supporters.Add(signer)
		}
	}
	return l.isQuorum(supporters)
}

func getSignedTime(confirmation *trust.Confirmation) time.Time {
	return time.UnixMilli(int64(confirmation.GetTimeMs()))
}

// findStallTime returns the latest time at which a quorum of operators, that of gateway included, had no block above
// height, or zero.
func (l *Ledger) findStallTime(gateway *Endpoint, height uint64, confirmations operatorConfirmations) time.Time {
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
	supporters.Add(gateway.party)
	for _, signer := range signers {
		if supporters.Add(signer); l.isQuorum(supporters) {
			return getSignedTime(confirmations[signer])
		}
	}
	return time.Time{}
}

// challenge is a random value that nobody knew at drawTime.
type challenge struct {
	value    []byte
	drawTime bootclock.Time
}

func drawChallenge() challenge {
	drawn := challenge{value: make([]byte, trust.ChallengeSize), drawTime: bootclock.Now()}
	_, _ = rand.Read(drawn.value) // crypto/rand.Read never returns an error.
	return drawn
}

// computeReceiptRoot returns the root to which the path of receipt leads from leafHash.
func computeReceiptRoot(receipt *proofrelayv1.SubmissionReceipt, leafHash protocol.Hash) (root protocol.Hash, isValid bool) {
	path, err := protocol.DecodeMerklePath(receipt.GetPath())
	if err != nil {
		return root, false
	}
	return path.ComputeRoot(leafHash)
}

// recordReceipt records the claims in each confirmation of receipt that is valid for root, a batch with a challenge
// of drawTime. It reports whether their signers make a quorum with gateway.
func (l *Ledger) recordReceipt(gateway *Endpoint, receipt *proofrelayv1.SubmissionReceipt, root protocol.Hash, drawTime bootclock.Time) bool {
	var signers trust.Tally
	signers.Add(gateway.party)
	for signer, confirmation := range l.verifyConfirmations(receipt.GetConfirmations(), root) {
		signers.Add(signer)
		l.client.recordClaims(signer, confirmation.GetTips(), drawTime)
	}
	return l.isQuorum(signers)
}

func (c *Client) recordClaims(party trust.Party, tips []*proofrelayv1.LedgerTip, requestTime bootclock.Time) {
	for _, ledger := range c.ledgers {
		if tip := trust.FindTip(tips, ledger.ID()); tip != nil {
			ledger.tracker.RecordClaim(party, trust.ConvertTip(tip, requestTime))
		}
	}
}

// confirmThroughGateway tries to have the validator sets confirmed since cutoff over an open connection to endpoint.
// All wallets that have waited through an outage need that at once, and a quorum query would cost each a handshake.
// The caller asks a quorum if this fails.
func (l *Ledger) confirmThroughGateway(ctx context.Context, endpoint *Endpoint, cutoff bootclock.Time) {
	if l.client.operatorIndexes == nil || endpoint == nil || endpoint.socket == nil || l.isConfirmedSince(cutoff) || !endpoint.socket.IsOpen() {
		return
	}
	// Concurrent callers share the request, so it must outlive the context of any one of them. Those of another
	// gateway do not wait for it, or a silent gateway would delay their results.
	finished := endpoint.challenges.DoChan("", func() (any, error) {
		if !l.isConfirmedSince(cutoff) && !bootclock.Now().Before(endpoint.nextChallengeTime) {
			if l.sendChallenge(context.WithoutCancel(ctx), endpoint); !l.isConfirmedSince(cutoff) {
				endpoint.nextChallengeTime = bootclock.Now().Add(ConfirmationLifetime)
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
	_, found := l.tracker.FindConfirmed(cutoff)
	return found
}

// sendChallenge records the claims with which gateway and other operators answer a new challenge.
func (l *Ledger) sendChallenge(ctx context.Context, gateway *Endpoint) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer runqueue.AfterFunc(challengeTimeout, cancel)()
	drawn := drawChallenge()
	answer, err := gateway.getTips(ctx, &proofrelayv1.GetTipsRequest{OmitProofs: true, Challenge: drawn.value})
	if err != nil {
		return
	}
	l.client.recordClaims(gateway.party, answer.GetTips(), drawn.drawTime)
	if root, isValid := computeReceiptRoot(answer.GetReceipt(), protocol.HashLeaf(drawn.value)); isValid {
		l.recordReceipt(gateway, answer.GetReceipt(), trust.ComputeChallengeBatchRoot(root), drawn.drawTime)
	}
}
