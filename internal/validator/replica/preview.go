package replica

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// preview is the block that a proposer is about to execute. A proposal needs its trailer, so the
// other validators could otherwise start only when the proposer has finished; with a preview, all
// execute at the same time. It is only a hint: it passes the same checks as a proposal, and its
// result is used only for a proposal with the same proposer and items (journal/proposal-preview.md).
type preview struct {
	// proposal ends with a zero trailer.
	proposal consensus.Proposal
	parent   *ledger.State
	// finished is closed after block and result are set. result stays nil if the preview is invalid.
	finished chan struct{}
	block    *ledger.Block
	result   *ledger.Result
}

// previewSlot holds the latest accepted preview.
type previewSlot struct {
	mutex  sync.Mutex
	latest *preview
	// requests is unbuffered, so a preview is accepted only while none is executing.
	requests chan *preview
}

func (r *Replica) broadcastPreview(planned *ledger.Block) {
	if len(planned.Relays)+len(planned.Bundles) > 0 {
		r.options.Mesh.Broadcast(peer.TypeProposalPreview,
			encodePreview(r.Height()+1, planned.EncodeItems(protocol.Trailer{})))
	}
}

// receivePreview accepts one preview from the validator whose turn it is.
func (r *Replica) receivePreview(from peer.ID, payload []byte) {
	tip := r.options.Tip.Latest()
	if tip == nil || !r.options.IsExpectedProposer(protocol.PublicKey(from)) {
		return
	}
	proposal, err := decodePreview(payload)
	if err != nil || proposal.Height != tip.Height+1 {
		return
	}
	proposal.Proposer = protocol.PublicKey(from).Address()
	r.previews.mutex.Lock()
	defer r.previews.mutex.Unlock()
	if latest := r.previews.latest; latest != nil && latest.proposal.Height == proposal.Height &&
		latest.proposal.Proposer == proposal.Proposer {
		return
	}
	received := &preview{proposal: proposal, parent: tip.State, finished: make(chan struct{})}
	select {
	case r.previews.requests <- received:
		r.previews.latest = received
	default:
	}
}

// executePreviews executes the previews of other validators' proposals until ctx ends.
func (r *Replica) executePreviews(ctx context.Context) error {
	for {
		select {
		case received := <-r.previews.requests:
			if err := r.executePreview(ctx, received); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// executePreview returns only I/O errors. The check of the proposal reports any other.
func (r *Replica) executePreview(ctx context.Context, received *preview) (err error) {
	defer close(received.finished)
	if resolved, rejection := resolveItems(ctx, received.parent, received.proposal,
		r.newProposalResolver(received.parent, proposalFailures{})); rejection == nil {
		waitForSync := r.startBodySync(resolved.block)
		stopMeasurement := r.earlyExecution.startMeasurement()
		if result, rejection := r.computeResult(received.parent, resolved.block); rejection == nil {
			received.block = resolved.block
			received.result = result
		}
		stopMeasurement()
		err = waitForSync()
	}
	return err
}

// adoptPreview waits for the preview of proposal, if there is one, and returns its execution if
// that confirms the trailer of proposal.
func (r *Replica) adoptPreview(proposal consensus.Proposal) *execution {
	r.previews.mutex.Lock()
	latest := r.previews.latest
	r.previews.mutex.Unlock()
	trailerIndex := len(proposal.Items) - 1
	if latest == nil || latest.parent != r.state || latest.proposal.Proposer != proposal.Proposer ||
		len(latest.proposal.Items) != len(proposal.Items) ||
		trailerIndex < 0 || !slices.EqualFunc(latest.proposal.Items[:trailerIndex], proposal.Items[:trailerIndex],
		bytes.Equal) {
		return nil
	}
	<-latest.finished
	if latest.result == nil || !bytes.Equal(latest.result.Trailer.Encode(), proposal.Items[trailerIndex]) {
		return nil
	}
	adopted := &execution{
		items: proposal.Items, block: latest.block, trailer: latest.result.Trailer, result: latest.result,
	}
	r.cacheExecution(adopted)
	r.metrics.adoptedPreviews.Inc()
	return adopted
}

// clearPreview releases the preview of a finalized height.
func (s *previewSlot) clearPreview() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest = nil
}

func encodePreview(height uint64, items [][]byte) []byte {
	buffer := protocol.AppendUvarint(protocol.AppendUvarint(nil, height), uint64(len(items)))
	for _, item := range items {
		buffer = protocol.AppendBytes(buffer, item)
	}
	return buffer
}

func decodePreview(encoded []byte) (consensus.Proposal, error) {
	reader := protocol.NewReader(encoded)
	proposal := consensus.Proposal{
		Height: reader.ReadUvarint("height"), Items: make([][]byte, reader.ReadCount("items", ledger.MaxBlockItems)),
	}
	for index := range proposal.Items {
		proposal.Items[index] = reader.ReadBytes("item", len(encoded))
	}
	return proposal, reader.Finish()
}
