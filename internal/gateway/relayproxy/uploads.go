package relayproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// uploadItem is one header or message of an upload.
type uploadItem struct {
	encoded     []byte
	message     protocol.RelayMessage
	isRequested bool
	// outcome is nil as long as the item can still be forwarded. result is the validator's answer.
	outcome error
	result  *proofrelayv1.RelayResult
}

// upload is one SubmitRelay request.
type upload struct {
	*senders.Upload
	proxy    *Proxy
	headers  []*uploadItem
	messages []*uploadItem
	// chain and verifiedHeaders have the valid ones of headers.
	chain           headerChain
	verifiedHeaders map[uint64]*lightclient.Header
	hasInvalidItem  bool
}

// SubmitRelay implements RelayService.
func (p *Proxy) SubmitRelay(ctx context.Context, request *connect.Request[proofrelayv1.SubmitRelayRequest]) (*connect.Response[proofrelayv1.SubmitRelayResponse], error) {
	charged, err := relayapi.FinishUpload(ctx)
	if err != nil {
		return nil, err
	}
	received := &upload{Upload: charged, proxy: p, verifiedHeaders: make(map[uint64]*lightclient.Header)}
	if err := relayapi.CheckUpload(request.Msg); err != nil {
		return nil, err
	}
	candidates := received.verifyHeaders(ctx, request.Msg.Headers)
	candidates = append(candidates, received.verifyMessages(ctx, request.Msg.Messages)...)
	received.forwardCandidates(ctx, received.deferUnrequested(ctx, candidates))
	response := &proofrelayv1.SubmitRelayResponse{
		HeaderResults:  p.listResults(received.headers),
		MessageResults: p.listResults(received.messages),
		Height:         p.getHeight(),
	}
	received.updateSender()
	return connect.NewResponse(response), nil
}

// runVerification runs verify in the fair queue, unless the upload is already known to be invalid.
func (u *upload) runVerification(ctx context.Context, item *uploadItem, verify func() error) {
	item.outcome = relayapi.ErrNotVerified
	if !u.hasInvalidItem {
		_ = u.proxy.verifications.RunTask(ctx, u.Sender, u.Priority, func() { item.outcome = verify() })
		u.hasInvalidItem = relayapi.GetStatus(item.outcome) == relayapi.StatusInvalid
	}
}

// verifyHeaders returns the last valid header as a candidate, unless it is known. The others travel with it.
func (u *upload) verifyHeaders(ctx context.Context, encodedHeaders [][]byte) (candidates []*uploadItem) {
	for _, encoded := range encodedHeaders {
		item := new(uploadItem)
		u.headers = append(u.headers, item)
		u.runVerification(ctx, item, func() error {
			header, err := u.proxy.verifyHeader(ctx, encoded)
			if errors.Is(err, lightclient.ErrUntrustedValidators) {
				if listed := u.proxy.findSetChange(encoded); listed != nil {
					header, encoded, err = listed, listed.Encode(), nil
				}
			}
			if err != nil {
				return err
			}
			if u.verifiedHeaders[header.Height()] != nil {
				return relayapi.ErrDuplicate
			}
			item.message = protocol.RelayMessage{Kind: protocol.RelayHeader, Height: header.Height()}
			item.isRequested = u.Sender.ConsumeRequest(item.message.Key())
			u.verifiedHeaders[header.Height()] = header
			u.chain.encoded = append(u.chain.encoded, encoded)
			u.chain.size += len(encoded)
			u.chain.digest = protocol.HashChildren(u.chain.digest, header.Hash())
			candidates = []*uploadItem{item}
			return nil
		})
	}
	return slices.DeleteFunc(candidates, u.answerFromTable)
}

// verifyHeader never asks an upstream for a validator set: following the counterparty has found all
// from the one in network.toml on.
func (p *Proxy) verifyHeader(ctx context.Context, encoded []byte) (*lightclient.Header, error) {
	source := p.pool.Ledger.Counterparty()
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	if source.GetValidators(header) == nil {
		return nil, fmt.Errorf("%w: validators_hash is %s", lightclient.ErrUntrustedValidators, header.ValidatorsHash())
	}
	return source.VerifyHeaderForRelay(ctx, source.Endpoints()[0], encoded)
}

// findSetChange returns the gateway's own copy of encoded, if a quorum has listed that as a set change, or nil. A light
// client can need a change from before the set in network.toml. The gateway cannot check its signatures, and validators
// would penalize it for an uploader's invalid ones.
func (p *Proxy) findSetChange(encoded []byte) *lightclient.Header {
	uploaded, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil
	}
	query := &proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: uploaded.Height() - 1}
	page, err := p.counterpartyService.ListValidatorSetChanges(p.lifetime, connect.NewRequest(query))
	if err != nil || len(page.Msg.GetHeaders()) == 0 {
		return nil
	}
	if listed, err := lightclient.DecodeHeader(page.Msg.GetHeaders()[0]); err == nil && listed.Hash() == uploaded.Hash() {
		return listed
	}
	return nil
}

// verifyMessages returns the valid messages that are new. A duplicate costs one lookup.
func (u *upload) verifyMessages(ctx context.Context, encodedMessages [][]byte) (candidates []*uploadItem) {
	for _, encoded := range encodedMessages {
		item := &uploadItem{encoded: encoded}
		u.messages = append(u.messages, item)
		if _, item.message, item.outcome = relayapi.DecodeMessage(encoded); item.outcome != nil {
			u.hasInvalidItem = true
			continue
		}
		item.isRequested = u.Sender.ConsumeRequest(item.message.Key())
		if u.answerFromTable(item) {
			continue
		}
		if u.runVerification(ctx, item, func() error { return u.verifyMessage(ctx, item) }); item.outcome == nil {
			candidates = append(candidates, item)
		}
	}
	return candidates
}

