package upstream

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// prunedValidator has only the tip and the set changes of ledger.
type prunedValidator struct {
	proofrelayv1connect.UnimplementedLedgerServiceHandler
	ledger *ledgertest.Ledger
}

func (v prunedValidator) WaitForBlock(
	context.Context, *connect.Request[proofrelayv1.WaitForBlockRequest],
) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	return connect.NewResponse(&proofrelayv1.WaitForBlockResponse{Height: v.ledger.Height()}), nil
}

func (v prunedValidator) GetHeader(
	_ context.Context, request *connect.Request[proofrelayv1.GetHeaderRequest],
) (*connect.Response[proofrelayv1.GetHeaderResponse], error) {
	if request.Msg.GetHeight() != 0 {
		return nil, connect.NewError(connect.CodeOutOfRange, sdkerr.ErrHistoryPruned)
	}
	return connect.NewResponse(&proofrelayv1.GetHeaderResponse{Header: v.ledger.GetBlock(v.ledger.Height()).Header.Encode()}), nil
}

func (v prunedValidator) ListValidatorSetChanges(
	_ context.Context, request *connect.Request[proofrelayv1.ListValidatorSetChangesRequest],
) (*connect.Response[proofrelayv1.ListValidatorSetChangesResponse], error) {
	page := new(proofrelayv1.ListValidatorSetChangesResponse)
	for height := request.Msg.GetAfterHeight() + 1; height <= v.ledger.Height(); height++ {
		if header := v.ledger.GetBlock(height).Header; header.ChangesValidators() {
			page.Headers = append(page.Headers, header.Encode())
		}
	}
	return connect.NewResponse(page), nil
}

// openSource returns a Source of Kestrel, each of whose validators answers as service does.
func openSource(t *testing.T, pair *ledgertest.Pair, service proofrelayv1connect.LedgerServiceHandler) *Source {
	return openSourceWithValidators(t, pair, nil, service, service, service, service)
}

// openSourceWithValidators returns a Source of Kestrel with one endpoint per service. Unless validators is nil,
// it replaces the genesis set in the network file.
func openSourceWithValidators(
	t *testing.T, pair *ledgertest.Pair, validators protocol.ValidatorSet, services ...proofrelayv1connect.LedgerServiceHandler,
) *Source {
	var urls []string
	for _, service := range services {
		_, handler := proofrelayv1connect.NewLedgerServiceHandler(service)
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	network := networkfile.Build(pair.Genesis, map[string][]string{"kestrel": urls, "osprey": urls})
	if validators != nil {
		network.Ledgers[0].Validators = validators
	}
	sdk, err := chain.New(network)
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return NewSource(t.Context(), sdk.Ledgers()[0], nil)
}

func TestSetChangesOfRetiredSetsNeedNoRetainedBlock(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	kestrel := pair.Kestrel
	for _, firstIndex := range []int{4, 8} {
		kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: kestrel.DeriveValidators(firstIndex, 4)})
		kestrel.CommitEmptyBlocks(2)
	}
	source := openSource(t, pair, prunedValidator{ledger: kestrel})

	changes, err := source.DownloadSetChanges(t.Context(), kestrel.GetBlock(kestrel.Height()).Header, nil)
	require.NoError(t, err)
	require.Len(t, changes, 2)
}

// alteringValidator applies alterPage to each page of set changes.
type alteringValidator struct {
	prunedValidator
	alterPage func(page *proofrelayv1.ListValidatorSetChangesResponse)
}

func (v alteringValidator) ListValidatorSetChanges(
	ctx context.Context, request *connect.Request[proofrelayv1.ListValidatorSetChangesRequest],
) (*connect.Response[proofrelayv1.ListValidatorSetChangesResponse], error) {
	response, err := v.prunedValidator.ListValidatorSetChanges(ctx, request)
	v.alterPage(response.Msg)
	return response, err
}

