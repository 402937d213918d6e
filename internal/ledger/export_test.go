package ledger

// CountApprovalChecks returns the number of transactions whose approvals have been verified.
func (b *Block) CountApprovalChecks() (count int) {
	for _, bundle := range b.Bundles {
		for _, transaction := range bundle.Transactions {
			if transaction.details != nil && transaction.details.approvalCheck.Load() != nil {
				count++
			}
		}
	}
	return count
}
