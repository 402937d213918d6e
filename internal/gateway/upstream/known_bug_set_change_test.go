//go:build knownbugs

package upstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// No validator supplies the genesis set, as in release 0.2.0. The lying one answers first.
func TestKnownBugFirstSetChangeIsUnverifiedWithoutTheGenesisSet(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	kestrel := pair.Kestrel
	kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: kestrel.DeriveValidators(4, 4)})
	kestrel.CommitEmptyBlocks(2)
	validator := prunedValidator{ledger: kestrel}
	honest := alteringValidator{validator, func(*proofrelayv1.ListValidatorSetChangesResponse) { time.Sleep(200 * time.Millisecond) }}
	lying := alteringValidator{validator, func(page *proofrelayv1.ListValidatorSetChangesResponse) {
		for index, encoded := range page.GetHeaders() {
			header, _ := lightclient.DecodeHeader(encoded)
			for _, vote := range header.Commit.Votes {
				if vote != nil {
					vote.Signature[0] ^= 1
				}
			}
			page.Headers[index] = header.Encode()
		}
	}}
	source := openSourceWithValidators(t, pair, kestrel.DeriveValidators(4, 4), lying, honest, honest, honest)

	changes, err := source.DownloadSetChanges(t.Context(), kestrel.GetBlock(kestrel.Height()).Header)
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.NoError(t, changes[0].Verify(source.Identity(), kestrel.DeriveValidators(0, 4)), "BUG: the gateway serves an invalid set change")
}
