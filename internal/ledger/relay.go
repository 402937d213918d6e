package ledger

import (
	"fmt"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Relay is a prepared relay message. It remembers a successful verification, so execution does not
// repeat the pool's. It is safe for concurrent use and must not be modified.
type Relay struct {
	Message protocol.RelayMessage
	// Envelope is the encoding of Message.
	Envelope []byte
	// Body is set for a RelayReceiveBatch, and matches its packet count and root.
	Body *BatchBody

	inbound           protocol.Route
	header            *counterparty.Header
	conflictingHeader *counterparty.Header
	provenRoot        atomic.Pointer[protocol.Hash]
}

// PrepareRelay parses a relay message, and verifies neither its proof nor its signatures. body is
// the packets of a RelayReceiveBatch, and otherwise empty. The result aliases both arguments.
func (p *Parameters) PrepareRelay(envelope, body []byte) (*Relay, error) {
	if len(body) == 0 {
		return p.PrepareEnvelope(envelope, nil)
	}
	prepared, err := p.PrepareBatchBody(body)
	if err != nil {
		return nil, err
	}
	return p.PrepareEnvelope(envelope, prepared)
}

// PrepareEnvelope is PrepareRelay for a body that is already prepared, such as that of another
// relayer's message for the same batch. body is nil for a kind that has none.
func (p *Parameters) PrepareEnvelope(envelope []byte, body *BatchBody) (*Relay, error) {
	message, err := protocol.DecodeRelayMessage(envelope)
	if err != nil {
		return nil, err
	}
	if (message.Kind == protocol.RelayReceiveBatch) != (body != nil) {
		return nil, protocol.Rejectf(protocol.CodeMalformed, "kind", message.Kind, "a receive_batch, and no other kind, must have a body")
	}
	relay := &Relay{Message: message, Envelope: envelope, Body: body, inbound: p.Inbound()}
	switch message.Kind {
	case protocol.RelayHeader:
		relay.header, err = p.decodeHeader(message.Header, message.Height)
	case protocol.RelayEvidence:
		if relay.header, err = p.decodeHeader(message.Header, message.Height); err == nil {
			relay.conflictingHeader, err = p.decodeHeader(message.ConflictingHeader, message.Height)
		}
	case protocol.RelayReceiveBatch:
		err = body.checkHeader(&message.Batch)
	}
	if err != nil {
		return nil, err
	}
	return relay, nil
}

// PrepareHeader is PrepareRelay for the RelayHeader message of an encoded lightclient.Header.
func (p *Parameters) PrepareHeader(encodedHeader []byte) (*Relay, error) {
	header, err := counterparty.DecodeHeader(p.CounterpartyIdentity(), encodedHeader)
	if err != nil {
		return nil, err
	}
	message := protocol.RelayMessage{Kind: protocol.RelayHeader, Height: header.Height(), Header: encodedHeader}
	return &Relay{Message: message, Envelope: message.Encode(), inbound: p.Inbound(), header: header}, nil
}

func (p *Parameters) decodeHeader(encoded []byte, expectedHeight uint64) (*counterparty.Header, error) {
	header, err := counterparty.DecodeHeader(p.CounterpartyIdentity(), encoded)
	if err == nil && header.Height() != expectedHeight {
		return nil, fmt.Errorf("%w: height is %d, but the message names %d", lightclient.ErrInvalidHeader, header.Height(), expectedHeight)
	}
	return header, err
}

// Key returns the message's key in a relay pool.
func (r *Relay) Key() protocol.RelayKey { return r.Message.Key() }

// Header returns the header of a RelayHeader, the first header of a RelayEvidence, and otherwise nil.
func (r *Relay) Header() *lightclient.Header {
	if r.header == nil {
		return nil
	}
	return r.header.Header
}

// VerifyHeaders checks a RelayHeader or a RelayEvidence against trusted, a valid counterparty set.
func (r *Relay) VerifyHeaders(trusted protocol.ValidatorSet) error {
	switch r.Message.Kind {
	case protocol.RelayHeader:
		return r.header.VerifySignatures(trusted, lightclient.HashValidators(trusted))
	case protocol.RelayEvidence:
		return lightclient.VerifyEvidence(r.header.Identity, trusted, r.header.Header, r.conflictingHeader.Header)
	default:
		return fmt.Errorf("%w: a message of kind %s has none", lightclient.ErrInvalidHeader, r.Message.Kind)
	}
}

// VerifyProof checks the message's proof under protocolRoot, the counterparty's verified root at
// Message.Height.
func (r *Relay) VerifyProof(protocolRoot protocol.Hash) error {
	if provenRoot := r.provenRoot.Load(); provenRoot != nil && *provenRoot == protocolRoot {
		return nil
	}
	if err := lightclient.VerifyRelayProof(protocolRoot, r.inbound, &r.Message); err != nil {
		return err
	}
	r.provenRoot.Store(&protocolRoot)
	return nil
}

// Size returns the bytes of the envelope and the body.
func (r *Relay) Size() int {
	if r.Body == nil {
		return len(r.Envelope)
	}
	return len(r.Envelope) + len(r.Body.Encoded)
}

// BuildItem returns the message as a block item, with any body inline.
func (r *Relay) BuildItem() protocol.BlockItem {
	item := protocol.BlockItem{Kind: protocol.ItemKind(r.Message.Kind), Envelope: r.Envelope}
	if r.Body != nil {
		item.Reference = r.Body.Reference
		item.Body = r.Body.Encoded
	}
	return item
}
