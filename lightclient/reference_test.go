package lightclient_test

import (
	"bytes"
	"errors"
	"os/exec"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/cometconvert"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// verifyWithCometBFT applies CometBFT's own decoding and verification to canonical messages.
func verifyWithCometBFT(chainID string, signers protocol.ValidatorSet, encodedHeader, encodedCommit []byte) error {
	decoded := cmtproto.SignedHeader{Header: new(cmtproto.Header), Commit: new(cmtproto.Commit)}
	if err := errors.Join(decoded.Header.Unmarshal(encodedHeader), decoded.Commit.Unmarshal(encodedCommit)); err != nil {
		return err
	}
	signed, err := cmttypes.SignedHeaderFromProto(&decoded)
	if err != nil {
		return err
	}
	canonicalHeader, _ := signed.Header.ToProto().Marshal()
	canonicalCommit, _ := signed.Commit.ToProto().Marshal()
	if !bytes.Equal(canonicalHeader, encodedHeader) || !bytes.Equal(canonicalCommit, encodedCommit) {
		return errors.New("encoding is not canonical")
	}
	if err := signed.ValidateBasic(chainID); err != nil {
		return err
	}
	validators := cometconvert.BuildConsensusValidators(signers)
	return cmttypes.VerifyCommitLightAllSignatures(chainID, validators, signed.Commit.BlockID, signed.Height, signed.Commit)
}

// headerComparison replaces the two protobuf messages of a valid header.
type headerComparison struct {
	identity        protocol.LedgerIdentity
	signers         protocol.ValidatorSet
	consensusHeader []byte
	commit          []byte
	remainder       []byte
}

func newHeaderComparison(t testing.TB) headerComparison {
	source := newSource(t)
	template := source.GetHeaderTemplate(2)
	template.SignerCount = 5
	reader := protocol.NewReader(source.SignHeader(template).Encode())
	return headerComparison{
		identity:        source.Parameters.Identity(),
		signers:         template.Validators,
		consensusHeader: reader.ReadBytes("consensus_header", protocol.MaxHeaderSize),
		commit:          reader.ReadBytes("commit", protocol.MaxHeaderSize),
		remainder:       reader.ReadFixed("remainder", reader.Len()),
	}
}

func (c headerComparison) requireSameResult(t *testing.T, consensusHeader, commit []byte) (isValid bool) {
	encoded := append(protocol.AppendBytes(protocol.AppendBytes(nil, consensusHeader), commit), c.remainder...)
	header, err := lightclient.DecodeHeader(encoded)
	if err == nil {
		err = header.Verify(c.identity, c.signers)
	}
	referenceErr := verifyWithCometBFT(c.identity.ChainID(), c.signers, consensusHeader, commit)
	require.Equal(t, referenceErr == nil, err == nil, "CometBFT: %v; lightclient: %v", referenceErr, err)
	return err == nil
}

func TestVerificationMatchesCometBFTForEveryFlippedBit(t *testing.T) {
	valid := newHeaderComparison(t)
	require.True(t, valid.requireSameResult(t, valid.consensusHeader, valid.commit))
	for _, encoded := range [][]byte{valid.consensusHeader, valid.commit} {
		for bit := range 8 * len(encoded) {
			encoded[bit/8] ^= 1 << (bit % 8)
			require.False(t, valid.requireSameResult(t, valid.consensusHeader, valid.commit), "bit %d", bit)
			encoded[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzVerificationMatchesCometBFT(f *testing.F) {
	valid := newHeaderComparison(f)
	f.Add(valid.consensusHeader, valid.commit)
	f.Add(valid.consensusHeader, bytes.Repeat([]byte{0x22, 2, 8, 2}, 5000))
	f.Fuzz(func(t *testing.T, consensusHeader, commit []byte) {
		valid.requireSameResult(t, consensusHeader, commit)
		encoded := append(protocol.AppendBytes(protocol.AppendBytes(nil, consensusHeader), commit), valid.remainder...)
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = lightclient.DecodeHeader(encoded) })
	})
}

func TestValidatorsHashMatchesCometBFTForUnequalPowers(t *testing.T) {
	set := newSource(t).DeriveValidators(0, 21)
	for index := range set {
		set[index].Power = 1 << (index % 5 * 10)
	}
	require.Equal(t, protocol.Hash(cometconvert.BuildConsensusValidators(set).Hash()), lightclient.HashValidators(set))
}

func TestPackageLinksNoConsensusEngineRPCOrTestLibrary(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), "proofrelay/protocol")
	require.NotRegexp(t, "cometbft|grpc|testify", string(dependencies))
}
