package ledgertest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The methods of this file are called on the ledger that executes the messages. They take the
// proofs and headers from its counterparty.

// PrepareRelay prepares a message, which must be well formed.
func (l *Ledger) PrepareRelay(message protocol.RelayMessage, body []byte) *ledger.Relay {
	l.t.Helper()
	relay, err := l.Parameters.PrepareRelay(message.Encode(), body)
	require.NoError(l.t, err)
	return relay
}

// PrepareHeader returns the RelayHeader message of header.
func (l *Ledger) PrepareHeader(header *lightclient.Header) *ledger.Relay {
	l.t.Helper()
	return l.PrepareRelay(protocol.RelayMessage{Kind: protocol.RelayHeader, Height: header.Height(), Header: header.Encode()}, nil)
}

// PrepareEvidence returns the RelayEvidence message of two headers of one height.
func (l *Ledger) PrepareEvidence(first, second *lightclient.Header) *ledger.Relay {
	l.t.Helper()
	return l.PrepareRelay(protocol.RelayMessage{
		Kind: protocol.RelayEvidence, Height: first.Height(), Header: first.Encode(), ConflictingHeader: second.Encode(),
	}, nil)
}

// FetchHeader returns the RelayHeader message of the counterparty's block at height.
func (l *Ledger) FetchHeader(height uint64) *ledger.Relay {
	l.t.Helper()
	return l.PrepareHeader(l.Counterparty.GetBlock(height).Header)
}

// FetchRelay returns the message for key, which the counterparty must be able to prove at
// proofHeight. It pays RelayerAddress.
func (l *Ledger) FetchRelay(key protocol.RelayKey, proofHeight uint64) *ledger.Relay {
	l.t.Helper()
	message, body, err := l.Counterparty.GetBlock(proofHeight).State.BuildRelayMessage(key)
	require.NoError(l.t, err)
	message.FeeReceiver = RelayerAddress
	return l.PrepareRelay(message, body)
}

// BuildRelayBlock returns the next block with relays, the unverified headers that their proofs need,
// and the validator set changes that lead to those headers. It does not check that it is valid.
func (l *Ledger) BuildRelayBlock(relays ...*ledger.Relay) *ledger.Block {
	l.t.Helper()
	client := l.State().Client()
	headerHeights := map[uint64]bool{}
	for _, relay := range relays {
		if proofHeight := relay.Message.Height; relay.Header() == nil && client.CheckHeaderHeight(proofHeight) == nil {
			headerHeights[proofHeight] = true
			for height := client.LatestHeight() + 1; height < proofHeight; height++ {
				if l.Counterparty.GetBlock(height).Header.ChangesValidators() {
					headerHeights[height] = true
				}
			}
		}
	}
	block := &ledger.Block{Proposer: ProposerAddress, Relays: slices.Clone(relays)}
	for height := range headerHeights {
		block.Relays = append(block.Relays, l.FetchHeader(height))
	}
	slices.SortStableFunc(block.Relays, ledger.CompareRelays)
	return block
}

// ListPendingRelays returns the messages, proven at the counterparty's latest height, that each
// apply to the ledger's latest state. An ordered batch that waits for a predecessor is not listed.
// While the counterparty has a recovery that the ledger has not seen, it returns only its latest header.
func (l *Ledger) ListPendingRelays() (relays []*ledger.Relay) {
	l.t.Helper()
	if l.needsLatestHeader() {
		return []*ledger.Relay{l.FetchHeader(l.Counterparty.Height())}
	}
	for _, key := range l.listRelayKeys() {
		relay := l.FetchRelay(key, l.Counterparty.Height())
		if _, err := l.State().CheckRelay(relay); err == nil {
			relays = append(relays, relay)
		}
	}
	return relays
}

func (l *Ledger) needsLatestHeader() bool {
	client := l.State().Client()
	height := l.Counterparty.Height()
	return client.RecoveryID() != l.Counterparty.GetBlock(height).Trailer.RecoveryID && client.CheckHeaderHeight(height) == nil
}

func (l *Ledger) listRelayKeys() (keys []protocol.RelayKey) {
	remote := l.Counterparty.State().Channels()
	for batch := range remote.Batches(protocol.BatchID{}) {
		if batch.IsCompacted() {
			continue
		}
		keys = append(keys, protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: batch.StreamID, Index: batch.BatchIndex})
	}
	for batch := range l.State().Channels().Batches(protocol.BatchID{}) {
		key := protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: batch.StreamID, Index: batch.BatchIndex}
		if _, found := remote.GetReceipt(batch.BatchID); found {
			key.Kind = protocol.RelayAcknowledgeBatch
		}
		keys = append(keys, key)
	}
	for streamID := range remote.Streams(0) {
		keys = append(keys, protocol.RelayKey{Kind: protocol.RelayPruneReceipts, StreamID: streamID})
	}
	return keys
}
