package transport

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

type verifiedHeader struct {
	*lightclient.Header
	encoded []byte
}

// VerifyHeader verifies a header of pool's ledger that endpoint supplied.
func VerifyHeader(ctx context.Context, pool *upstream.Pool, endpoint *upstream.Endpoint, encoded []byte, expectedHeight uint64) (*lightclient.Header, error) {
	header, err := pool.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, encoded)
	if err != nil {
		return nil, err
	}
	if header.Height() != expectedHeight {
		return nil, fmt.Errorf("header has height %d, expected %d", header.Height(), expectedHeight)
	}
	pool.RecordProvenHeight(header.Height())
	return header, nil
}

// downloadSetChanges returns the headers that lead the host's light client to the validator set of
// target, or the first apilimits.MaxRelayHeaders of them.
func (d *Downloader) downloadSetChanges(ctx context.Context, endpoint *upstream.Endpoint, lightClient *proofrelayv1.LightClientState, target *lightclient.Header) (changes [][]byte, err error) {
	if target.Height() <= lightClient.GetLatestHeight() || target.ValidatorsHash().String() == lightClient.GetValidatorsHash() {
		return nil, nil
	}
	request := &proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: lightClient.GetLatestHeight()}
	response, err := endpoint.Service.ListValidatorSetChanges(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	trustedHash := lightClient.GetValidatorsHash()
	var signers protocol.ValidatorSet
	for _, encoded := range response.Msg.GetHeaders() {
		change, err := lightclient.DecodeHeader(encoded)
		if err != nil {
			return nil, err
		}
		// A gap in the chain is not an error of this validator: lightClient is unproven too.
		if len(changes) == apilimits.MaxRelayHeaders || change.Height() >= target.Height() || change.ValidatorsHash().String() != trustedHash {
			break
		}
		if _, err = d.pool.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, encoded); errors.Is(err, lightclient.ErrUntrustedValidators) {
			err = d.verifyOlderChange(ctx, change, signers)
		}
		if err != nil {
			return nil, err
		}
		changes = append(changes, encoded)
		trustedHash, signers = change.NextValidatorsHash().String(), change.NextValidators
	}
	return changes, nil
}

// verifyOlderChange checks the commit of a change from before the set in network.toml. If signers is nil, it asks every
// endpoint for them, and fails if none supplies them.
func (d *Downloader) verifyOlderChange(ctx context.Context, change *lightclient.Header, signers protocol.ValidatorSet) error {
	if signers != nil {
		return change.Verify(d.pool.Ledger.Identity(), signers)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	send := func(ctx context.Context, endpoint *upstream.Endpoint) (protocol.ValidatorSet, error) {
		return downloadSigners(ctx, endpoint, change)
	}
	for response := range endpoints.AskAll(ctx, d.pool.Endpoints, send) {
		if response.Err == nil {
			return change.Verify(d.pool.Ledger.Identity(), response.Value)
		}
	}
	return fmt.Errorf("no endpoint supplies validator set %s, which signed the set change of height %d", change.ValidatorsHash(), change.Height())
}

// downloadSigners returns the set that has the validators_hash of change.
func downloadSigners(ctx context.Context, endpoint *upstream.Endpoint, change *lightclient.Header) (protocol.ValidatorSet, error) {
	isSigners := func(set protocol.ValidatorSet) bool {
		return set.Validate() == nil && lightclient.HashValidators(set) == change.ValidatorsHash()
	}
	for afterHeight := uint64(0); afterHeight < change.Height(); {
		page, err := endpoint.Service.ListValidatorSetChanges(ctx, connect.NewRequest(&proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: afterHeight}))
		if err != nil {
			return nil, err
		}
		if set := protocol.NewReader(page.Msg.GetGenesisValidators()).ReadValidatorSet("genesis_validators"); isSigners(set) {
			return set, nil
		}
		previousHeight := afterHeight
		for _, encoded := range page.Msg.GetHeaders() {
			earlier, err := lightclient.DecodeHeader(encoded)
			if err != nil {
				return nil, err
			}
			if isSigners(earlier.NextValidators) {
				return earlier.NextValidators, nil
			}
			afterHeight = earlier.Height()
		}
		if afterHeight <= previousHeight {
			break
		}
	}
	return nil, fmt.Errorf("no listed validator set has hash %s", change.ValidatorsHash())
}

// DownloadHeader returns validator's header at height. It does not verify the signatures.
func DownloadHeader(ctx context.Context, endpoint *upstream.Endpoint, height uint64) (*lightclient.Header, error) {
	response, err := endpoint.Service.GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: height}))
	if err != nil {
		return nil, err
	}
	header, err := lightclient.DecodeHeader(response.Msg.GetHeader())
	if err == nil && header.Height() != height {
		return nil, fmt.Errorf("header has height %d, expected %d", header.Height(), height)
	}
	return header, err
}
