package protocol

import "time"

// MaxProposalValidity bounds how far Governance.ValidUntilHeight may be ahead of the executing block.
const MaxProposalValidity = 7 * 24 * time.Hour

// MinUpgradeDelay is the fewest blocks from an ActionUpgrade to its activation. The block in between migrates
// the state.
const MinUpgradeDelay = 2

// expiryFlag is set in the action byte of a proposal that has a valid_until_height.
const expiryFlag = 0x80

// GovernanceAction selects what a Governance operation changes.
type GovernanceAction uint8

// Governance actions.
const (
	// ActionUpdateValidators replaces the host ledger's validator set.
	ActionUpdateValidators GovernanceAction = iota + 1
	// ActionRecoverClient restarts the host's light client from a trusted counterparty set. From version 3,
	// the client must be frozen.
	ActionRecoverClient
	// ActionUpgrade schedules the next protocol version. The later actions need version 2.
	ActionUpgrade
	// ActionListDenom appends a denom: a native one with its supply, or a voucher of the counterparty.
	ActionListDenom
	// ActionUpdateDenom replaces the parameters of a listed denom.
	ActionUpdateDenom
	// ActionUpdateLimits replaces the LedgerLimits.
	ActionUpdateLimits
	// ActionFreezeClient freezes the host's light client until an ActionRecoverClient.
	ActionFreezeClient
	// ActionSealHistory replaces the HistorySeal. It needs version 4.
	ActionSealHistory
)

func (a GovernanceAction) String() string {
	return formatKind(a, "update_validators", "recover_client", "upgrade", "list_denom", "update_denom",
		"update_limits", "freeze_client", "seal_history")
}

// Approval is one key's signature: a host validator's of Governance.GetApprovalBytes, or an account
// member's of a k-of-n transaction.
type Approval struct {
	PublicKey PublicKey
	Signature Signature
}

// Governance is an operation that more than two thirds of the host's voting power approved. It
// pays no fee, and any key may sign the transaction that carries it. Action selects the fields in use.
type Governance struct {
	// NetworkID must equal that of the carrying transaction, from which decoding copies it.
	NetworkID Hash
	// Sequence must equal the number of governance operations that the ledger has executed, so
	// approvals cannot be replayed.
	Sequence uint64
	Action   GovernanceAction
	// ValidUntilHeight is the last height that can execute the proposal. Without it, anyone could carry the
	// approvals of an abandoned proposal in a new transaction. Version 3 requires it; earlier versions require 0.
	ValidUntilHeight uint64

	// Validators is the host's new set, or the counterparty set that the recovered client trusts.
	Validators ValidatorSet
	// Height is, for ActionRecoverClient, the counterparty height above which Validators sign. For
	// ActionUpgrade it is the earliest activation height; the activation is also at least two blocks after
	// the execution.
	Height uint64
	// Version is the protocol version of ActionUpgrade.
	Version Version
	// UpgradeNetworkID is the network of ActionUpgrade, which a version 1 transaction cannot name otherwise.
	UpgradeNetworkID Hash
	// Denom is the subject of ActionListDenom and ActionUpdateDenom.
	Denom DenomParameters
	// Supply of a native denom is credited to SupplyReceiver by ActionListDenom. Both are zero for a voucher.
	Supply         Amount
	SupplyReceiver Address
	// Limits are those of ActionUpdateLimits.
	Limits LedgerLimits
	// Seal is that of ActionSealHistory.
	Seal HistorySeal

	Approvals []Approval
}

// Kind implements Operation.
func (*Governance) Kind() OperationKind { return OperationGovernance }

// Validate implements Operation.
func (g *Governance) Validate() error {
	switch g.Action {
	case ActionUpdateValidators, ActionRecoverClient:
		if g.Action == ActionUpdateValidators && g.Height != 0 {
			return Rejectf(CodeInvalidField, "height", g.Height, "must be 0 for %s", g.Action)
		}
		// Version 1 blocks may hold any key, and must replay.
		if err := g.Validators.Validate(); err != nil || selectVersion(g.NetworkID) == Version1 {
			return err
		}
		return g.Validators.ValidateKeys(LatestVersion)
	case ActionUpgrade:
		if g.Version < Version2 {
			return Rejectf(CodeInvalidField, "version", g.Version, "expected at least %d", Version2)
		}
		return nil
	case ActionListDenom:
		return g.validateListing()
	case ActionUpdateDenom:
		return g.Denom.Validate()
	case ActionUpdateLimits:
		return g.Limits.Validate()
	case ActionSealHistory:
		return g.Seal.validate()
	case ActionFreezeClient:
		return nil
	default:
		return Rejectf(CodeInvalidField, "action", uint8(g.Action), "unknown governance action")
	}
}

func (g *Governance) validateListing() error {
	isVoucher := IsVoucherDenom(g.Denom.Name)
	if g.Supply.IsZero() != isVoucher || (g.SupplyReceiver == Address{}) != isVoucher {
		return Rejectf(CodeInvalidField, "supply", g.Supply, "a native denom needs a supply and a receiver; a voucher has neither")
	}
	return g.Denom.Validate()
}

