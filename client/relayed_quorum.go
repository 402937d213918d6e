package client

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// operatorConfirmations holds verified confirmations by their signers.
type operatorConfirmations map[trust.Party]*trust.Confirmation

// verifyConfirmations returns those of relayed that a pinned key signed for root. The others are no failure of the
// gateway, whose network file may list other operators.
func (l *Ledger) verifyConfirmations(relayed []*trust.Confirmation, root protocol.Hash) operatorConfirmations {
	verified := make(operatorConfirmations)
	batch := trust.BatchIdentity{NetworkID: l.identity.NetworkID, Root: root}
	for _, confirmation := range relayed[:min(len(relayed), trust.MaxConfirmations)] {
		if signer, isValid := batch.VerifyConfirmation(confirmation, l.client.operatorIndexes); isValid {
			verified[signer] = confirmation
		}
	}
	return verified
}

// hasRelayedQuorum reports whether a quorum of operators, that of gateway included, had about the height of tip and
// the set that signed it a moment ago. A transaction for such a tip has no stale or forged height or fee. That rests
// on the clock, so the tracker does not learn of it.
func (l *Ledger) hasRelayedQuorum(gateway *Endpoint, tip *lightclient.Header, confirmations operatorConfirmations) bool {
	if len(confirmations) == 0 || tip.ChangesValidators() || tip.Height() < l.tracker.GetVerifiedHeight() {
		return false
	}
	var supporters trust.Tally
	supporters.Add(gateway.party)
	for signer, confirmation := range confirmations {
		if trust.SupportsClaim(confirmation, l.ID(), trust.NewClaim(tip, bootclock.Time{}), time.Now()) {
			supporters.Add(signer)
		}
	}
	return l.isQuorum(supporters)
}

// findProvenParameters returns confirmed parameters of any age, or nil. Those of a tip that served only for signing
// become confirmed with the validator set, which saves a new wallet a quorum query.
func (l *Ledger) findProvenParameters(ctx context.Context) *protocol.LedgerParameters {
	cached := l.tipCache.latest.Load()
	if cached != nil && cached.purpose == forSigning &&
		l.confirmHeader(ctx, cached.tip.endpoint, cached.tip.header, getReuseCutoff()) == nil {
		return cached.tip.value
	}
	return l.tipCache.provenParameters.Load()
}