func TestSetChangesBeforeTheNetworkFilesSetHaveValidCommits(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	kestrel := pair.Kestrel
	for _, firstIndex := range []int{4, 8} {
		kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: kestrel.DeriveValidators(firstIndex, 4)})
		kestrel.CommitEmptyBlocks(2)
	}
	validator := prunedValidator{ledger: kestrel}
	honest := alteringValidator{validator, func(page *proofrelayv1.ListValidatorSetChangesResponse) {
		page.GenesisValidators = protocol.AppendValidatorSet(nil, kestrel.DeriveValidators(0, 4))
	}}
	for corruptIndex := range 2 {
		// The lying validator omits the genesis set, and its delay makes it complete the quorum.
		lying := alteringValidator{validator, func(page *proofrelayv1.ListValidatorSetChangesResponse) {
			if len(page.Headers) == 0 {
				return
			}
			time.Sleep(100 * time.Millisecond)
			header, _ := lightclient.DecodeHeader(page.Headers[corruptIndex])
			for _, vote := range header.Commit.Votes {
				if vote != nil {
					vote.Signature[0] ^= 1
				}
			}
			page.Headers[corruptIndex] = header.Encode()
		}}
		unimplemented := proofrelayv1connect.UnimplementedLedgerServiceHandler{}
		source := openSourceWithValidators(t, pair, kestrel.DeriveValidators(8, 4), honest, lying, unimplemented, unimplemented)

		changes, err := source.DownloadSetChanges(t.Context(), kestrel.GetBlock(kestrel.Height()).Header, nil)
		require.NoError(t, err)
		require.Len(t, changes, 2)
		for _, change := range changes {
			require.Equal(t, kestrel.GetBlock(change.Height()).Header.Encode(), change.Encoded)
		}
	}
}

func TestFirstSetChangeIsRefusedWithoutTheGenesisSet(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	kestrel := pair.Kestrel
	laterSet := kestrel.DeriveValidators(4, 4)
	kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: laterSet})
	kestrel.CommitEmptyBlocks(2)
	validator := prunedValidator{ledger: kestrel}
	source := openSourceWithValidators(t, pair, laterSet, validator, validator, validator, validator)

	_, err := source.DownloadSetChanges(t.Context(), kestrel.GetBlock(kestrel.Height()).Header, nil)
	require.ErrorContains(t, err, "no endpoint supplies validator set")
}

// pagingValidator lists 50 changes per page, and fails once it has listed remainingCount changes.
type pagingValidator struct {
	prunedValidator
	remainingCount *atomic.Int64
}

func (v pagingValidator) ListValidatorSetChanges(
	ctx context.Context, request *connect.Request[proofrelayv1.ListValidatorSetChangesRequest],
) (*connect.Response[proofrelayv1.ListValidatorSetChangesResponse], error) {
	response, _ := v.prunedValidator.ListValidatorSetChanges(ctx, request)
	response.Msg.Headers = response.Msg.Headers[:min(len(response.Msg.Headers), 50)]
	if v.remainingCount.Add(-int64(len(response.Msg.Headers))) < 0 {
		return nil, connect.NewError(connect.CodeInternal, errors.New("remainingCount is exhausted"))
	}
	return response, nil
}

func TestSetChangeDownloadKeepsItsProgress(t *testing.T) {
	const changeCount = 3 * setChangesPerStep
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	kestrel := pair.Kestrel
	for index := range changeCount {
		kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: kestrel.DeriveValidators(index+1, 4)})
		kestrel.CommitEmptyBlocks(2)
	}
	tip := kestrel.GetBlock(kestrel.Height()).Header
	validator := pagingValidator{prunedValidator{ledger: kestrel}, new(atomic.Int64)}
	source := openSourceWithValidators(t, pair, nil, validator)

	// No call can list all changes.
	var changes []*Header
	for attempt := 0; changes == nil; attempt++ {
		require.Less(t, attempt, 3)
		validator.remainingCount.Store(100)
		changes, _ = source.DownloadSetChanges(t.Context(), tip, nil)
	}
	require.Len(t, changes, changeCount)

	validator.remainingCount.Store(100)
	earlier, err := source.DownloadSetChanges(t.Context(), kestrel.GetBlock(changes[9].Height()).Header, nil)
	require.NoError(t, err)
	require.Equal(t, changes[:10], earlier)

	validator.remainingCount.Store(0)
	repeated, err := openSourceWithValidators(t, pair, nil, validator).DownloadSetChanges(t.Context(), tip, changes)
	require.NoError(t, err)
	require.Equal(t, changes, repeated)
}