// GetApprovalBytes returns the bytes that a validator of ledgerID signs to approve g.
func (g *Governance) GetApprovalBytes(ledgerID string) []byte {
	if selectVersion(g.NetworkID) == Version1 {
		return g.AppendProposal(AppendBytes([]byte("PRG1"), ledgerID))
	}
	return g.AppendProposal(append(AppendBytes([]byte("PRG2"), ledgerID), g.NetworkID[:]...))
}

// SignApproval returns validatorKey's approval of g on ledgerID.
func (g *Governance) SignApproval(ledgerID string, validatorKey PrivateKey) Approval {
	return Approval{PublicKey: validatorKey.PublicKey(), Signature: validatorKey.Sign(g.GetApprovalBytes(ledgerID))}
}

// VerifyApprovals checks that every approval is a valid signature of a distinct member of
// hostValidators, and that together they exceed two thirds of its power.
func (g *Governance) VerifyApprovals(ledgerID string, hostValidators ValidatorSet) error {
	if err := g.CheckApprovers(ledgerID, hostValidators); err != nil {
		return err
	}
	message := g.GetApprovalBytes(ledgerID)
	for _, approval := range g.Approvals {
		if !approval.PublicKey.Verify(message, approval.Signature) {
			return Rejectf(CodeUnauthorized, "approvals", approval.PublicKey, "signature does not match the proposal")
		}
	}
	return nil
}

// CheckApprovers is the part of VerifyApprovals that verifies no signature. It authorizes nothing.
func (g *Governance) CheckApprovers(ledgerID string, hostValidators ValidatorSet) error {
	counted := make(map[PublicKey]bool, len(g.Approvals))
	var approvedPower uint64
	for _, approval := range g.Approvals {
		power := hostValidators.GetPower(approval.PublicKey)
		if power == 0 || counted[approval.PublicKey] {
			return Rejectf(CodeUnauthorized, "approvals", approval.PublicKey, "key is repeated or is not a validator of %s", ledgerID)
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

// AppendProposal appends the encoding of g without its NetworkID and Approvals.
func (g *Governance) AppendProposal(buffer []byte) []byte {
	buffer = append(AppendUvarint(buffer, g.Sequence), byte(g.Action))
	if g.ValidUntilHeight != 0 {
		buffer[len(buffer)-1] |= expiryFlag
		buffer = AppendUvarint(buffer, g.ValidUntilHeight)
	}
	switch g.Action {
	case ActionUpdateValidators, ActionRecoverClient:
		return AppendUvarint(AppendValidatorSet(buffer, g.Validators), g.Height)
	case ActionUpgrade:
		return append(AppendUvarint(AppendUvarint(buffer, uint64(g.Version)), g.Height), g.UpgradeNetworkID[:]...)
	case ActionListDenom:
		return append(AppendAmount(AppendDenomParameters(buffer, &g.Denom), g.Supply), g.SupplyReceiver[:]...)
	case ActionUpdateDenom:
		return AppendDenomParameters(buffer, &g.Denom)
	case ActionUpdateLimits:
		return AppendLedgerLimits(buffer, g.Limits)
	case ActionSealHistory:
		return AppendHistorySeal(buffer, g.Seal)
	default:
		return buffer
	}
}

// ReadProposal reads the encoding of Governance.AppendProposal.
func (r *Reader) ReadProposal() *Governance {
	governance := &Governance{Sequence: r.ReadUvarint("sequence"), Action: GovernanceAction(r.ReadUint8("action"))}
	if governance.Action&expiryFlag != 0 {
		governance.Action &^= expiryFlag
		// Zero would re-encode without the flag.
		if governance.ValidUntilHeight = r.ReadUvarint("valid_until_height"); governance.ValidUntilHeight == 0 {
			r.Failf("valid_until_height", "is zero in a proposal")
		}
	}
	switch governance.Action {
	case ActionUpdateValidators, ActionRecoverClient:
		governance.Validators = r.ReadValidatorSet("validators")
		governance.Height = r.ReadUvarint("height")
	case ActionUpgrade:
		governance.Version = Version(r.ReadUvarint("version"))
		governance.Height = r.ReadUvarint("height")
		governance.UpgradeNetworkID = r.ReadHash("network_id")
	case ActionListDenom:
		governance.Denom = r.readDenomParameters()
		governance.Supply = r.ReadAmount("supply")
		governance.SupplyReceiver = r.ReadAddress("supply_receiver")
	case ActionUpdateDenom:
		governance.Denom = r.readDenomParameters()
	case ActionUpdateLimits:
		governance.Limits = r.readLedgerLimits()
	case ActionSealHistory:
		governance.Seal = r.readHistorySeal()
	}
	return governance
}

func (g *Governance) appendFields(buffer []byte) []byte {
	buffer = AppendUvarint(g.AppendProposal(buffer), uint64(len(g.Approvals)))
	for _, approval := range g.Approvals {
		buffer = append(append(buffer, approval.PublicKey[:]...), approval.Signature[:]...)
	}
	return buffer
}

func readGovernance(reader *Reader, networkID Hash) *Governance {
	governance := reader.ReadProposal()
	governance.NetworkID = networkID
	for range reader.ReadListCount("approvals", MaxValidators, PublicKeySize+SignatureSize) {
		approval := Approval{PublicKey: reader.ReadPublicKey("approvals"), Signature: reader.ReadSignature("approvals")}
		governance.Approvals = append(governance.Approvals, approval)
	}
	return governance
}
