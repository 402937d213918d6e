package lightclient_test

import (
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// newSource returns a ledger of 6 validators whose block 1 has a bundle and whose header 2 changes
// the set.
func newSource(t testing.TB) *ledgertest.Ledger {
	source := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 6}).Kestrel
	source.CommitTransactions(source.SignOperation(0, source.BuildGovernance(protocol.ActionUpdateValidators, source.DeriveValidators(10, 4), 0)))
	source.CommitEmptyBlocks(1)
	return source
}

// verifyEncoded passes header through its encoding, and verifies it against the genesis set.
func verifyEncoded(source *ledgertest.Ledger, header *lightclient.Header) error {
	decoded, err := lightclient.DecodeHeader(header.Encode())
	if err != nil {
		return err
	}
	return decoded.Verify(source.Parameters.Identity(), source.GetBlock(0).State.Validators())
}

func TestHeaderNeedsQuorumOfTrustedSetOnThisLedger(t *testing.T) {
	source := newSource(t)
	for name, testCase := range map[string]struct {
		mutate   func(*ledgertest.HeaderTemplate)
		expected error
	}{
		"more than two thirds": {func(template *ledgertest.HeaderTemplate) { template.SignerCount = 5 }, nil},
		"exactly two thirds":   {func(template *ledgertest.HeaderTemplate) { template.SignerCount = 4 }, lightclient.ErrInvalidHeader},
		"other ledger":         {func(template *ledgertest.HeaderTemplate) { template.LedgerID = "osprey" }, lightclient.ErrInvalidHeader},
		"other set":            {func(template *ledgertest.HeaderTemplate) { template.Validators = template.NextValidators }, lightclient.ErrUntrustedValidators},
	} {
		template := source.GetHeaderTemplate(2)
		testCase.mutate(&template)
		require.ErrorIs(t, verifyEncoded(source, source.SignHeader(template)), testCase.expected, name)
	}
}

func TestAlteredHeaderIsInvalid(t *testing.T) {
	source := newSource(t)
	for name, mutate := range map[string]func(*lightclient.Header){
		"height":           func(header *lightclient.Header) { header.Consensus.Height, header.Commit.Height = 3, 3 },
		"round":            func(header *lightclient.Header) { header.Commit.Round++ },
		"protocol root":    func(header *lightclient.Header) { header.Trailer.ProtocolRoot[0] ^= 1 },
		"balances root":    func(header *lightclient.Header) { header.Trailer.BalancesRoot[0] ^= 1 },
		"events root":      func(header *lightclient.Header) { header.Trailer.EventsRoot[0] ^= 1 },
		"missing next set": func(header *lightclient.Header) { header.NextValidators = nil },
		"other next set":   func(header *lightclient.Header) { header.NextValidators = header.NextValidators[1:] },
		"other commit": func(header *lightclient.Header) {
			header.Commit = source.ForgeHeader(2, protocol.Trailer{}).Commit
		},
		"surplus signature": func(header *lightclient.Header) {
			header.Commit.Votes[5].Signature[0] ^= 1
		},
		"repeated signer": func(header *lightclient.Header) {
			header.Commit.Votes = slices.Repeat(header.Commit.Votes[:1], 6)
		},
	} {
		header := source.SignHeader(source.GetHeaderTemplate(2))
		mutate(header)
		require.ErrorIs(t, verifyEncoded(source, header), lightclient.ErrInvalidHeader, name)
	}

	unchanged := source.GetBlock(1).Header
	unchanged.NextValidators = source.State().Validators()
	require.ErrorContains(t, verifyEncoded(source, unchanged), "the set does not change")
}

