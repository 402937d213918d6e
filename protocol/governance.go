package protocol

const approvalDomain = "PRG1"

// GovernanceAction selects what a Governance operation changes.
type GovernanceAction uint8

// Governance actions.
const (
	// ActionUpdateValidators replaces the host ledger's validator set.
	ActionUpdateValidators GovernanceAction = iota + 1
	// ActionRecoverClient restarts the host's light client from a trusted counterparty set.
	ActionRecoverClient
)

func (a GovernanceAction) String() string {
	return formatKind(a, "update_validators", "recover_client")
}

// Approval is one host validator's signature of Governance.GetApprovalBytes.
type Approval struct {
	PublicKey PublicKey
	Signature Signature
}

// Governance is an operation that more than two thirds of the host's voting power approved. It
// pays no fee, and any key may sign the transaction that carries it.
type Governance struct {
	// Sequence must equal the number of governance operations that the ledger has executed, so
	// approvals cannot be replayed.
	Sequence uint64
	Action   GovernanceAction
	// Validators is the host's new set, or the counterparty set that the recovered client trusts.
	Validators ValidatorSet
	// Height is the counterparty height above which Validators sign. It is 0 for
	// ActionUpdateValidators.
	Height    uint64
	Approvals []Approval
}

// Kind implements Operation.
func (*Governance) Kind() OperationKind { return OperationGovernance }

// Validate implements Operation.
func (g *Governance) Validate() error {
	if g.Action != ActionUpdateValidators && g.Action != ActionRecoverClient {
		return Rejectf(CodeInvalidField, "action", uint8(g.Action), "unknown governance action")
	}
	if g.Action == ActionUpdateValidators && g.Height != 0 {
		return Rejectf(CodeInvalidField, "height", g.Height, "must be 0 for %s", g.Action)
	}
	return g.Validators.Validate()
}

// GetApprovalBytes returns the bytes that a validator of ledgerID signs to approve g.
func (g *Governance) GetApprovalBytes(ledgerID string) []byte {
	return g.appendProposal(AppendBytes([]byte(approvalDomain), ledgerID))
}

// SignApproval returns validatorKey's approval of g on ledgerID.
func (g *Governance) SignApproval(ledgerID string, validatorKey PrivateKey) Approval {
	return Approval{PublicKey: validatorKey.PublicKey(), Signature: validatorKey.Sign(g.GetApprovalBytes(ledgerID))}
}

// VerifyApprovals checks that every approval is a valid signature of a distinct member of
// hostValidators, and that together they exceed two thirds of its power.
func (g *Governance) VerifyApprovals(ledgerID string, hostValidators ValidatorSet) error {
	message := g.GetApprovalBytes(ledgerID)
	counted := make(map[PublicKey]bool, len(g.Approvals))
	var approvedPower uint64
	for _, approval := range g.Approvals {
		power := hostValidators.GetPower(approval.PublicKey)
		if power == 0 || counted[approval.PublicKey] {
			return Rejectf(CodeUnauthorized, "approvals", approval.PublicKey, "key is repeated or is not a validator of %s", ledgerID)
		}
		if !approval.PublicKey.Verify(message, approval.Signature) {
			return Rejectf(CodeUnauthorized, "approvals", approval.PublicKey, "signature does not match the proposal")
		}
		counted[approval.PublicKey] = true
		approvedPower += power
	}
	if !hostValidators.ExceedsTwoThirds(approvedPower) {
		return Rejectf(CodeUnauthorized, "approvals", approvedPower,
			"approved power must exceed two thirds of %d", hostValidators.TotalPower())
	}
	return nil
}

func (g *Governance) appendProposal(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, g.Sequence)
	buffer = append(buffer, byte(g.Action))
	buffer = AppendValidatorSet(buffer, g.Validators)
	return AppendUvarint(buffer, g.Height)
}

func (g *Governance) appendFields(buffer []byte) []byte {
	buffer = AppendUvarint(g.appendProposal(buffer), uint64(len(g.Approvals)))
	for _, approval := range g.Approvals {
		buffer = append(append(buffer, approval.PublicKey[:]...), approval.Signature[:]...)
	}
	return buffer
}

func readGovernance(reader *Reader) *Governance {
	governance := &Governance{
		Sequence:   reader.ReadUvarint("sequence"),
		Action:     GovernanceAction(reader.ReadUint8("action")),
		Validators: reader.ReadValidatorSet("validators"),
		Height:     reader.ReadUvarint("height"),
	}
	for range reader.ReadCount("approvals", MaxValidators) {
		approval := Approval{PublicKey: reader.ReadPublicKey("approvals"), Signature: reader.ReadSignature("approvals")}
		governance.Approvals = append(governance.Approvals, approval)
	}
	return governance
}
