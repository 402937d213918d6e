package relaypool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// replaceValidators replaces the whole remote set, and returns the header that announces the change.
func (f *fixture) replaceValidators(firstIndex int) *ledger.Relay {
	update := f.remote.BuildGovernance(protocol.ActionUpdateValidators, f.remote.DeriveValidators(firstIndex, 4), 0)
	f.remote.CommitTransactions(f.remote.SignOperation(0, update))
	for !f.remote.GetBlock(f.remote.Height()).Header.ChangesValidators() {
		f.remote.CommitEmptyBlocks(1)
	}
	return f.host.FetchHeader(f.remote.Height())
}

func TestHeaderFloodAddsOneHeaderToABlock(t *testing.T) {
	f := newFixture(t)
	f.remote.CommitEmptyBlocks(2 * ledger.MaxBlockHeaders)
	for height := uint64(1); height <= f.remote.Height(); height++ {
		f.requireOutcome(accepted, f.host.FetchHeader(height))
		require.LessOrEqual(t, len(f.pool.headers), ledger.MaxBlockHeaders)
	}
	require.Equal(t, []protocol.RelayKey{buildHeaderKey(f.remote.Height())}, f.commitCandidates())
	f.requireOutcome("unneeded_header", f.host.FetchHeader(5), f.host.FetchHeader(6))
	require.Empty(t, f.commitCandidates())
}

func TestOldProofHeightsCannotExcludeANewOne(t *testing.T) {
	f := newFixture(t)
	for batchIndex := range uint64(ledger.MaxBlockHeaders + 1) {
		sendPackets(f.remote, 0, distantTimeout)
		f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(0, batchIndex)))
	}
	f.requireOutcome("pool_full", f.host.FetchRelay(buildReceiveKey(0, 0), 2))
	f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(0, 0)))
	f.commitCandidates()
	require.Equal(t, ledger.MaxBlockHeaders+1, f.host.GetBlock(1).Counts.CreditedPackets)
}

func TestOldHeaderIsPooledOnlyWithAValidMessage(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.remote.CommitEmptyBlocks(1)
	f.requireOutcome(accepted, f.host.FetchHeader(3))
	f.commitCandidates()

	forged := relay.Message
	forged.Batch.FirstSequence++
	f.requireOutcome("invalid_proof", f.host.PrepareRelay(forged, relay.Body.Encoded))
	withoutHeader := f.buildUpload(newSender(), relay)
	withoutHeader.Headers = nil
	require.Equal(t, []string{"unknown_height"}, f.submitUpload(withoutHeader))

	f.requireOutcome(accepted, relay)
	require.Equal(t, []protocol.RelayKey{buildHeaderKey(2), relay.Key()}, f.commitCandidates())
}

func TestProofAboutToGoStaleIsNotAdmitted(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, 0, distantTimeout)
	old := f.fetchRelay(buildReceiveKey(0, 0))
	for range maxNewerHeights {
		f.remote.CommitEmptyBlocks(1)
		f.host.CommitRelays(f.host.FetchHeader(f.remote.Height()))
	}
	f.publishTip()
	f.requireOutcome("stale_height", old)
	f.requireOutcome(accepted, f.fetchRelay(old.Key()))
}

func TestForgedHeaderOccupiesNoHeight(t *testing.T) {
	for name, mutate := range map[string]func(*ledgertest.HeaderTemplate){
		"short of a quorum": func(template *ledgertest.HeaderTemplate) { template.SignerCount = 2 },
		"another ledger":    func(template *ledgertest.HeaderTemplate) { template.LedgerID = "falcon" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			template := f.remote.GetHeaderTemplate(1)
			mutate(&template)
			f.requireOutcome("invalid_header", f.host.PrepareHeader(f.remote.SignHeader(template)))
			f.requireOutcome(accepted, f.host.FetchHeader(1))
		})
	}
}

func TestChainOfSetChangesLandsInOneBlock(t *testing.T) {
	f := newFixture(t)
	first := f.replaceValidators(10)
	second := f.replaceValidators(20)
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))

	f.requireOutcome("untrusted_validators", second)
	f.requireOutcome("unknown_height", relay)
	f.requireOutcome(accepted, first, second, relay)
	require.Equal(t, []protocol.RelayKey{first.Key(), second.Key(), buildHeaderKey(f.remote.Height()), relay.Key()}, f.commitCandidates())
}

func TestEvidenceFreezesTheClientAndEmptiesThePool(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	header := f.remote.GetBlock(2).Header
	f.requireOutcome(accepted, relay)
	f.requireOutcome("invalid_evidence", f.host.PrepareEvidence(header, header))

	evidence := f.host.PrepareEvidence(header, f.remote.ForgeHeader(2, protocol.Trailer{ProtocolRoot: protocol.Hash{1}}))
	f.requireOutcome(accepted, evidence)
	require.Equal(t, []protocol.RelayKey{evidence.Key()}, f.commitCandidates())
	f.requireOutcome("client_frozen", relay)
	require.Empty(t, f.pool.ListCandidates(f.host.State()))
}
