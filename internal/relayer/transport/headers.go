package transport

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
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
	for _, encoded := range response.Msg.GetHeaders() {
		change, err := lightclient.DecodeHeader(encoded)
		if err != nil {
			return nil, err
		}
		// A gap in the chain is not an error of this validator: lightClient is unproven too.
		if len(changes) == apilimits.MaxRelayHeaders || change.Height() >= target.Height() || change.ValidatorsHash().String() != trustedHash {
			break
		}
		// Only the host can check the signatures of a set that precedes the one in network.toml.
		if _, err := d.pool.Ledger.VerifyHeaderForRelay(ctx, endpoint.Endpoint, encoded); err != nil && !errors.Is(err, lightclient.ErrUntrustedValidators) {
			return nil, err
		}
		changes = append(changes, encoded)
		trustedHash = change.NextValidatorsHash().String()
	}
	return changes, nil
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
