package client

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// newOfflineVerifier returns a verifier that follows changes, and appends the set of each header to signers.
func (l *Ledger) newOfflineVerifier(changes [][]byte, signers *[]SigningSet) lightclient.HeaderVerifier {
	return func(encoded []byte) (*lightclient.Header, error) {
		header, validators, err := l.verifyOffline(changes, encoded)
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
func (l *Ledger) verifyOffline(changes [][]byte, encoded []byte) (*lightclient.Header, protocol.ValidatorSet, error) {
	checkpoint := l.config.Checkpoint
	if checkpoint == nil {
		return trust.VerifyOffline(l.identity, l.config.Validators, changes, encoded)
	}
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, nil, err
	}
	signers, err := l.followChanges(checkpoint, changes, header.Height())
	if err == nil && lightclient.HashValidators(signers) == header.ValidatorsHash() {
		return header, signers, header.Verify(l.identity, signers)
	}
	if _, signers, err = trust.VerifyOffline(l.identity, l.config.Validators, changes, encoded); err != nil {
		return nil, nil, err
	}
	if !trust.IncludesHonestSigner(checkpoint.Validators, header.ListVoters(signers)) {
		return nil, nil, fmt.Errorf("%w: validator set %s signed block %d of %s, but had retired by the checkpoint at height %d; download the proof again",
			lightclient.ErrUntrustedValidators, header.ValidatorsHash(), header.Height(), l.ID(), checkpoint.Height)
	}
	return header, signers, nil
}

// followChanges returns the set to which the changes between checkpoint and height lead.
func (l *Ledger) followChanges(checkpoint *trust.Checkpoint, changes [][]byte, height uint64) (protocol.ValidatorSet, error) {
	signers, changeHeight := checkpoint.Validators, checkpoint.Height
	for _, encoded := range changes {
		change, err := lightclient.DecodeHeader(encoded)
		if err == nil && changeHeight < change.Height() && change.Height() < height && change.ChangesValidators() {
			err = change.Verify(l.identity, signers)
			signers, changeHeight = change.NextValidators, change.Height()
		}
		if err != nil {
			return nil, err
		}
	}
	return signers, nil
}