func (u *upload) verifyMessage(ctx context.Context, item *uploadItem) error {
	message := &item.message
	source := u.proxy.pool.Ledger.Counterparty()
	if message.Kind == protocol.RelayEvidence {
		first, firstErr := u.proxy.verifyHeader(ctx, message.Header)
		second, secondErr := lightclient.DecodeHeader(message.ConflictingHeader)
		if err := cmp.Or(firstErr, secondErr); err != nil {
			return err
		}
		if first.Height() != message.Height {
			return fmt.Errorf("%w: the headers have height %d, expected %d", lightclient.ErrInvalidEvidence, first.Height(), message.Height)
		}
		return lightclient.VerifyEvidence(source.Identity(), source.GetValidators(first), first, second)
	}
	header := u.verifiedHeaders[message.Height]
	if header == nil || source.GetValidators(header) == nil {
		return fmt.Errorf("%w: an upload to a gateway must carry the header of height %d", counterparty.ErrUnknownHeight, message.Height)
	}
	_, err := transport.VerifyMessages([][]byte{item.encoded}, []protocol.RelayKey{message.Key()}, header, source.Route())
	return err
}

// answerFromTable decides item and returns true if forwarding it could not achieve anything new.
func (u *upload) answerFromTable(item *uploadItem) bool {
	u.proxy.forwarded.mutex.Lock()
	defer u.proxy.forwarded.mutex.Unlock()
	return u.answerFromLockedTable(item)
}

// isEquivalent reports whether a validator would give item the same result as held.
func (u *upload) isEquivalent(item *uploadItem, held *forwardedItem) bool {
	return held.proofHeight == item.message.Height && held.headers.digest == u.chain.digest
}

func (u *upload) answerFromLockedTable(item *uploadItem) bool {
	held := u.proxy.forwarded.items.findValue(item.message.Key())
	switch {
	case held == nil:
		return false
	case held.isRejected():
		// Another proof height, other set changes or another validator may give another result.
		if !u.isEquivalent(item, held) || time.Since(held.sendTime) >= u.proxy.refreshInterval {
			return false
		}
		item.result = held.result
		return true
	case senders.HasProgress(held.key.Kind) && item.message.Height > held.proofHeight:
		return false
	case senders.HasProgress(held.key.Kind) && item.isRequested && time.Since(held.receiveTime) >= u.proxy.refreshInterval:
		// The same proof refunds more packets once their ordered channel has closed.
		return false
	case !held.isConclusive && item.isRequested:
		if !u.isEquivalent(item, held) {
			return false
		}
		item.outcome = relayapi.ErrNotVerified // The other upload may still be rejected.
		return true
	default:
		item.outcome = relayapi.ErrDuplicate
		return true
	}
}

// forwardCandidates occupies the keys only after the wait for tokens, so that a relayer of low priority
// cannot hold a key while it waits.
func (u *upload) forwardCandidates(ctx context.Context, candidates []*uploadItem) {
	if len(candidates) == 0 {
		return
	}
	if u.hasInvalidItem || u.proxy.waitForTokens(ctx, u.Priority, len(candidates)) != nil {
		for _, candidate := range candidates {
			candidate.outcome = relayapi.ErrNotVerified
		}
		return
	}
	var winners []*uploadItem
	var items []*forwardedItem
	var tasks []plan.Task
	chain := u.chain // A copy, which does not keep the upload's other messages in memory.
	table := u.proxy.forwarded
	table.mutex.Lock()
	for _, candidate := range candidates {
		if u.answerFromLockedTable(candidate) {
			continue
		}
		item := newForwardedItem(candidate, &chain)
		if held := table.items.findValue(item.key); held != nil {
			item.followsInconclusive = !held.isConclusive
		}
		table.items.storeValue(item.key, item, len(item.encoded)+chain.size)
		winners = append(winners, candidate)
		items = append(items, item)
		tasks = append(tasks, item.beginAttempt(time.Now()))
	}
	table.mutex.Unlock()
	if len(items) > 0 {
		for index, answer := range u.proxy.forwardItems(items, tasks) {
			winners[index].result = answer.result
		}
	}
}

// listResults also sets the result of each item that no validator has answered.
func (p *Proxy) listResults(items []*uploadItem) (results []*proofrelayv1.RelayResult) {
	for _, item := range items {
		if item.result == nil {
			item.result = relayapi.ConvertOutcome(item.outcome)
		}
		if item.outcome != nil {
			p.RecordRefusal(item.result.GetReason())
		}
		results = append(results, item.result)
	}
	return results
}

// updateSender applies a validator's rules for rewards and penalties.
func (u *upload) updateSender() {
	for _, item := range relayapi.SelectOfferable(u.headers, u.messages) {
		isAccepted := item.result.GetStatus() == proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED
		if isAccepted && item.isRequested {
			u.Sender.RecordDelivery()
		} else if !isAccepted && !item.isRequested && u.Priority != senders.PriorityLow {
			u.Sender.Penalize(senders.UnsolicitedPenalty)
		}
	}
	if u.hasInvalidItem {
		u.Sender.Penalize(senders.InvalidPenalty)
	}
}
