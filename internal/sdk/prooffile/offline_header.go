package prooffile

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// newOfflineVerifier returns a verifier that follows changes, and appends the set of each header to signers.
func newOfflineVerifier(l *chain.Ledger, changes [][]byte, signers *[]SigningSet) lightclient.HeaderVerifier {
	return func(encoded []byte) (*lightclient.Header, error) {
		header, validators, err := verifyOffline(l, changes, encoded)
		if err != nil {
			return nil, err
		}
		*signers = append(*signers,
			SigningSet{LedgerID: l.ID(), Height: header.Height(), Hash: header.ValidatorsHash(), Validators: validators})
		return header, nil
	}
}

// verifyOffline returns a header and its signers. It refuses a set that the network file shows to have retired: one before its
// checkpoint or, without a checkpoint, before its validators. As online, a third of the checkpoint's set suffices among the signers.
func verifyOffline(l *chain.Ledger, changes [][]byte, encoded []byte) (*lightclient.Header, protocol.ValidatorSet, error) {
	checkpoint := l.Config().Checkpoint
	if checkpoint == nil {
		return trust.VerifyOffline(l.Identity(), l.Config().Validators, changes, encoded)
	}
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, nil, err
	}
	signers, err := followChanges(l, checkpoint, changes, header.Height())
	if err == nil && lightclient.HashValidators(signers) == header.ValidatorsHash() {
		return header, signers, header.Verify(l.Identity(), signers)
	}
	if _, signers, err = trust.VerifyOffline(l.Identity(), l.Config().Validators, changes, encoded); err != nil {
		return nil, nil, err
	}
	if !trust.IncludesHonestSigner(checkpoint.Validators, header.ListVoters(signers)) {
		return nil, nil, fmt.Errorf("%w: validator set %s signed block %d of %s, but had retired by the checkpoint at height %d; download the proof again",
			lightclient.ErrUntrustedValidators, header.ValidatorsHash(), header.Height(), l.ID(), checkpoint.Height)
	}
	return header, signers, nil
}

// followChanges returns the set to which the changes between checkpoint and height lead.
func followChanges(l *chain.Ledger, checkpoint *trust.Checkpoint, changes [][]byte, height uint64) (protocol.ValidatorSet, error) {
	signers, changeHeight := checkpoint.Validators, checkpoint.Height
	for _, encoded := range changes {
		change, err := lightclient.DecodeHeader(encoded)
		if err == nil && changeHeight < change.Height() && change.Height() < height && change.ChangesValidators() {
			err = change.Verify(l.Identity(), signers)
			signers, changeHeight = change.NextValidators, change.Height()
		}
		if err != nil {
			return nil, err
		}
	}
	return signers, nil
}
