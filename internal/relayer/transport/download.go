package transport

import (
	"context"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// MaxChunkSize bounds the estimated bytes of one download and of its upload. Small chunks let
	// downloading, verification and uploading overlap.
	MaxChunkSize = 1 << 20
	// envelopeSize estimates a relay message without its body.
	envelopeSize = 2 << 10
)

// Message is a relay message with its packets, if it is a delivery.
type Message struct {
	protocol.RelayMessage
	Body []byte
}

// Encode returns the message as SubmitRelay expects it.
func (m *Message) Encode() []byte {
	item := protocol.BlockItem{Kind: protocol.ItemKind(m.Kind), Envelope: m.RelayMessage.Encode(), Body: m.Body}
	return item.Encode()
}

// Payload is the contents of one upload.
type Payload struct {
	// Headers holds the validator set changes that the host lacks, then the header of the proofs.
	Headers  [][]byte
	Messages []Message
}

// EstimateSize returns the approximate bytes of the messages of tasks.
func EstimateSize(tasks ...plan.Task) (size int) {
	for _, task := range tasks {
		size += envelopeSize
		if task.Key.Kind == protocol.RelayReceiveBatch {
			size += task.Batch.BodySize
		}
	}
	return size
}

// SplitTasks divides tasks, in order, into chunks of at most MaxChunkSize.
func SplitTasks(tasks []plan.Task) (chunks [][]plan.Task) {
	chunkSize := 0
	for _, task := range tasks {
		size := EstimateSize(task)
		if len(chunks) == 0 || chunkSize+size > MaxChunkSize {
			chunks = append(chunks, nil)
			chunkSize = 0
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], task)
		chunkSize += size
	}
	return chunks
}

// Downloader fetches the messages that one ledger proves. It is safe for concurrent use.
type Downloader struct {
	pool        *upstream.Pool
	feeReceiver protocol.Address
	latency     endpoints.Latency
	// latestHeader saves the signature checks of all downloads but the first at one height.
	latestHeader atomic.Pointer[verifiedHeader]
}

// NewDownloader returns a downloader from pool whose messages pay feeReceiver on the other ledger.
func NewDownloader(pool *upstream.Pool, feeReceiver protocol.Address) *Downloader {
	return &Downloader{pool: pool, feeReceiver: feeReceiver}
}

// Download returns the verified messages of one chunk of tasks, proven at the height of
// view.Counterparty or, if that is no longer retained, at the latest. It omits a task that this state does not prove.
func (d *Downloader) Download(ctx context.Context, view observer.View, tasks []plan.Task) (Payload, error) {
	return d.FinishDownload(ctx, view, tasks, nil)
}

// FinishDownload is Download, and takes the answer of view.Counterparty's endpoint from prefetch, which may be nil.
func (d *Downloader) FinishDownload(ctx context.Context, view observer.View, tasks []plan.Task, prefetch *Prefetch) (Payload, error) {
	keys := listMessageKeys(tasks)
	payload, _, err := upstream.Call(ctx, d.pool, upstream.Request[Payload]{
		Preferred: view.Counterparty.Endpoint,
		Timing:    endpoints.Timing{Latency: &d.latency, Size: EstimateSize(tasks...)},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (Payload, error) {
			return d.downloadFrom(ctx, endpoint, view, keys, prefetch)
		},
	})
	return payload, err
}

func listMessageKeys(tasks []plan.Task) (keys []protocol.RelayKey) {
	for _, task := range tasks {
		if task.Key.Kind != protocol.RelayHeader {
			keys = append(keys, task.Key)
		}
	}
	return keys
}

// BuildDownloadRequest returns the request for the header of height and the messages of keys.
func BuildDownloadRequest(height uint64, keys []protocol.RelayKey) *proofrelayv1.GetRelayMessagesRequest {
	request := &proofrelayv1.GetRelayMessagesRequest{Height: height}
	for _, key := range keys {
		request.Keys = append(request.Keys, EncodeKey(key))
	}
	return request
}

