package chain

import (
	"context"
	"fmt"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// ConfirmationLifetime is how long a client relies on a quorum's word about the current validator set. Keys
// must stay secret for that long after they retire. Followers of events and deposits ask again for each page.
const ConfirmationLifetime = trust.ConfirmationLifetime

// relayConfirmationTimeout bounds the delay of VerifyHeaderForRelay while no quorum is reachable.
const relayConfirmationTimeout = time.Second

// GetReuseCutoff returns the time of the oldest claim that still counts.
func GetReuseCutoff() bootclock.Time { return bootclock.Now().Add(-ConfirmationLifetime) }

// VerifyHeader decodes and verifies a header of this ledger, which the caller must not modify. If its
// validator set is not yet known, the set changes are downloaded from endpoint, which supplied the header.
func (l *Ledger) VerifyHeader(ctx context.Context, endpoint *remote.Endpoint, encoded []byte) (*lightclient.Header, error) {
	header, err := l.VerifyHeaderSignatures(ctx, endpoint, encoded)
	if err == nil {
		err = l.ConfirmHeader(ctx, endpoint, header, GetReuseCutoff())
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
	ctx context.Context, endpoint *remote.Endpoint, encoded []byte,
) (*lightclient.Header, error) {
	header, err := l.VerifyHeaderSignatures(ctx, endpoint, encoded)
	if err != nil {
		return nil, err
	}
	if _, isRecent := l.Tracker.FindConfirmed(GetReuseCutoff()); !isRecent && len(l.confirmationSlot) == 0 {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), relayConfirmationTimeout)
			defer cancel()
			_ = l.ConfirmCurrentSet(ctx)
		}()
	}
	// The change to a successor voids the confirmation, so a later header of another set is probably forged.
	current, found := l.Tracker.FindConfirmed(bootclock.Time{})
	if found && header.Height() > current.Height && header.ValidatorsHash() != current.ValidatorsHash {
		return l.VerifyHeader(ctx, endpoint, encoded)
	}
	return header, nil
}

// GetValidators returns the set that signed header, which this Ledger must have verified.
func (l *Ledger) GetValidators(header *lightclient.Header) protocol.ValidatorSet {
	return l.Tracker.FindSet(header.ValidatorsHash())
}

// VerifyHeaderSignatures is VerifyHeader without asking other endpoints. That is step 1 of package trust, which retired keys
// pass. The caller must have a quorum confirm the header's hash.
func (l *Ledger) VerifyHeaderSignatures(ctx context.Context, endpoint *remote.Endpoint, encoded []byte) (*lightclient.Header, error) {
	return l.Tracker.VerifySignatures(l.client.headerCache, encoded, remote.ListSetChanges(ctx, endpoint))
}

// ConfirmHeader is step 2. It checks a result of VerifyHeaderSignatures against what a quorum has claimed since cutoff.
func (l *Ledger) ConfirmHeader(
	ctx context.Context, endpoint *remote.Endpoint, header *lightclient.Header, cutoff bootclock.Time,
) error {
	l.ConfirmThroughGateway(ctx, endpoint, cutoff)
	current, err := l.ConfirmSigningState(ctx, cutoff)
	if err == nil {
		err = checkProtocolVersion(header, current)
	}
	if err == nil && !l.Tracker.HasHonestSigner(header, current, remote.ListSetChanges(ctx, endpoint)) {
		err = l.confirmBlockHash(ctx, header)
	}
	if err == nil {
		l.Tracker.RecordVerifiedHeight(header.Height())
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

// ConfirmCurrentSet ensures a confirmation that later results can use. It sends no request while there is one.
func (l *Ledger) ConfirmCurrentSet(ctx context.Context) error {
	_, err := l.ConfirmSigningState(ctx, GetReuseCutoff())
	return err
}

// ConfirmSigningState returns what a quorum has claimed since cutoff, and asks for claims if necessary.
func (l *Ledger) ConfirmSigningState(ctx context.Context, cutoff bootclock.Time) (trust.Claim, error) {
	// The caller may have chosen cutoff before a suspension, and downloaded its header afterwards.
	if reuseCutoff := GetReuseCutoff(); cutoff.Before(reuseCutoff) {
		cutoff = reuseCutoff
	}
	confirmed, found := l.Tracker.FindConfirmed(cutoff)
	if found {
		return confirmed, nil
	}
	select {
	case l.confirmationSlot <- struct{}{}:
		defer func() { <-l.confirmationSlot }()
	case <-ctx.Done():
		return confirmed, ctx.Err()
	}
	err := remote.RetryQuery(ctx, func() error {
		err := remote.CollectQuorum(ctx, l.Group, remote.AwaitQuorum, l.NewClaimRequest(cutoff), func(*remote.Endpoint, struct{}) remote.QuorumAction {
			if confirmed, found = l.Tracker.FindConfirmed(cutoff); found {
				return remote.StopWaiting
			}
			return remote.AwaitAll
		})
		if err != nil || found {
			return err
		}
		cutoff = bootclock.Now()
		return fmt.Errorf("%w: the endpoints of %s disagree about its current validator set", sdkerr.ErrLagging, l.ID())
	})
	return confirmed, err
}

// NewClaimRequest returns a request that asks for a claim, unless one of its endpoint's party counts since cutoff.
func (l *Ledger) NewClaimRequest(cutoff bootclock.Time) remote.Request[struct{}] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (_ struct{}, err error) {
		switch _, isCounted := l.Tracker.FindClaim(endpoint.Party, cutoff); {
		case isCounted:
		case endpoint.IsGateway():
			var answer *remote.TipAnswer
			if answer, err = l.downloadGatewayTip(ctx, endpoint, cutoff, &proofrelayv1.GetTipsRequest{OmitProofs: true}); err == nil {
				l.Tracker.RecordClaim(endpoint.Party, trust.ConvertTip(answer.LedgerTip, answer.RequestTime))
			}
		default:
			requestTime := bootclock.Now()
			var tip *lightclient.Header
			if tip, err = remote.DownloadHeader(ctx, endpoint, 0); err == nil {
				l.Tracker.RecordClaim(endpoint.Party, trust.NewClaim(tip, requestTime))
			}
		}
		return struct{}{}, err
	}
}

// findHighestClaim returns an endpoint of the party with the highest claim since cutoff, or nil, and the higher of
// its height and the verified one.
func (l *Ledger) findHighestClaim(cutoff bootclock.Time) (height uint64, claimant *remote.Endpoint) {
	for _, endpoint := range l.Pool.ListInOrder(nil) {
		if claim, isCounted := l.Tracker.FindClaim(endpoint.Party, cutoff); isCounted && claim.Height > height {
			height = claim.Height
			claimant = endpoint
		}
	}
	return max(height, l.Tracker.GetVerifiedHeight()), claimant
}
