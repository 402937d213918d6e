package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// governanceFormatVersion is the version of proposal and approval files.
const governanceFormatVersion = 1

// proposal is the file that operators review and approve offline.
type proposal struct {
	Version  int    `json:"version"   toml:"version"`
	LedgerID string `json:"ledger_id" toml:"ledger_id"`
	Action   string `json:"action"    toml:"action"`
	// The remaining fields are those of protocol.Governance.
	Sequence   uint64                `json:"sequence"         toml:"sequence"`
	Height     uint64                `json:"height,omitempty" toml:"height,omitempty"`
	Validators protocol.ValidatorSet `json:"validators"       toml:"validators"`
}

// Validate implements tomlfile.Document. It sorts the validators, which an operator may have edited.
func (p *proposal) Validate() (err error) {
	if err := errors.Join(tomlfile.CheckVersion(p.Version, governanceFormatVersion), protocol.ValidateLedgerID(p.LedgerID)); err != nil {
		return err
	}
	if p.Validators, err = protocol.NewValidatorSet(p.Validators); err != nil {
		return err
	}
	operation := p.buildOperation()
	if operation.Action == 0 {
		return fmt.Errorf("action is %q, expected %q or %q", p.Action, protocol.ActionUpdateValidators, protocol.ActionRecoverClient)
	}
	return operation.Validate()
}

// buildOperation returns the operation without approvals.
func (p *proposal) buildOperation() *protocol.Governance {
	operation := &protocol.Governance{Sequence: p.Sequence, Height: p.Height, Validators: p.Validators}
	for _, action := range []protocol.GovernanceAction{protocol.ActionUpdateValidators, protocol.ActionRecoverClient} {
		if action.String() == p.Action {
			operation.Action = action
		}
	}
	return operation
}

func (p *proposal) writeText(output io.Writer) {
	fmt.Fprintf(output, "%s on %s, governance sequence %d\n", p.Action, p.LedgerID, p.Sequence)
	if p.Action == protocol.ActionRecoverClient.String() {
		fmt.Fprintf(output, "Trust these validators of the other ledger above its height %d:\n", p.Height)
	}
	writeValidators(output, p.Validators)
}

// loadProposal reads a proposal file and requires it to hold expectedAction.
func loadProposal(path string, expectedAction protocol.GovernanceAction) (*proposal, error) {
	loaded := new(proposal)
	if err := tomlfile.Load(path, loaded); err != nil {
		return nil, err
	}
	if loaded.Action != expectedAction.String() {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "action", loaded.Action, "this command expects %q in %s", expectedAction, path)
	}
	return loaded, nil
}

// approval is the file with one validator's signature of a proposal. It holds no secret.
type approval struct {
	Version   int                `toml:"version"`
	PublicKey protocol.PublicKey `toml:"public_key"`
	Signature string             `toml:"signature"`
}

// Validate implements tomlfile.Document.
func (a *approval) Validate() error { return tomlfile.CheckVersion(a.Version, governanceFormatVersion) }

func saveApproval(path string, signed protocol.Approval) error {
	return tomlfile.Save(path, &approval{Version: governanceFormatVersion, PublicKey: signed.PublicKey, Signature: hex.EncodeToString(signed.Signature[:])})
}

func loadApprovals(paths []string) (approvals []protocol.Approval, _ error) {
	for _, path := range paths {
		var loaded approval
		if err := tomlfile.Load(path, &loaded); err != nil {
			return nil, err
		}
		signature, err := hex.DecodeString(loaded.Signature)
		if err != nil || len(signature) != protocol.SignatureSize {
			return nil, fmt.Errorf("%s: signature is not %d hexadecimal digits", path, 2*protocol.SignatureSize)
		}
		approvals = append(approvals, protocol.Approval{PublicKey: loaded.PublicKey, Signature: protocol.Signature(signature)})
	}
	return approvals, nil
}
