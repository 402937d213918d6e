package chain

import (
	"context"
	"fmt"

	ics23 "github.com/cosmos/ics23/go"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// StateEntry is a verified entry of the protocol tree at Height.
type StateEntry struct {
	Height uint64
	// Value is nil if the key is absent.
	Value []byte
}

// ProvenValue is a value with its membership proof. Both are nil for an absent key.
type ProvenValue struct {
	Encoded, Proof []byte
	// absenceProof is set only by QueryStateEntry, for an absent key.
	absenceProof []byte
}

// GetStateEntry returns the verified value of key at the highest height that a quorum reports. The
// protocol package builds the keys.
func (l *Ledger) GetStateEntry(ctx context.Context, key []byte) (StateEntry, error) {
	latest, err := l.QueryStateEntry(ctx, key)
	if err != nil {
		return StateEntry{}, err
	}
	return StateEntry{Height: latest.Header.Height(), Value: latest.Value.Encoded}, nil
}

// FindStateEntry returns the first key from startKey on, or nil if there is none, and its verified entry at the highest
// height that a quorum reports. The proof shows that no key lies between the two.
func (l *Ledger) FindStateEntry(ctx context.Context, startKey []byte) ([]byte, StateEntry, error) {
	latest, err := l.QueryStateEntry(ctx, startKey)
	if err != nil {
		return nil, StateEntry{}, err
	}
	entry := lightclient.Entry{Key: startKey, Value: latest.Value.Encoded}
	if entry.Value == nil {
		var proof ics23.CommitmentProof
		if proof.Unmarshal(latest.Value.absenceProof) != nil || proof.GetNonexist() == nil {
			return nil, StateEntry{}, fmt.Errorf("the proof of the absent key %x is no non-existence proof", startKey)
		}
		if next := proof.GetNonexist().Right; next != nil {
			entry = lightclient.Entry{Key: next.Key, Value: next.Value}
		} else {
			entry.Key = nil
		}
	}
	return entry.Key, StateEntry{Height: latest.Header.Height(), Value: entry.Value}, nil
}

// QueryStateEntry is GetStateEntry, but also returns the header and the proof.
func (l *Ledger) QueryStateEntry(ctx context.Context, key []byte) (LatestAnswer[ProvenValue], error) {
	return queryLatest(ctx, l, l.newStateEntryRequest(key))
}

func (l *Ledger) newStateEntryRequest(key []byte) remote.Request[LatestAnswer[ProvenValue]] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (answer LatestAnswer[ProvenValue], err error) {
		requestTime := bootclock.Now()
		response, err := remote.GetStateProofMethod.CallAt(ctx, endpoint, &proofrelayv1.GetStateProofRequest{Key: key})
		if err == nil {
			answer, err = newLatestAnswer[ProvenValue](ctx, l, endpoint, requestTime, response.GetHeader())
		}
		if err != nil {
			return answer, err
		}
		if len(response.GetValue()) > 0 {
			answer.Value = ProvenValue{Encoded: response.GetValue(), Proof: response.GetProof()}
		} else {
			answer.Value.absenceProof = response.GetProof()
		}
		entry := lightclient.Entry{Key: key, Value: answer.Value.Encoded}
		return answer, lightclient.VerifyEntry(answer.Header.Trailer.ProtocolRoot, entry, response.GetProof())
	}
}

// GetChannelState returns the proven state of one of this ledger's outgoing channels. exists is false if the
// channel was never opened, or was closed, settled and deleted.
func (l *Ledger) GetChannelState(
	ctx context.Context, channelID uint64,
) (state protocol.ChannelState, exists bool, err error) {
	entry, err := l.QueryStateEntry(ctx, protocol.BuildChannelKey(channelID))
	if err != nil {
		return state, false, err
	}
	if entry.Value.Encoded != nil {
		state, err = protocol.DecodeChannelState(entry.Value.Encoded)
		return state, err == nil, err
	}
	if entry.Header.Trailer.Version() != protocol.Version1 {
		return state, false, nil
	}
	if entry, err = l.QueryStateEntry(ctx, protocol.BuildSendStateKey(channelID)); err != nil || entry.Value.Encoded == nil {
		return state, false, err
	}
	sendState, err := protocol.DecodeSendState(entry.Value.Encoded)
	return protocol.ChannelState{NextSequence: sendState.NextSequence, ClosedAt: sendState.ClosedAt}, err == nil, err
}

// GetSummary returns the verified tip and its summary: the supply of each denom, the state of the
// light client and the governance sequence.
func (l *Ledger) GetSummary(ctx context.Context) (*lightclient.Header, *protocol.BlockSummary, error) {
	tip, err := l.GetTip(ctx)
	if err != nil {
		return nil, nil, err
	}
	_, summary, err := l.GetSummaryAt(ctx, tip.Height())
	if err != nil {
		return nil, nil, err
	}
	return tip, summary, nil
}

// GetSummaryAt returns the header and the summary of a height that is known to be finalized.
func (l *Ledger) GetSummaryAt(ctx context.Context, height uint64) (*lightclient.Header, *protocol.BlockSummary, error) {
	block, err := l.DownloadDecodedBlock(ctx, height, []protocol.EventKind{protocol.EventBlockSummary})
	if err != nil {
		return nil, nil, err
	}
	summaries := SelectEvents[*protocol.BlockSummary](block)
	if len(summaries) == 0 {
		return nil, nil, fmt.Errorf("block %d of ledger %s has no summary event", height, l.ID())
	}
	return block.Header, summaries[0], nil
}

// QueryParametersProof returns the verified response with the parameters at the highest height that a quorum reports.
func (l *Ledger) QueryParametersProof(ctx context.Context) (LatestAnswer[*proofrelayv1.GetStateProofResponse], error) {
	return queryLatest(ctx, l, l.requestParametersProof)
}

func (l *Ledger) requestParametersProof(
	ctx context.Context, endpoint *remote.Endpoint,
) (answer LatestAnswer[*proofrelayv1.GetStateProofResponse], err error) {
	key := protocol.BuildParametersKey()
	requestTime := bootclock.Now()
	response, err := remote.GetStateProofMethod.CallAt(ctx, endpoint, &proofrelayv1.GetStateProofRequest{Key: key})
	if err == nil {
		answer, err = newLatestAnswer[*proofrelayv1.GetStateProofResponse](ctx, l, endpoint, requestTime, response.GetHeader())
	}
	if err != nil {
		return answer, err
	}
	answer.Value = response
	entry := lightclient.Entry{Key: key, Value: response.GetValue()}
	return answer, lightclient.VerifyEntry(answer.Header.Trailer.ProtocolRoot, entry, response.GetProof())
}

// GetAccountSequence returns the proven sequence number that the next sequenced transaction of address needs.
func (l *Ledger) GetAccountSequence(ctx context.Context, address protocol.Address) (uint64, error) {
	entry, err := l.GetStateEntry(ctx, protocol.BuildAccountSequenceKey(address))
	if err != nil || entry.Value == nil {
		return 0, err
	}
	reader := protocol.NewReader(entry.Value)
	number := reader.ReadUvarint("sequence")
	return number, reader.Finish()
}
