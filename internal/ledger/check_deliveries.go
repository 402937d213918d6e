package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxUnprovenBodyBytes is the size of batch bodies up to which CheckDeliveries leaves all proofs to the
// execution, so that an ordinary block verifies each of them once.
const maxUnprovenBodyBytes = 16 << 20

// CheckDeliveries fails if items name many bytes of batch bodies, and one of those batches is not proven or
// not new. The delivery lane is sized for a backlog, and a proposer could otherwise make every validator
// download and parse all of it without one. An error means that the block is invalid.
func (s *State) CheckDeliveries(items *BlockItems) error {
	var bodyBytes int
	for _, item := range items.Relays {
		bodyBytes += len(item.Body) + item.Reference.Size
	}
	if bodyBytes <= maxUnprovenBodyBytes {
		return nil
	}
	check := deliveryCheck{state: s, client: s.client, delivered: map[protocol.BatchID]bool{}}
	for _, item := range items.Relays {
		message, err := protocol.DecodeRelayMessage(item.Envelope)
		switch message.Kind {
		case protocol.RelayHeader:
			err = check.addHeader(&message)
		case protocol.RelayReceiveBatch:
			err = check.addDelivery(&message)
		}
		if err != nil {
			return describeRelayError(message.Key(), err)
		}
	}
	return nil
}

// deliveryCheck is the part of a block's execution that needs no body.
type deliveryCheck struct {
	state     *State
	client    *counterparty.Client
	delivered map[protocol.BatchID]bool
}

func (c *deliveryCheck) addHeader(message *protocol.RelayMessage) error {
	header, err := c.state.parameters.decodeHeader(message.Header, message.Height)
	if err == nil {
		c.client, err = c.client.AddHeader(header)
	}
	return err
}

func (c *deliveryCheck) addDelivery(message *protocol.RelayMessage) error {
	id := message.Batch.BatchID
	if c.delivered[id] {
		return channel.ErrAlreadyReceived
	}
	c.delivered[id] = true
	if err := c.state.channels.CheckUnreceived(id); err != nil {
		return err
	}
	root, err := c.client.GetRoot(message.Height)
	if err != nil {
		return err
	}
	return lightclient.VerifyRelayProof(root, c.state.parameters.Inbound(), message)
}