func TestHyperbridgeOnlyLastItemProvesAsTrailer(t *testing.T) {
	source := newSource(t)
	template := source.GetHeaderTemplate(1)
	template.Items = nil
	buildTrailer := func(index int) protocol.Trailer {
		trailer := source.GetBlock(1).Trailer
		trailer.ProtocolRoot = protocol.Hash{byte(index)}
		return trailer
	}
	for lastIndex := range 18 {
		template.Items = append(template.Items, buildTrailer(lastIndex).Encode())
		header := source.SignHeader(template)
		require.NoError(t, verifyEncoded(source, header))

		// CometBFT's own inclusion proof of every item, each of which is a well-formed trailer.
		for index := range template.Items {
			header.Trailer = buildTrailer(index)
			header.TrailerPath = nil
			for _, sibling := range cmttypes.ToTxs(template.Items).Proof(index).Proof.Aunts {
				header.TrailerPath = append(header.TrailerPath, protocol.Hash(sibling))
			}
			require.Equal(t, index == lastIndex, verifyEncoded(source, header) == nil, "item %d of %d", index, lastIndex+1)
		}
		header.TrailerPath = append(header.TrailerPath, protocol.Hash{})
		require.ErrorIs(t, verifyEncoded(source, header), lightclient.ErrInvalidHeader, "a path beyond the root")
	}
}

func TestHyperbridgeUserTransactionIsNotTrailer(t *testing.T) {
	block := newSource(t).GetBlock(1)
	// An inline bundle item of exactly a trailer's size.
	bundle := protocol.BlockItem{Kind: protocol.ItemBundle, Body: block.Trailer.Encode()[3:]}
	for _, item := range [][]byte{bundle.Encode(), block.Block.Bundles[0].Transactions[0].Encoded} {
		_, err := lightclient.NewHeader(lightclient.FinalizedBlock{Items: [][]byte{item}})
		require.ErrorContains(t, err, "expected 255")
	}
}

func TestEventsMustBeCompleteAndInOrder(t *testing.T) {
	block := newSource(t).GetBlock(1)
	first := block.Events[0]
	second := block.Events[1]
	require.NoError(t, block.Header.VerifyEvents([]protocol.EncodedEvent{{Kind: first.Kind, BodyHash: first.BodyHash}, {Kind: second.Kind, Body: second.Body}}))
	for name, events := range map[string][]protocol.EncodedEvent{
		"omitted":                     {second},
		"swapped":                     {second, first},
		"repeated":                    {first, second, second},
		"hidden under another kind":   {{Kind: protocol.EventBatchSent, BodyHash: first.BodyHash}, second},
		"other body with a true hash": {{Kind: first.Kind, BodyHash: first.BodyHash, Body: []byte{0}}, second},
	} {
		require.ErrorIs(t, block.Header.VerifyEvents(events), lightclient.ErrInvalidProof, name)
	}
}

func TestHeadersOfDifferentHeightsAreNotEvidence(t *testing.T) {
	source := newSource(t)
	trusted := source.GetBlock(0).State.Validators()
	header := source.GetBlock(1).Header
	require.NoError(t, lightclient.VerifyEvidence(source.Parameters.Identity(), trusted, header, source.ForgeHeader(1, protocol.Trailer{})))
	require.ErrorIs(t, lightclient.VerifyEvidence(source.Parameters.Identity(), trusted, header, source.GetBlock(2).Header), lightclient.ErrInvalidEvidence)
}

func FuzzVerifyHeader(f *testing.F) {
	source := newSource(f)
	trusted := source.GetBlock(0).State.Validators()
	f.Add(source.GetBlock(1).Header.Encode())
	f.Add(source.GetBlock(2).Header.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = lightclient.DecodeHeader(encoded) })
		header, err := lightclient.DecodeHeader(encoded)
		if err != nil {
			return
		}
		require.Equal(t, encoded, header.Encode())
		require.Error(t, lightclient.VerifyEvidence(source.Parameters.Identity(), trusted, header, source.GetBlock(1).Header))
		if header.Verify(source.Parameters.Identity(), trusted) == nil {
			authentic := source.GetBlock(header.Height()).Header
			require.Equal(t, authentic.Trailer, header.Trailer)
			require.Equal(t, authentic.NextValidators, header.NextValidators)
		}
	})
}
