package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A header is trusted after two steps.
//
//  1. verifySignatures: two thirds of a set signed it, and that set follows from the pinned one. This holds
//     however many endpoints lie, but anyone with the keys of a retired set passes it, at any height.
//  2. confirmHeader: a quorum of endpoints names the current set, and more than a third of that set is among
//     the signers. Failing that, a quorum must serve the same block.

// ConfirmationLifetime is how long a client relies on a quorum's word about the current validator set. Keys
// must stay secret for that long after they retire. Followers of events and deposits ask again for each page.
const ConfirmationLifetime = 30 * time.Second

// relayConfirmationTimeout bounds the delay of VerifyHeaderForRelay while no quorum is reachable.
const relayConfirmationTimeout = time.Second

// getReuseCutoff returns the time of the oldest claim that still counts.
func getReuseCutoff() time.Time { return time.Now().Add(-ConfirmationLifetime) }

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
	if _, isRecent := l.claims.findConfirmed(getReuseCutoff()); !isRecent && len(l.claims.refreshSlot) == 0 {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), relayConfirmationTimeout)
			defer cancel()
			_, _ = l.confirmSigningState(ctx, getReuseCutoff())
		}()
	}
	current, found := l.claims.findConfirmed(time.Time{})
	if found && header.Height() > current.height && header.ValidatorsHash() != current.validatorsHash &&
		!l.sets.isNewest(header.ValidatorsHash()) {
		return l.VerifyHeader(ctx, endpoint, encoded)
	}
	return header, nil
}

// GetValidators returns the set that signed header, which this Ledger must have verified.
func (l *Ledger) GetValidators(header *lightclient.Header) protocol.ValidatorSet {
	return l.sets.findSet(header.ValidatorsHash())
}

func (l *Ledger) verifySignatures(
	ctx context.Context, endpoint *Endpoint, encoded []byte,
) (*lightclient.Header, error) {
	signed, err := l.client.headerCache.decodeHeader(l.identity, encoded)
	if err != nil {
		return nil, err
	}
	if err := l.sets.checkNetworkID(signed.header); err != nil {
		return nil, err
	}
	signers := l.sets.findSigners(signed)
	if signers == nil {
		if signers, err = l.sets.downloadSet(ctx, endpoint, signed.header.ValidatorsHash()); err != nil {
			return nil, err
		}
	}
	if err := signed.verifyOnce(l.identity, signers); err != nil {
		return nil, err
	}
	return signed.header, nil
}

// confirmHeader checks a result of verifySignatures against what a quorum has claimed since cutoff.
func (l *Ledger) confirmHeader(
	ctx context.Context, endpoint *Endpoint, header *lightclient.Header, cutoff time.Time,
) error {
	const maxLagRounds = 3
	for round := 0; ; round++ {
		current, err := l.confirmSigningState(ctx, cutoff)
		switch {
		case err != nil:
		case header.Trailer.Version() == protocol.Version1 && current.activationHeight != 0 &&
			header.Height() >= current.activationHeight:
			err = fmt.Errorf("%w: header %d has protocol version 1, but ledger %s activated version 2 at height %d",
				lightclient.ErrInvalidHeader, header.Height(), l.ID(), current.activationHeight)
		case l.isSignedByCurrentSet(ctx, endpoint, header, current.validatorsHash):
		case header.Height() > current.height && round < maxLagRounds:
			// The set may have changed since the claims, or the other endpoints may lag by a moment.
			_ = sleepFor(ctx, time.Duration(round)*retryInterval)
			cutoff = time.Now()
			continue
		default:
			err = l.confirmBlockHash(ctx, header)
		}
		if err == nil {
			l.claims.recordVerifiedHeight(header.Height())
		}
		return err
	}
}

