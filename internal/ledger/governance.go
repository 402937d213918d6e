package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/protocol"
)

// A block's governance operations see each other, because each is numbered and approved by the set that the
// previous one left. Nothing else in the block sees them: they change execution.nextGoverned, which
// finishGovernance installs.

// approvalCheck is the result of verifying a transaction's approvals against validators.
type approvalCheck struct {
	validators protocol.ValidatorSet
	err        error
}

// governanceView is what a governance operation sees: the parent state after the block's earlier ones.
type governanceView struct {
	governed
	isClientFrozen bool
}

func (s *State) startGovernance() governanceView {
	return governanceView{governed: s.governed, isClientFrozen: s.client.IsFrozen()}
}

// NeedsApprovalVerification reports whether CheckTransactionRules can verify a signature of transaction's approvals.
func (s *State) NeedsApprovalVerification(transaction *Transaction) bool {
	if transaction.Kind != protocol.OperationGovernance {
		return false
	}
	governance := transaction.getGovernance()
	return s.checkProposal(new(s.startGovernance()), governance) == nil && governance.CheckApprovers(s.parameters.LedgerID, s.validators) == nil
}

// checkProposal is checkGovernance without the approvals.
func (s *State) checkProposal(view *governanceView, governance *protocol.Governance) error {
	if governance.Sequence != view.governanceSequence {
		return protocol.Rejectf(protocol.CodeInvalidField, "sequence", governance.Sequence,
			"expected governance sequence %d", view.governanceSequence)
	}
	return cmp.Or(s.checkProposalExpiry(governance.ValidUntilHeight), view.checkAction(s, governance))
}

// checkGovernance checks a governance operation of the next block.
func (s *State) checkGovernance(view *governanceView, transaction *Transaction) error {
	governance := transaction.getGovernance()
	if err := s.checkProposal(view, governance); err != nil {
		return err
	}
	check := transaction.details.approvalCheck.Load()
	if check == nil || !slices.Equal(check.validators, view.validators) {
		check = &approvalCheck{validators: view.validators, err: governance.VerifyApprovals(s.parameters.LedgerID, view.validators)}
		transaction.details.approvalCheck.Store(check)
	}
	return check.err
}

// checkProposalExpiry uses CodeInvalidField, because CodeExpired and CodeValidityTooLong would tell a client that
// another transaction with the same operation can succeed.
func (s *State) checkProposalExpiry(validUntilHeight uint64) error {
	blockHeight := s.height + 1
	maxBlocks := uint64(protocol.MaxProposalValidity / s.parameters.view.Schedule.BlockInterval)
	switch {
	case s.active.Version < protocol.Version3:
		return nil
	case validUntilHeight < blockHeight:
		return protocol.Rejectf(protocol.CodeInvalidField, "valid_until_height", validUntilHeight,
			"the proposal expired before block height %d; propose and approve again", blockHeight)
	case validUntilHeight-blockHeight > maxBlocks:
		return protocol.Rejectf(protocol.CodeInvalidField, "valid_until_height", validUntilHeight,
			"the proposal expires more than %d blocks above block height %d", maxBlocks, blockHeight)
	default:
		return nil
	}
}

func (g *governanceView) checkAction(parent *State, governance *protocol.Governance) error {
	parameters := parent.parameters
	version := parent.active.Version
	name := governance.Denom.Name
	switch governance.Action {
	case protocol.ActionRecoverClient:
		// An active client may have followed a set change since the approval, which a recovery would undo.
		if version >= protocol.Version3 && !g.isClientFrozen {
			return protocol.Rejectf(protocol.CodeInvalidField, "action", governance.Action,
				"the light client on ledger %s is not frozen; freeze it first", parameters.LedgerID)
		}
	case protocol.ActionUpgrade:
		if governance.Version != version+1 {
			return protocol.Rejectf(protocol.CodeInvalidField, "version", governance.Version,
				"ledger %s runs protocol version %d, so the next is %d", parameters.LedgerID, version, version+1)
		}
	case protocol.ActionSealHistory:
		return parent.checkSeal(governance.Seal)
	case protocol.ActionUpdateDenom:
		if g.table.FindDenom(name) == nil {
			return protocol.Rejectf(protocol.CodeUnknownDenom, "denom", name, "ledger %s has no such denom", parameters.LedgerID)
		}
	case protocol.ActionListDenom:
		voucherPrefix := protocol.FormatVoucherDenom(parameters.CounterpartyID, "")
		switch {
		case g.table.FindDenom(name) != nil:
			return protocol.Rejectf(protocol.CodeInvalidField, "denom", name, "is already listed on ledger %s", parameters.LedgerID)
		case protocol.IsVoucherDenom(name) && !strings.HasPrefix(name, voucherPrefix):
			return protocol.Rejectf(protocol.CodeInvalidField, "denom", name, "a voucher must start with %q", voucherPrefix)
		case len(g.table.Denoms) == protocol.MaxDenoms:
			return protocol.Rejectf(protocol.CodeInvalidField, "denom", name, "a ledger has at most %d denoms", protocol.MaxDenoms)
		}
	}
	return nil
}

