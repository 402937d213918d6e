package submit

import (
	"net/netip"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// orderGroup identifies the transactions of one sender in one request, which must execute in order. So none of them
// is ever offered to a validator once another is known to be pooled or executed without it.
type orderGroup struct {
	submission *Submission
	sender     protocol.Address
}

// transaction is a decoded submission.
type transaction struct {
	id               protocol.Hash
	encoded          protocol.SignedTransaction
	sender           protocol.Address
	validUntilHeight uint64
	// governance is nil for other operations.
	governance    *protocol.Governance
	clientAddress netip.Addr
	resultIndex   int
	group         orderGroup

	// Once the transaction is pending, Submitter.mutex guards these.
	isExecuted  bool
	lastFailure error
	// isSeparated means that a validator refused the transaction and accepted an earlier one of its orderGroup.
	isSeparated bool
}

// checkTransaction applies only rules that a newer block cannot reverse. Fees, funds and channels are left
// to the validators, because the gateway's view of them may be a block old. The result is never nil.
func (s *Submitter) checkTransaction(encoded protocol.SignedTransaction) (*transaction, error) {
	decoded, err := protocol.DecodeTransaction(encoded)
	if err != nil {
		return new(transaction), err
	}
	checked := &transaction{
		id:               encoded.ID(),
		encoded:          encoded,
		sender:           decoded.Sender(),
		validUntilHeight: decoded.ValidUntilHeight,
	}
	checked.governance, _ = decoded.Operation.(*protocol.Governance)
	identity := s.options.Identity
	if decoded.LedgerID != identity.LedgerID {
		return checked, protocol.Rejectf(
			protocol.CodeWrongLedger,
			"ledger_id",
			decoded.LedgerID,
			"this is ledger %q",
			identity.LedgerID,
		)
	}
	if decoded.Version() > protocol.Version1 && decoded.NetworkID != identity.NetworkID {
		return checked, protocol.Rejectf(
			protocol.CodeWrongNetwork,
			"network_id",
			decoded.NetworkID,
			"this is network %s",
			identity.NetworkID,
		)
	}
	if height, _ := s.options.Chain.WatchHeight(); decoded.ValidUntilHeight <= height {
		if checked.isExecuted = s.options.Chain.HasTransaction(checked.id); !checked.isExecuted {
			return checked, protocol.Rejectf(protocol.CodeExpired, "valid_until_height", decoded.ValidUntilHeight,
				"is below block height %d", height+1)
		}
	}
	return checked, decoded.Operation.Validate()
}

// verifyApprovals keeps forged approvals, which pay no fee, from costing the gateway its quota at the
// validators. Whether the approving keys are a quorum is for the validators to say.
func (s *Submitter) verifyApprovals(governance *protocol.Governance) error {
	if governance == nil {
		return nil
	}
	signedBytes := governance.GetApprovalBytes(s.options.Identity.LedgerID)
	for _, approval := range governance.Approvals {
		if !approval.PublicKey.Verify(signedBytes, approval.Signature) {
			return protocol.Rejectf(protocol.CodeUnauthorized, "approvals", approval.PublicKey, "its signature is invalid")
		}
	}
	return nil
}

// acceptExecuted removes the rejected transactions that a block has executed, which leaves them accepted.
// Validators cannot tell a used account sequence, or an obsolete version, from a duplicate.
func (s *Submitter) acceptExecuted(flushed *batch, decisions map[*transaction]Result) {
	for _, request := range flushed.requests {
		request.transactions = slices.DeleteFunc(request.transactions, func(sent *transaction) bool {
			result := decisions[sent]
			return result.Rejection != nil && result.RetryDelay == 0 && s.options.Chain.HasTransaction(sent.id)
		})
	}
}
