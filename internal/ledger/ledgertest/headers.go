package ledgertest

import (
	"time"

	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/cometconvert"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DeriveValidators returns validatorCount of the ledger's validators, each with power 10, starting at
// firstIndex. Genesis has those from index 0.
func (l *Ledger) DeriveValidators(firstIndex, validatorCount int) protocol.ValidatorSet {
	l.t.Helper()
	validators := make([]protocol.Validator, validatorCount)
	for offset := range validators {
		key := deriveKey(l.ID, firstIndex+offset)
		l.validatorKeys[key.PublicKey()] = key
		validators[offset] = protocol.Validator{PublicKey: key.PublicKey(), Power: 10}
	}
	set, err := protocol.NewValidatorSet(validators)
	require.NoError(l.t, err)
	return set
}

// GetValidatorKey returns the private key of a validator from DeriveValidators.
func (l *Ledger) GetValidatorKey(publicKey protocol.PublicKey) protocol.PrivateKey {
	return l.validatorKeys[publicKey]
}

// HeaderTemplate is the input of SignHeader. A test changes its fields to forge a header.
type HeaderTemplate struct {
	LedgerID string
	Height   uint64
	// Items must end with a trailer.
	Items          [][]byte
	Validators     protocol.ValidatorSet
	NextValidators protocol.ValidatorSet
	// SignerCount is the number of Validators that sign, in consensus order.
	SignerCount int
}

// GetHeaderTemplate returns the template of the real header at height, which is at least 1.
func (l *Ledger) GetHeaderTemplate(height uint64) HeaderTemplate {
	// Consensus adopts the set that block h chooses at height h+2.
	validators := l.blocks[max(height, 2)-2].State.Validators()
	return HeaderTemplate{
		LedgerID:       l.ID,
		Height:         height,
		Items:          l.blocks[height].Items,
		Validators:     validators,
		NextValidators: l.blocks[height-1].State.Validators(),
		SignerCount:    len(validators),
	}
}

// SignHeader builds the consensus header and commit of template.
func (l *Ledger) SignHeader(template HeaderTemplate) *lightclient.Header {
	l.t.Helper()
	validators := cometconvert.BuildConsensusValidators(template.Validators)
	identity := l.Parameters.Identity()
	identity.LedgerID = template.LedgerID
	consensusHeader := &cmttypes.Header{
		Version:            cmtversion.Consensus{Block: version.BlockProtocol},
		ChainID:            identity.ChainID(),
		Height:             int64(template.Height),
		Time:               l.genesisTime.Add(time.Duration(template.Height) * time.Second),
		DataHash:           cmttypes.ToTxs(template.Items).Hash(),
		ValidatorsHash:     validators.Hash(),
		NextValidatorsHash: cometconvert.BuildConsensusValidators(template.NextValidators).Hash(),
		ProposerAddress:    ProposerAddress[:],
	}
	if !l.frozenTime.IsZero() {
		consensusHeader.Time = l.frozenTime.Add(time.Duration(template.Height) * time.Millisecond)
	}
	if parentHeight := template.Height - 1; parentHeight >= 1 && parentHeight <= l.Height() {
		parentHash := l.blocks[parentHeight].Header.Hash()
		consensusHeader.LastBlockID.Hash = parentHash[:]
	}
	commit := l.signCommit(consensusHeader, validators, template.SignerCount)
	header, err := cometconvert.NewHeader(consensusHeader, commit, template.Items, template.NextValidators)
	require.NoError(l.t, err)
	return header
}

// DateVotesLikeNextHeader gives the votes of later blocks the time of the next header, as consensus does. A block then has
// the same time whether it is read with its votes or from an archive.
func (l *Ledger) DateVotesLikeNextHeader() { l.voteDelay = time.Second }

func (l *Ledger) signCommit(header *cmttypes.Header, validators *cmttypes.ValidatorSet, signerCount int) *cmttypes.Commit {
	commit := &cmttypes.Commit{
		Height:     header.Height,
		BlockID:    cmttypes.BlockID{Hash: header.Hash(), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: header.DataHash}},
		Signatures: make([]cmttypes.CommitSig, validators.Size()),
	}
	for index, validator := range validators.Validators {
		if index >= signerCount {
			commit.Signatures[index] = cmttypes.NewCommitSigAbsent()
			continue
		}
		commit.Signatures[index] = cmttypes.CommitSig{
			BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: validator.Address, Timestamp: header.Time.Add(l.voteDelay),
		}
		key := l.GetValidatorKey(protocol.PublicKey(validator.PubKey.Bytes()))
		signature := key.Sign(commit.VoteSignBytes(header.ChainID, int32(index)))
		commit.Signatures[index].Signature = signature[:]
	}
	return commit
}

// ForgeHeader returns a header that the validators of height sign for another block, whose only
// item is trailer. A trailer without a NetworkID gets the version, and the fields other than roots, of the real one.
func (l *Ledger) ForgeHeader(height uint64, trailer protocol.Trailer) *lightclient.Header {
	l.t.Helper()
	template := l.GetHeaderTemplate(height)
	if genuine := l.blocks[height].Trailer; trailer.NetworkID.IsZero() {
		genuine.ProtocolRoot = trailer.ProtocolRoot
		genuine.BalancesRoot = trailer.BalancesRoot
		genuine.EventsRoot = trailer.EventsRoot
		genuine.EntriesRoot = trailer.EntriesRoot
		trailer = genuine
	}
	template.Items = [][]byte{trailer.Encode()}
	return l.SignHeader(template)
}
