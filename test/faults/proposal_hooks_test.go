package faults_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// Misbehaviors of a proposer.
const (
	wrongRoot       = "wrong_root"
	forgedSignature = "forged_signature"
	redundantRelay  = "redundant_relay"
	withheldBody    = "withheld_body"
	censoredBlock   = "censored_block"
)

// proposalBuilders return altered block items, or nil if block gives no occasion for the behavior.
var proposalBuilders = map[string]func(parent *ledger.State, block *ledger.Block, items [][]byte) [][]byte{
	wrongRoot:       alterRoot,
	forgedSignature: forgeTransfer,
	redundantRelay:  repeatRelay,
	withheldBody:    withholdBody,
	censoredBlock:   dropTransactions,
}

// byzantineHooks supplies validatortest.Hooks. It logs each misbehavior, with its name as the message.
type byzantineHooks struct {
	identity  protocol.LedgerIdentity
	key       protocol.PrivateKey
	behaviors []string
	logger    *slog.Logger
	// alteredCount selects the behavior of the next altered proposal.
	alteredCount int
}

func (h *byzantineHooks) AlterProposal(parent *ledger.State, block *ledger.Block, items [][]byte) [][]byte {
	behavior := h.behaviors[h.alteredCount%len(h.behaviors)]
	buildProposal := proposalBuilders[behavior]
	if buildProposal == nil {
		return items
	}
	altered := buildProposal(parent, block, items)
	if altered == nil {
		return items
	}
	h.alteredCount++
	h.logger.Info(behavior, "height", parent.Height()+1, "data_hash", fmt.Sprintf("%X", cmttypes.ToTxs(altered).Hash()))
	return altered
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// encodeBundles returns a block of only bundles, whose trailer matches its execution.
func encodeBundles(parent *ledger.State, proposer protocol.Address, inlineBodies bool, bundles ...*ledger.Bundle) [][]byte {
	block := &ledger.Block{Proposer: proposer, Bundles: bundles}
	trailer := mustSucceed(parent.Execute(block)).Trailer
	if inlineBodies {
		return ledgertest.EncodeInlineItems(block, trailer)
	}
	return block.EncodeItems(trailer)
}

func prepareBundle(parent *ledger.State, transactions ...protocol.SignedTransaction) *ledger.Bundle {
	return mustSucceed(parent.Parameters().PrepareBundle(protocol.EncodeBundle(transactions)))
}

func alterRoot(_ *ledger.State, block *ledger.Block, items [][]byte) [][]byte {
	trailer := mustSucceed(ledger.DecodeItems(items)).Trailer
	trailer.ProtocolRoot[0] ^= 1
	return ledgertest.EncodeInlineItems(block, trailer)
}

// forgeTransfer redirects a pooled transfer to the proposer, and keeps the original signature.
func forgeTransfer(parent *ledger.State, block *ledger.Block, _ [][]byte) [][]byte {
	for _, bundle := range block.Bundles {
		for index := range bundle.Transactions {
			original := bundle.Transactions[index].Encoded
			forged := mustSucceed(protocol.DecodeTransaction(original))
			// A k-of-n transaction has another signature format.
			if transfer, isTransfer := forged.Operation.(*protocol.Transfer); isTransfer && forged.Multisig == nil {
				transfer.Receiver = block.Proposer
				signature := original.Signature()
				return encodeBundles(parent, block.Proposer, true, prepareBundle(parent, append(forged.AppendSignedBytes(nil), signature[:]...)))
			}
		}
	}
	return nil
}

// repeatRelay keeps the trailer, which would be right if the repeated message were ignored.
func repeatRelay(_ *ledger.State, block *ledger.Block, items [][]byte) [][]byte {
	if len(block.Relays) == 0 {
		return nil
	}
	lastIndex := len(block.Relays) - 1
	return slices.Insert(items, lastIndex, items[lastIndex])
}

// withholdBody returns a valid compact block that names a bundle which no validator stores.
func withholdBody(parent *ledger.State, block *ledger.Block, _ [][]byte) [][]byte {
	if len(block.Bundles) == 0 {
		return nil
	}
	pooled := block.Bundles[0].Transactions[0].Encoded
	return encodeBundles(parent, block.Proposer, false, prepareBundle(parent, pooled, pooled))
}

// dropTransactions returns a valid, empty block.
func dropTransactions(parent *ledger.State, block *ledger.Block, _ [][]byte) [][]byte {
	if len(block.Bundles) == 0 {
		return nil
	}
	return encodeBundles(parent, block.Proposer, true)
}

func TestForgerSkipsOtherOperations(t *testing.T) {
	source := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	opening := source.SignOperation(0, &protocol.OpenChannel{FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)})
	block := &ledger.Block{Proposer: protocol.Address{7}, Bundles: []*ledger.Bundle{source.BuildBundle(opening)}}
	require.Nil(t, forgeTransfer(source.State(), block, nil))

	block.Bundles = append(block.Bundles, source.BuildBundle(source.SignOperation(1, source.BuildTransfer(7))))
	require.NotEmpty(t, forgeTransfer(source.State(), block, nil))
}
