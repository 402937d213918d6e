package client

import (
	"context"
	"fmt"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// ConfirmationLifetime is how long a client relies on a quorum's word about the current validator set. Keys
// must stay secret for that long after they retire. Followers of events and deposits ask again for each page.
const ConfirmationLifetime = trust.ConfirmationLifetime

// relayConfirmationTimeout bounds the delay of VerifyHeaderForRelay while no quorum is reachable.
const relayConfirmationTimeout = time.Second

// HeaderCache remembers whether an encoded header has valid signatures of the set that it names. Clients that share
// one still decide by themselves whether they trust that set.
type HeaderCache = trust.HeaderCache

// NewHeaderCache returns an empty cache of bounded size, for WithHeaderCache.
func NewHeaderCache() *HeaderCache { return trust.NewHeaderCache() }

// getReuseCutoff returns the time of the oldest claim that still counts.
func getReuseCutoff() bootclock.Time { return bootclock.Now().Add(-ConfirmationLifetime) }

// VerifyHeader decodes and verifies a header of this ledger, which the caller must not modify. If its
// validator set is not yet known, the set changes are downloaded from endpoint, which supplied the header.
func (l *Ledger) VerifyHeader(ctx context.Context, endpoint *Endpoint, encoded []byte) (*lightclient.Header, error) {
	header, err := l.verifySignatures(ctx, endpoint, encoded)
	if err == nil {
		err = l.confirmHeader(ctx, endpoint, header, getReuseCutoff())
	}
	if err != nil {
		return nil, err
	}
	return header, nil
}

// VerifyHeaderForRelay is VerifyHeader for a header that the other ledger's light client verifies again. It
// waits for other endpoints only if they have already reported that the header's set is retired. One reachable
// endpoint thus suffices to relay, at the price that it can pass a forged header.
func (l *Ledger) VerifyHeaderForRelay(
	ctx context.Context, endpoint *Endpoint, encoded []byte,
) (*lightclient.Header, error) {
	header, err := l.verifySignatures(ctx, endpoint, encoded)
	if err != nil {
		return nil, err
	}
	if _, isRecent := l.tracker.FindConfirmed(getReuseCutoff()); !isRecent && len(l.confirmationSlot) == 0 {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), relayConfirmationTimeout)
			defer cancel()
			_ = l.confirmCurrentSet(ctx)
		}()
	}
	// The change to a successor voids the confirmation, so a later header of another set is probably forged.
	current, found := l.tracker.FindConfirmed(bootclock.Time{})
	if found && header.Height() > current.Height && header.ValidatorsHash() != current.ValidatorsHash {
		return l.VerifyHeader(ctx, endpoint, encoded)
	}
	return header, nil
}

// VerifyHeaderSignatures is VerifyHeader without asking other endpoints, so retired keys can pass it. The caller must
// have a quorum confirm the header's hash.
func (l *Ledger) VerifyHeaderSignatures(ctx context.Context, endpoint *Endpoint, encoded []byte) (*lightclient.Header, error) {
	return l.verifySignatures(ctx, endpoint, encoded)
}

// GetValidators returns the set that signed header, which this Ledger must have verified.
func (l *Ledger) GetValidators(header *lightclient.Header) protocol.ValidatorSet {
	return l.tracker.FindSet(header.ValidatorsHash())
}

// IsQuorum reports whether agreeing, which are endpoints of this Ledger, are assumed to include an honest one.
func (l *Ledger) IsQuorum(agreeing []*Endpoint) bool {
	var tally trust.Tally
	for _, endpoint := range agreeing {
		tally.Add(endpoint.party)
	}
	return l.roster.IsQuorum(tally)
}

// verifySignatures is step 1 of package trust, which retired keys pass.
func (l *Ledger) verifySignatures(ctx context.Context, endpoint *Endpoint, encoded []byte) (*lightclient.Header, error) {
	return l.tracker.VerifySignatures(l.client.headerCache, encoded, listSetChanges(ctx, endpoint))
}

// confirmHeader is step 2. It checks a result of verifySignatures against what a quorum has claimed since cutoff.
func (l *Ledger) confirmHeader(
	ctx context.Context, endpoint *Endpoint, header *lightclient.Header, cutoff bootclock.Time,
) error {
	l.confirmThroughGateway(ctx, endpoint, cutoff)
	current, err := l.confirmSigningState(ctx, cutoff)
	if err == nil {
		err = checkProtocolVersion(header, current)
	}
	if err == nil && !l.tracker.HasHonestSigner(header, current, listSetChanges(ctx, endpoint)) {
		err = l.confirmBlockHash(ctx, header)
	}
	if err == nil {
		l.tracker.RecordVerifiedHeight(header.Height())
	}
	return err
}

