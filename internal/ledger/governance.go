package ledger

import (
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

func (g *governed) checkGovernance(parameters *Parameters, version protocol.Version, transaction *Transaction) error {
	governance := transaction.getGovernance()
	if governance.Sequence != g.governanceSequence {
		return protocol.Rejectf(protocol.CodeInvalidField, "sequence", governance.Sequence,
			"expected governance sequence %d", g.governanceSequence)
	}
	if err := g.checkAction(parameters, version, governance); err != nil {
		return err
	}
	check := transaction.details.approvalCheck.Load()
	if check == nil || !slices.Equal(check.validators, g.validators) {
		check = &approvalCheck{validators: g.validators, err: governance.VerifyApprovals(parameters.LedgerID, g.validators)}
		transaction.details.approvalCheck.Store(check)
	}
	return check.err
}

func (g *governed) checkAction(parameters *Parameters, version protocol.Version, governance *protocol.Governance) error {
	name := governance.Denom.Name
	switch governance.Action {
	case protocol.ActionUpgrade:
		if governance.Version != version+1 {
			return protocol.Rejectf(protocol.CodeInvalidField, "version", governance.Version,
				"ledger %s runs protocol version %d, so the next is %d", parameters.LedgerID, version, version+1)
		}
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
	if err := next.checkGovernance(e.parameters, e.active.Version, transaction); err != nil {
		return err
	}
	next.governanceSequence++
	e.governanceTransactions = append(e.governanceTransactions, transaction)
	switch governance := transaction.getGovernance(); governance.Action {
	case protocol.ActionUpdateValidators:
		next.validators = governance.Validators
	case protocol.ActionUpgrade:
		activationHeight := max(governance.Height, e.height+minUpgradeDelay)
		next.scheduledUpgrade = Upgrade{Version: governance.Version, ActivationHeight: activationHeight}
	case protocol.ActionRecoverClient:
		if !transaction.isVersion1 {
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
	e.governed = e.nextGoverned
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

func diffValidators(previous, next protocol.ValidatorSet) (updates []protocol.Validator) {
	for _, validator := range next {
		if previous.GetPower(validator.PublicKey) != validator.Power {
			updates = append(updates, validator)
		}
	}
	for _, validator := range previous {
		if next.GetPower(validator.PublicKey) == 0 {
			updates = append(updates, protocol.Validator{PublicKey: validator.PublicKey})
		}
	}
	return updates
}
