package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// signUnapprovedOperations returns copies of a governance operation with one valid approval, each
// of which costs a signature verification in execution.
func signUnapprovedOperations(host *ledgertest.Ledger, count int) []protocol.SignedTransaction {
	governance := host.BuildGovernance(protocol.ActionUpdateValidators, host.DeriveValidators(0, 1), 0)
	governance.Approvals = governance.Approvals[:1]
	return slices.Repeat([]protocol.SignedTransaction{host.SignOperation(0, governance)}, count)
}

func TestBlockWithTooManyGovernanceOperationsIsInvalid(t *testing.T) {
	host := newFixture(t).Kestrel
	bundle := host.BuildBundle(signUnapprovedOperations(host, protocol.MaxBundleTransactions)...)
	_, err := host.State().Execute(&ledger.Block{Bundles: slices.Repeat([]*ledger.Bundle{bundle}, 300)})
	require.ErrorContains(t, err, "4096 governance operations")
}

func TestFailedGovernanceOperationsUseNoRoomInAProposal(t *testing.T) {
	const halfBundle = protocol.MaxBundleTransactions / 2
	host := newFixture(t).Kestrel
	candidates := new(ledger.Block)
	for range 3 {
		transactions := signUnapprovedOperations(host, halfBundle)
		for range halfBundle {
			transactions = append(transactions, host.SignOperation(0, host.BuildTransfer(1)))
		}
		candidates.Bundles = append(candidates.Bundles, host.BuildBundle(transactions...))
	}
	block, _ := host.CommitProposal(candidates, ledger.ProposalOptions{})
	require.Equal(t, 3*halfBundle, block.Counts.SentPackets)
	require.Zero(t, len(block.Skipped))
}
