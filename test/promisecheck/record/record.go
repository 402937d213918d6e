// Package record defines what the checker's clients sent and got back during one run. A record holds
// observations only. Package rules draws the conclusions.
package record

import (
	"encoding/gob"
	"errors"
	"os"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// Record is one run on two ledgers.
type Record struct {
	Ledgers [2]*Ledger
	// IsAborted is set if an incident or an error ended the run early.
	IsAborted bool
	// HasDrainEnded is set if the final relayer finished every transfer, or ran for the whole progress timeout.
	HasDrainEnded bool
}

// Genesis is the input from which a ledger was created.
type Genesis struct {
	wire.Ledger
	GenesisTime      time.Time
	BlockInterval    time.Duration
	StartsAtVersion3 bool
	// NativeDenom is the ledger's own denom, and VoucherDenom its name for the other ledger's.
	NativeDenom, VoucherDenom string
	ChannelDeposit            wire.Amount
	InitialBalances           map[wire.Address]wire.Amount
}

// Ledger is the traffic with one ledger. Endpoints are numbered from 0: its validators, then the gateways.
type Ledger struct {
	Genesis
	// FeeReceivers are the addresses that genuine relay messages named.
	FeeReceivers []wire.Address
	Transactions map[wire.Hash]*Transaction
	Submissions  []Submission
	// UncontestedRun is a request of consecutive sequences that one validator got while nothing failed.
	UncontestedRun []wire.Hash
	RelayUploads   []RelayUpload
	// Blocks[i] is the first verified answer for height i+1.
	Blocks []*wire.Block
	// Headers has every distinct pair of an endpoint and a header that it served.
	Headers      map[HeaderAnswer]bool
	Tips         []Tip
	Balances     []BalanceAnswer
	Lookups      []Lookup
	Attestations []PaymentAttestation
	Proofs       []ProofAnswer
	Statements   []Statement
	// Deposits is the concatenated output of all runs of `proofrelay deposits DepositAddress`.
	DepositAddress wire.Address
	Deposits       []Deposit
	// FinalStates is what `proofrelay status` printed after the drain.
	FinalStates map[wire.Hash]string
	// SignedStatusIDs has those keys of FinalStates for which the command got the signed bytes, and so looked up the payment ID.
	SignedStatusIDs []wire.Hash
	Restarts        []Restart
	Faults          []Fault
	Incidents       []Incident
}

// IsGateway reports whether the endpoint with the given index is a gateway.
func (l *Ledger) IsGateway(endpointIndex int) bool { return endpointIndex >= len(l.Validators) }

// Transaction is a transaction that a client signed.
type Transaction struct {
	wire.Transaction
	Sender wire.Address
	// Proposal and ApprovalCount describe a governance operation.
	Proposal      wire.Proposal
	ApprovalCount int
	// ExpectedRejection is the rejection code of a transaction that no block may execute.
	ExpectedRejection string
	// IsAlwaysValid is set if any block of the validity window can execute the transaction.
	IsAlwaysValid bool
}

// GetPaymentKey returns the sender with the payment ID, which may be zero.
func (t *Transaction) GetPaymentKey() wire.PaymentKey {
	return wire.PaymentKey{Sender: t.Sender, PaymentID: t.PaymentID}
}

// Submission is one SubmitTransactions request. Results is empty if the request failed.
type Submission struct {
	Endpoint   int
	IDs        []wire.Hash
	Results    []SubmitResult
	Start, End time.Time
}

// SubmitResult has an empty rejection code if the transaction was accepted.
type SubmitResult struct {
	ID        string
	Rejection struct{ Code, Field string }
}

// RelayUpload is one relay message that the checker uploaded itself, with the endpoint's answer.
type RelayUpload struct {
	Endpoint       int
	Forged         bool
	Status, Reason string
}

// HeaderAnswer is a verified header in any answer.
type HeaderAnswer struct {
	Endpoint int
	Height   uint64
	Hash     wire.Hash
}

// Tip is the latest height according to an answer to a request that lasted from Start to End.
type Tip struct {
	Endpoint   int
	Start, End time.Time
	Height     uint64
}

// BalanceAnswer is a verified answer of GetBalances.
type BalanceAnswer struct {
	Endpoint int
	Height   uint64
	Address  wire.Address
	Balances map[string]wire.Amount
}

// Lookup is a verified answer of GetTransaction.
type Lookup struct {
	Endpoint int
	ID       wire.Hash
	// IncludedHeight is 0 if the endpoint found nothing from FirstHeight to LastHeight.
	IncludedHeight, FirstHeight, LastHeight uint64
	SignedNonInclusion                      bool
}

// PaymentAttestation is one validator's verified answer to GetPayments, which a gateway may have forwarded.
type PaymentAttestation struct {
	Endpoint int
	Sender   wire.Address
	Height   uint64
	Uses     []wire.PaymentUse
}

// ProofAnswer is a verified transfer proof from a gateway.
type ProofAnswer struct {
	wire.TransferProof
	Endpoint, ByteCount int
	// IsPushed distinguishes WatchTransaction from GetTransferProof.
	IsPushed bool
}

// Statement is all pages of one GetStatement range, or the output of `proofrelay statement`.
type Statement struct {
	Address                 wire.Address
	FirstHeight, LastHeight uint64
	Rows                    []StatementRow
}

// StatementRow is one balance change.
type StatementRow struct {
	Height                    uint64
	Kind, Denom, Change, Memo string
	TransactionID             string `json:"transaction_id"`
}

// Deposit is one line of `proofrelay deposits --json`.
type Deposit struct {
	Height                            uint64
	Kind, Sender, Denom, Amount, Memo string
}

// Restart is the start of a new process of an endpoint, after the old one has exited.
type Restart struct {
	Endpoint int
	Time     time.Time
	// DiskReplaced is set after a wipe or a rollback.
	DiskReplaced bool
}

// Fault is an injected failure. The first ledger also has those of the gateways and relayers.
type Fault struct {
	Name     string
	Start    time.Time
	Duration time.Duration
}

// IncidentKind classifies an Incident.
type IncidentKind int

// The kinds of incidents.
const (
	InvalidAnswer IncidentKind = iota
	UnexpectedExit
	ProgressTimeout
	ConflictingVotes
	CommandFailure
)

// Incident is a failure that is evident without the rest of the record.
type Incident struct {
	Kind   IncidentKind
	Detail string
	// IsHalt marks a ProgressTimeout in which a ledger, or one of its validators, did not reach a height.
	IsHalt bool
}

// WriteFile stores the record. The file is a debugging aid for the same build of the checker.
func (r *Record) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(r), file.Close())
}

// ReadFile loads a stored record.
func ReadFile(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &Record{}
	return record, gob.NewDecoder(file).Decode(record)
}
