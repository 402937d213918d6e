// Package rules checks a record against the promises. It is a pure function of the record.
//
// Blocks only tell it which transactions and packets took effect at which height. What each effect must be
// comes from the transaction that the client signed and from docs/protocol.md.
package rules

// Rule names one check. test/promisecheck/README.md summarizes them.
type Rule string

// All lists every rule.
var All []Rule

func defineRule(name Rule) Rule {
	All = append(All, name)
	return name
}

// The rules.
var (
	SavedIsDurable         = defineRule("P1/saved-is-durable")
	PacketIsAsSigned       = defineRule("P1/packet-is-as-signed")
	SavedIsFinished        = defineRule("P1/saved-is-finished")
	CreditOnce             = defineRule("P2/credit-once")
	CreditBeforeTimeout    = defineRule("P2/credit-before-timeout")
	CreditWholeBatch       = defineRule("P2/credit-whole-batch")
	SettleOnce             = defineRule("P2/settle-once")
	AcknowledgeCredited    = defineRule("P2/acknowledge-credited")
	NeverBoth              = defineRule("P2/never-both")
	RefundAfterTimeout     = defineRule("P2/refund-after-timeout")
	VouchersAreBacked      = defineRule("P3/vouchers-are-backed")
	SupplyMatches          = defineRule("P3/supply-matches")
	SendInSequence         = defineRule("P4/send-in-sequence")
	CreditInSequence       = defineRule("P4/credit-in-sequence")
	ChannelIsUsable        = defineRule("P4/channel-is-usable")
	RelayIsProven          = defineRule("P5/relay-is-proven")
	RelayHasEffect         = defineRule("P5/relay-has-effect")
	ForgeryIsRejected      = defineRule("P5/forgery-is-rejected")
	ClientIsSound          = defineRule("P5/light-client-is-sound")
	RootsAreGenuine        = defineRule("P5/roots-are-genuine")
	ProgressResumes        = defineRule("P5/progress-resumes")
	BatchesAreShared       = defineRule("channels/batches-are-shared")
	CloseIsComplete        = defineRule("channels/close-is-complete")
	DepositIsReturned      = defineRule("channels/deposit-is-returned")
	FeesAreSplit           = defineRule("funds/fees-are-split")
	BalanceMatches         = defineRule("funds/balance-matches")
	NoOverdraft            = defineRule("funds/no-overdraft")
	SettlementsAreItemized = defineRule("funds/settlements-are-itemized")
	FeeReceiverIsNamed     = defineRule("funds/fee-receiver-is-named")
	ExecuteOnce            = defineRule("transactions/execute-once")
	ExecuteInWindow        = defineRule("transactions/execute-in-window")
	ExecuteOnlyValid       = defineRule("transactions/execute-only-valid")
	SubmitResultMatches    = defineRule("transactions/submit-result-matches")
	SequenceOrder          = defineRule("transactions/sequence-order")
	SequencesShareBlock    = defineRule("transactions/sequences-share-block")
	NotIncludedIsFinal     = defineRule("transactions/not-included-is-final")
	OncePerPaymentID       = defineRule("payments/once-per-id")
	PaymentIsRecorded      = defineRule("payments/payment-is-recorded")
	AttestationIsTrue      = defineRule("payments/attestation-is-true")
	ProposalIsValid        = defineRule("governance/proposal-is-valid")
	SetFollowsGovernance   = defineRule("governance/set-follows-governance")
	DepositsAreComplete    = defineRule("commands/deposits-are-complete")
	StatusMatches          = defineRule("commands/status-matches")
	CommandSucceeds        = defineRule("commands/command-succeeds")
	ProofMatches           = defineRule("gateways/proof-matches")
	StatementMatches       = defineRule("gateways/statement-matches")
	SingleHistory          = defineRule("endpoints/single-history")
	NoStaleAnswer          = defineRule("endpoints/no-stale-answer")
	AnswerVerifies         = defineRule("endpoints/answer-verifies")
	NoConflictingVotes     = defineRule("validators/no-conflicting-votes")
	NoBlockBurst           = defineRule("validators/no-block-burst")
	NoUnexpectedExit       = defineRule("run/no-unexpected-exit")
	Coverage               = defineRule("run/coverage")
)
