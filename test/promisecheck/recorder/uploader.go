package recorder

import (
	"context"
	"math/rand/v2"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const maxStoredMessages = 256

// uploader is a faulty relayer for one ledger's batches. It uploads whatever can be proven, whether or not it
// is due, replays old messages with their old proofs, and uploads forged variants.
type uploader struct {
	source *ledger
	stored []provenMessage
	// lastSuccessorIndex is the last batch index that uploadOrderedSuccessors uploaded.
	lastSuccessorIndex uint64
}

type provenMessage struct {
	wire.RelayMessage
	header []byte
	target *ledger
}

type listedBatch struct {
	StreamID, BatchIndex uint64 `json:",string"`
}

func (u *uploader) uploadMessages(ctx context.Context) {
	var listing struct{ Batches []listedBatch }
	endpoint := pickElement(u.source.validators)
	u.source.checkAnswer(endpoint, endpoint.CallMethod(ctx, "RelayService/ListOutgoingBatches", cluster.Request{}, &listing))
	u.uploadOrderedSuccessors(ctx, listing.Batches)
	if len(listing.Batches) > 0 {
		u.uploadBatchMessages(ctx, pickElement(listing.Batches))
	}
	if len(u.stored) > 0 {
		pickElement(u.stored).uploadVariants(ctx)
	}
}

// uploadOrderedSuccessors uploads every second batch of the ordered stream, so that its predecessor is missing
// while the relayers are down. batches is sorted by stream and index.
func (u *uploader) uploadOrderedSuccessors(ctx context.Context, batches []listedBatch) {
	for index, batch := range batches {
		isSuccessor := index > 0 && batch.StreamID == wire.OrderedStreamID && batch.StreamID == batches[index-1].StreamID
		if isSuccessor && batch.BatchIndex > u.lastSuccessorIndex+1 {
			u.lastSuccessorIndex = batch.BatchIndex
			u.uploadBatchMessages(ctx, batch)
		}
	}
}

func (u *uploader) uploadBatchMessages(ctx context.Context, batch listedBatch) {
	source := u.source
	destination := u.source.counterparty
	id := wire.BatchID{StreamID: batch.StreamID, Index: batch.BatchIndex}
	for kind, prover := range map[string]*ledger{"RECEIVE": source, "ACKNOWLEDGE": destination, "TIMEOUT": destination} {
		if message, isProven := prover.queryRelayMessage(ctx, kind, id); isProven {
			u.storeMessage(message)
			message.uploadVariants(ctx)
		}
	}
}

func (u *uploader) storeMessage(message provenMessage) {
	if len(u.stored) < maxStoredMessages {
		u.stored = append(u.stored, message)
	} else {
		u.stored[rand.IntN(len(u.stored))] = message
	}
}

func (l *ledger) queryRelayMessage(ctx context.Context, kind string, id wire.BatchID) (provenMessage, bool) {
	key := cluster.Request{"kind": "RELAY_KIND_" + kind + "_BATCH", "streamId": id.StreamID, "index": id.Index}
	var response struct {
		Header   []byte
		Messages [][]byte
	}
	endpoint := pickElement(l.endpoints)
	l.checkAnswer(endpoint, endpoint.CallMethod(ctx, "RelayService/GetRelayMessages", cluster.Request{"keys": []cluster.Request{key}}, &response))
	if len(response.Messages) == 0 || len(response.Messages[0]) == 0 {
		return provenMessage{}, false
	}
	message, err := wire.DecodeRelayMessage(response.Messages[0])
	l.checkAnswer(endpoint, err)
	return provenMessage{RelayMessage: message, header: response.Header, target: l.counterparty}, err == nil
}

// uploadVariants sends the forgery first, while the genuine message does not yet occupy its key.
func (m provenMessage) uploadVariants(ctx context.Context) {
	if forgery, isForged := m.ForgeClaim(); isForged {
		m.uploadEncoding(ctx, forgery.Encode(forgerAddress), true)
	}
	m.uploadEncoding(ctx, m.Encode(uploaderAddress), false)
}

func (m provenMessage) uploadEncoding(ctx context.Context, encoded []byte, isForged bool) {
	var response struct{ MessageResults []record.RelayUpload }
	endpoint := pickElement(m.target.validators)
	request := cluster.Request{"headers": [][]byte{m.header}, "messages": [][]byte{encoded}}
	m.target.checkAnswer(endpoint, endpoint.CallMethod(ctx, "RelayService/SubmitRelay", request, &response))
	for _, upload := range response.MessageResults {
		upload.Endpoint = endpoint.Index
		upload.Forged = isForged
		m.target.withLock(func() { m.target.RelayUploads = append(m.target.RelayUploads, upload) })
	}
}