// isSignedByCurrentSet reports whether the signers of header must include an honest current validator. That
// keeps old blocks verifiable from a single archive after a change that replaced only some validators.
func (l *Ledger) isSignedByCurrentSet(
	ctx context.Context, endpoint *Endpoint, header *lightclient.Header, currentHash protocol.Hash,
) bool {
	if header.ValidatorsHash() == currentHash {
		return true
	}
	signers := l.GetValidators(header)
	current, err := l.sets.downloadSet(ctx, endpoint, currentHash)
	if err != nil {
		return false
	}
	var power uint64
	for _, voter := range header.ListVoters(signers) {
		power += current.GetPower(voter)
	}
	return current.ExceedsOneThird(power)
}

// confirmBlockHash succeeds if a quorum serves the block of header.
func (l *Ledger) confirmBlockHash(ctx context.Context, header *lightclient.Header) error {
	send := func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		served, err := downloadHeader(ctx, endpoint, header.Height())
		if err == nil && served.Hash() != header.Hash() {
			err = fmt.Errorf("block %d has hash %s", header.Height(), served.Hash())
		}
		return struct{}{}, err
	}
	// An endpoint that contradicts a forgery is not faulty, so this bypasses the pool's suspensions.
	timing := smallRequestTiming
	timing.InitialCount = l.countAwaitedAnswers(awaitQuorum)
	var confirmations endpointTally
	for answer := range endpoints.Ask(ctx, l.pool.ListInOrder(nil), timing, send) {
		if answer.Err == nil {
			confirmations = confirmations.addEndpoint(answer.Endpoint)
		}
		if l.isQuorum(confirmations) {
			return nil
		}
	}
	return errors.Join(ctx.Err(), fmt.Errorf("%w: a retired validator set signed block %d of %s, and only %d endpoints confirm its hash %s",
		ErrUnavailable, header.Height(), l.ID(), confirmations.countAll(), header.Hash()))
}

// downloadHeader returns an unverified header. Height 0 selects the latest.
func downloadHeader(ctx context.Context, endpoint *Endpoint, height uint64) (*lightclient.Header, error) {
	answer, err := getHeaderMethod.callAt(ctx, endpoint, &proofrelayv1.GetHeaderRequest{Height: height})
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(answer.GetHeader())
}

// confirmSigningState returns what a quorum has claimed since cutoff, and asks for claims if necessary.
func (l *Ledger) confirmSigningState(ctx context.Context, cutoff time.Time) (tipClaim, error) {
	confirmed, found := l.claims.findConfirmed(cutoff)
	if found {
		return confirmed, nil
	}
	select {
	case l.claims.refreshSlot <- struct{}{}:
		defer func() { <-l.claims.refreshSlot }()
	case <-ctx.Done():
		return confirmed, ctx.Err()
	}
	err := retryOnLag(ctx, func() error {
		err := queryQuorum(ctx, l, awaitQuorum, l.newClaimRequest(cutoff), func(struct{}) quorumAction {
			if confirmed, found = l.claims.findConfirmed(cutoff); found {
				return stopWaiting
			}
			return awaitAll
		})
		if err != nil || found {
			return err
		}
		cutoff = time.Now()
		return fmt.Errorf("%w: the endpoints of %s disagree about its current validator set", errLagging, l.ID())
	})
	return confirmed, err
}

// newClaimRequest returns a request that ensures that l.claims has a claim of its endpoint since cutoff.
func (l *Ledger) newClaimRequest(cutoff time.Time) request[struct{}] {
	return func(ctx context.Context, endpoint *Endpoint) (_ struct{}, err error) {
		switch {
		case l.claims.hasClaimSince(endpoint, cutoff):
		case endpoint.IsGateway():
			var answer *tipAnswer
			if answer, err = l.downloadGatewayTip(ctx, endpoint, cutoff, true); err == nil {
				l.claims.recordClaim(endpoint, answer.buildClaim())
			}
		default:
			requestTime := time.Now()
			var tip *lightclient.Header
			if tip, err = downloadHeader(ctx, endpoint, 0); err == nil {
				l.claims.recordClaim(endpoint, newTipClaim(tip, requestTime))
			}
		}
		return struct{}{}, err
	}
}
