package rest

import (
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

const stateNamePrefix = "TRANSACTION_STATE_"

type transactionBody struct {
	ID        protocol.Hash `json:"id,omitzero"`
	LedgerID  string        `json:"ledger_id,omitempty"`
	State     string        `json:"state"`
	Rejection *errorBody    `json:"rejection,omitempty"`
	// SearchedRanges is keyed by ledger ID.
	SearchedRanges map[string][]heightRange `json:"searched_ranges,omitempty"`

	Operation string            `json:"operation,omitempty"`
	Payment   *paymentBody      `json:"payment,omitempty"`
	ChannelID *uint64           `json:"channel_id,omitempty"`
	Included  *milestoneBody    `json:"included,omitempty"`
	Credited  *milestoneBody    `json:"credited,omitempty"`
	Settled   *milestoneBody    `json:"settled,omitempty"`
	Declined  *protocol.Decline `json:"declined,omitempty"`
	Proof     []byte            `json:"proof,omitempty"`

	Attestations []attestationBody `json:"statements,omitempty"`
	Header       []byte            `json:"header,omitempty"`

	PaymentID    protocol.PaymentID `json:"payment_id,omitzero"`
	PaymentProof []byte             `json:"payment_proof,omitempty"`
	Lookups      []lookupBody       `json:"lookups,omitempty"`
	Winner       *transactionBody   `json:"winner,omitempty"`
	// content is set with Included.
	content protocol.PaymentContent
	// unusedHeight is set with stateUnused.
	unusedHeight uint64
}

type paymentBody struct {
	Sender   string `json:"sender"`
	Receiver string `json:"receiver"`
	protocol.Coin
	// Fee is zero for a version 1 transfer, whose block does not record it.
	Fee  protocol.Amount `json:"fee,omitzero"`
	Memo string          `json:"memo"`
	// TimeoutHeight is a string, because a version 1 sender could choose one that a JSON number cannot hold.
	TimeoutHeight uint64  `json:"timeout_height,omitempty,string"`
	Sequence      *uint64 `json:"sequence,omitempty"`
}

type milestoneBody struct {
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
}

type attestationBody struct {
	heightRange
	ProtocolVersion uint32 `json:"protocol_version"`
	PublicKey       string `json:"public_key"`
	Signature       []byte `json:"signature"`
}

func describeUpdate(id protocol.Hash, update service.Update) (*transactionBody, error) {
	body := &transactionBody{
		ID:       id,
		State:    strings.ToLower(strings.TrimPrefix(update.GetState().String(), stateNamePrefix)),
		Declined: update.Decline,
		Proof:    slices.Concat(update.GetProof(), update.GetDeclineProof()),
		Header:   update.GetHeader(),
	}
	if update.Ledger != nil {
		body.LedgerID = update.Ledger.ID()
	}
	if rejection := update.GetRejection(); rejection != nil {
		body.Rejection = &errorBody{Code: rejection.GetCode(), Field: rejection.GetField(), Message: rejection.GetReason()}
	}
	for _, attestation := range update.GetStatements() {
		signature := attestation.GetSignature()
		body.Attestations = append(body.Attestations, attestationBody{
			heightRange:     heightRange{FirstHeight: attestation.GetFirstHeight(), LastHeight: attestation.GetLastHeight()},
			ProtocolVersion: signature.GetProtocolVersion(),
			PublicKey:       signature.GetPublicKey(),
			Signature:       signature.GetSignature(),
		})
	}
	if update.Transaction == nil {
		return body, nil
	}
	details, err := update.Transaction.ReadDetails()
	if err != nil {
		return nil, err
	}
	body.setDetails(update.Ledger, details)
	return body, nil
}

func (b *transactionBody) setDetails(ledger *mirror.Ledger, details *index.Details) {
	b.Operation = details.Kind.String()
	b.Included = convertMilestone(details.Included)
	b.Credited = convertMilestone(details.Credited)
	b.Settled = convertMilestone(details.Settled)
	b.content = protocol.NewPaymentContent(details.Kind, details.Packet.ChannelID, &details.Packet.Payment)
	switch details.Kind {
	case protocol.OperationCancelPayment:
		b.State = string(txstatus.StateCancelled)
	case protocol.OperationSend:
		b.Payment = convertPayment(details, ledger, ledger)
	case protocol.OperationTransfer:
		b.Payment = convertPayment(details, ledger, ledger.Counterparty)
		b.Payment.Sequence = &details.Packet.Sequence
		b.ChannelID = &details.Packet.ChannelID
	case protocol.OperationOpenChannel, protocol.OperationCloseChannel:
		b.ChannelID = &details.ChannelID
	}
}

func convertPayment(details *index.Details, source, destination *mirror.Ledger) *paymentBody {
	packet := &details.Packet
	return &paymentBody{
		Sender:        protocol.FormatAddress(source.ID(), packet.Sender),
		Receiver:      protocol.FormatAddress(destination.ID(), packet.Receiver),
		Coin:          protocol.Coin{Denom: packet.Denom, Amount: packet.Amount},
		Fee:           details.Fee,
		Memo:          packet.Memo,
		TimeoutHeight: packet.TimeoutHeight,
	}
}

func convertMilestone(milestone *index.Milestone) *milestoneBody {
	if milestone == nil {
		return nil
	}
	return &milestoneBody{Height: milestone.Height, Time: milestone.Time}
}