// checkProtocolVersion refuses a header of version 1 after that version's end, because such a header names no network.
func checkProtocolVersion(header *lightclient.Header, current trust.Claim) error {
	if header.Trailer.Version() == protocol.Version1 && current.ActivationHeight != 0 && header.Height() >= current.ActivationHeight {
		return fmt.Errorf("%w: header %d has protocol version 1, but the ledger activated version 2 at height %d",
			lightclient.ErrInvalidHeader, header.Height(), current.ActivationHeight)
	}
	return nil
}

// downloadHeader returns an unverified header. Height 0 selects the latest.
func downloadHeader(ctx context.Context, endpoint *Endpoint, height uint64) (*lightclient.Header, error) {
	answer, err := getHeaderMethod.callAt(ctx, endpoint, &proofrelayv1.GetHeaderRequest{Height: height})
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(answer.GetHeader())
}

// confirmCurrentSet ensures a confirmation that later results can use. It sends no request while there is one.
func (l *Ledger) confirmCurrentSet(ctx context.Context) error {
	_, err := l.confirmSigningState(ctx, getReuseCutoff())
	return err
}

// confirmSigningState returns what a quorum has claimed since cutoff, and asks for claims if necessary.
func (l *Ledger) confirmSigningState(ctx context.Context, cutoff bootclock.Time) (trust.Claim, error) {
	// The caller may have chosen cutoff before a suspension, and downloaded its header afterwards.
	if reuseCutoff := getReuseCutoff(); cutoff.Before(reuseCutoff) {
		cutoff = reuseCutoff
	}
	confirmed, found := l.tracker.FindConfirmed(cutoff)
	if found {
		return confirmed, nil
	}
	select {
	case l.confirmationSlot <- struct{}{}:
		defer func() { <-l.confirmationSlot }()
	case <-ctx.Done():
		return confirmed, ctx.Err()
	}
	err := retryQuery(ctx, func() error {
		err := collectQuorum(ctx, l, awaitQuorum, l.newClaimRequest(cutoff), func(*Endpoint, struct{}) quorumAction {
			if confirmed, found = l.tracker.FindConfirmed(cutoff); found {
				return stopWaiting
			}
			return awaitAll
		})
		if err != nil || found {
			return err
		}
		cutoff = bootclock.Now()
		return fmt.Errorf("%w: the endpoints of %s disagree about its current validator set", errLagging, l.ID())
	})
	return confirmed, err
}

// newClaimRequest returns a request that asks for a claim, unless one of its endpoint's party counts since cutoff.
func (l *Ledger) newClaimRequest(cutoff bootclock.Time) request[struct{}] {
	return func(ctx context.Context, endpoint *Endpoint) (_ struct{}, err error) {
		switch _, isCounted := l.tracker.FindClaim(endpoint.party, cutoff); {
		case isCounted:
		case endpoint.IsGateway():
			var answer *tipAnswer
			if answer, err = l.downloadGatewayTip(ctx, endpoint, cutoff, &proofrelayv1.GetTipsRequest{OmitProofs: true}); err == nil {
				l.tracker.RecordClaim(endpoint.party, trust.ConvertTip(answer.LedgerTip, answer.requestTime))
			}
		default:
			requestTime := bootclock.Now()
			var tip *lightclient.Header
			if tip, err = downloadHeader(ctx, endpoint, 0); err == nil {
				l.tracker.RecordClaim(endpoint.party, trust.NewClaim(tip, requestTime))
			}
		}
		return struct{}{}, err
	}
}

// findHighestClaim returns an endpoint of the party with the highest claim since cutoff, or nil, and the higher of
// its height and the verified one.
func (l *Ledger) findHighestClaim(cutoff bootclock.Time) (height uint64, claimant *Endpoint) {
	for _, endpoint := range l.pool.ListInOrder(nil) {
		if claim, isCounted := l.tracker.FindClaim(endpoint.party, cutoff); isCounted && claim.Height > height {
			height = claim.Height
			claimant = endpoint
		}
	}
	return max(height, l.tracker.GetVerifiedHeight()), claimant
}