func (e *execution) applyGovernance(transaction *Transaction) error {
	next := &e.nextGoverned
	if err := e.base.checkGovernance(next, transaction); err != nil {
		return err
	}
	next.governanceSequence++
	e.governanceTransactions = append(e.governanceTransactions, transaction)
	switch governance := transaction.getGovernance(); governance.Action {
	case protocol.ActionUpdateValidators:
		next.validators = governance.Validators
	case protocol.ActionUpgrade:
		activationHeight := max(governance.Height, e.height+protocol.MinUpgradeDelay)
		next.scheduledUpgrade = Upgrade{Version: governance.Version, ActivationHeight: activationHeight}
	case protocol.ActionFreezeClient:
		next.isClientFrozen = true
	case protocol.ActionRecoverClient:
		next.isClientFrozen = false
		if !e.isVersion1() {
			next.recoveryID = transaction.ID
		}
	case protocol.ActionListDenom, protocol.ActionUpdateDenom, protocol.ActionUpdateLimits:
		next.table = newParameterTable(e.parameters.Outbound(), changeParameters(next.table.LedgerParameters, governance))
	}
	return nil
}

func changeParameters(parameters protocol.LedgerParameters, governance *protocol.Governance) protocol.LedgerParameters {
	parameters.Denoms = slices.Clone(parameters.Denoms)
	switch governance.Action {
	case protocol.ActionListDenom:
		parameters.Denoms = append(parameters.Denoms, governance.Denom)
	case protocol.ActionUpdateDenom:
		*parameters.FindDenom(governance.Denom.Name) = governance.Denom
	default:
		parameters.Limits = governance.Limits
	}
	return parameters
}

// finishGovernance gives effect to the block's governance operations, after all its other steps.
func (e *execution) finishGovernance() {
	if e.changedValidators = !slices.Equal(e.validators, e.nextGoverned.validators); e.changedValidators {
		e.reassignFeeRemainders(e.validators, e.nextGoverned.validators)
	}
	e.governed = e.nextGoverned.governed
	if e.table != e.base.table {
		e.storeParameters()
	}
	for _, transaction := range e.governanceTransactions {
		switch governance := transaction.getGovernance(); governance.Action {
		case protocol.ActionRecoverClient:
			e.client = e.client.Recover(governance.Validators, governance.Height)
		case protocol.ActionFreezeClient:
			e.client = e.client.Freeze()
		case protocol.ActionListDenom:
			e.issueDenom(transaction.ID, governance)
		case protocol.ActionSealHistory:
			e.channels.SetEntry(protocol.BuildHistorySealKey(), protocol.AppendHistorySeal(nil, governance.Seal))
		}
	}
}

func (e *execution) storeParameters() {
	e.channels.SetEntry(protocol.BuildParametersKey(), e.table.Encode())
}

func (e *execution) issueDenom(transactionID protocol.Hash, listing *protocol.Governance) {
	e.denomStates = append(e.denomStates, denomState{nativeSupply: listing.Supply})
	e.balances.AddDenom()
	e.creditAccount(listing.SupplyReceiver, e.table.getDenomIndex(listing.Denom.Name), listing.Supply)
	e.events.listings = append(e.events.listings, &protocol.DenomListed{
		TransactionID: transactionID,
		Denom:         listing.Denom.Name,
		Supply:        listing.Supply,
		Receiver:      listing.SupplyReceiver,
	})
}