func (d *Downloader) downloadFrom(ctx context.Context, endpoint *upstream.Endpoint, view observer.View, keys []protocol.RelayKey, prefetch *Prefetch) (payload Payload, err error) {
	height := view.Counterparty.Height
	header := d.latestHeader.Load()
	hasHeader := header != nil && header.Height() == height
	var response *proofrelayv1.GetRelayMessagesResponse
	if prefetch != nil && endpoint == view.Counterparty.Endpoint {
		response = prefetch.waitForResponse(ctx, keys)
	}
	if response == nil {
		request := BuildDownloadRequest(height, keys)
		request.OmitHeader = hasHeader
		downloaded, err := endpoint.Relay.GetRelayMessages(ctx, connect.NewRequest(request))
		if connect.CodeOf(err) == connect.CodeOutOfRange {
			// A slow relayer's next listing would be too old as well.
			if downloaded, err = endpoint.Relay.GetRelayMessages(ctx, connect.NewRequest(BuildDownloadRequest(0, keys))); err == nil {
				height = max(height, downloaded.Msg.GetHeight())
				hasHeader = false
			}
		}
		if err != nil {
			return Payload{}, err
		}
		response = downloaded.Msg
	}
	if !hasHeader {
		header = &verifiedHeader{encoded: response.GetHeader()}
		if header.Header, err = VerifyHeader(ctx, d.pool, endpoint, header.encoded, height); err != nil {
			return Payload{}, err
		}
		d.latestHeader.Store(header)
	}
	if payload.Headers, err = d.downloadSetChanges(ctx, endpoint, view.Host.LightClient, header.Header); err != nil || len(payload.Headers) == apilimits.MaxRelayHeaders {
		// A full page of set changes must be finalized before the proofs' header can follow.
		return payload, err
	}
	payload.Headers = append(payload.Headers, header.encoded)
	payload.Messages, err = VerifyMessages(response.GetMessages(), keys, header.Header, d.pool.Ledger.Route())
	for index := range payload.Messages {
		payload.Messages[index].FeeReceiver = d.feeReceiver
	}
	return payload, err
}

// VerifyMessages checks the messages of a GetRelayMessages response for keys against the verified header, and
// returns those that are not empty. route leads from the header's ledger to the other.
func VerifyMessages(encodedMessages [][]byte, keys []protocol.RelayKey, header *lightclient.Header, route protocol.Route) (messages []Message, err error) {
	if len(encodedMessages) > len(keys) {
		return nil, fmt.Errorf("response has %d messages for %d keys", len(encodedMessages), len(keys))
	}
	for index, encoded := range encodedMessages {
		if len(encoded) == 0 {
			continue
		}
		key := keys[index]
		message, err := verifyMessage(encoded, key, header, route)
		if err != nil {
			return nil, fmt.Errorf("%s %d of stream %d: %w", key.Kind, key.Index, key.StreamID, err)
		}
		messages = append(messages, message)
	}
	return messages, nil
}

// verifyMessage checks that encoded is the message for key, and that the verified header proves it
// and its packets. route leads from the header's ledger to the other.
func verifyMessage(encoded []byte, key protocol.RelayKey, header *lightclient.Header, route protocol.Route) (message Message, err error) {
	item, err := protocol.DecodeBlockItem(encoded)
	if err != nil {
		return message, err
	}
	if message.RelayMessage, err = protocol.DecodeRelayMessage(item.Envelope); err != nil {
		return message, err
	}
	if message.Key() != key || message.Height != header.Height() {
		return message, fmt.Errorf("message has key %+v at height %d, expected %+v at height %d", message.Key(), message.Height, key, header.Height())
	}
	if err := lightclient.VerifyRelayProof(header.Trailer.ProtocolRoot, route, &message.RelayMessage); err != nil || key.Kind != protocol.RelayReceiveBatch {
		return message, err
	}
	message.Body = item.Body
	root, err := message.Batch.ComputePacketsRoot(message.Body)
	if err == nil && root != message.Batch.PacketsRoot {
		err = fmt.Errorf("packets have root %s, expected packets_root %s", root, message.Batch.PacketsRoot)
	}
	return message, err
}
