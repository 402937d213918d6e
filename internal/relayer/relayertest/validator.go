package relayertest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/internal/validator/relayrpc"
	"github.com/proofrelay/proofrelay/protocol"
)

// Interceptor may inspect, modify or delay a successful response, and then each part of a
// WaitForListingsResponse. Calls may overlap.
type Interceptor func(ctx context.Context, response proto.Message)

// Validator is one simulated validator's API.
type Validator struct {
	// IsPartitioned cuts the validator off from its peers, but not from relayers: it learns of no
	// block, and no proposer sees its pool.
	IsPartitioned bool

	url         string
	tip         *chain.Tip
	pool        *relaypool.Pool
	handler     http.Handler
	interceptor atomic.Pointer[Interceptor]
}

type discardedBodies struct{}

func (discardedBodies) AddBatchBody(*ledger.BatchBody) {}

func (l *Ledger) addValidator() *Validator {
	validator := &Validator{url: fmt.Sprintf("http://%s-%d.invalid", l.ID, len(l.Validators)), tip: chain.NewTip()}
	validator.tip.Publish(&chain.PublishedBlock{State: l.State()})
	validator.tip.SetReady(true)
	validator.pool = relaypool.New(relaypool.Options{Tip: validator.tip, Bodies: discardedBodies{}})
	service := &ledgerService{ledger: l, tip: validator.tip}
	mux := http.NewServeMux()
	mux.Handle(relayrpc.NewHandler(relayrpc.Options{Tip: validator.tip, Pool: validator.pool, LedgerService: service}))
	mux.Handle(proofrelayv1connect.NewLedgerServiceHandler(service))
	validator.handler = validator.interceptResponses(mux)
	l.Validators = append(l.Validators, validator)
	return validator
}

func (v *Validator) publishBlock(block *ledgertest.FinalizedBlock) {
	if !v.IsPartitioned {
		v.tip.Publish(&chain.PublishedBlock{Height: block.Header.Height(), Time: time.Now(), SignedHeader: block.Header.Encode(), State: block.State})
	}
}

// SetInterceptor applies intercept to all later responses.
func (v *Validator) SetInterceptor(intercept Interceptor) { v.interceptor.Store(&intercept) }

func (v *Validator) interceptResponses(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request)
		recorder := writer.(*httptest.ResponseRecorder)
		intercept := v.interceptor.Load()
		if intercept == nil || recorder.Code != http.StatusOK {
			return
		}
		// The errors are impossible for a response that the service has just encoded.
		responseType, _ := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("proofrelay.v1." + path.Base(request.URL.Path) + "Response"))
		response := responseType.New().Interface()
		_ = proto.Unmarshal(recorder.Body.Bytes(), response)
		(*intercept)(request.Context(), response)
		if _, isComposite := response.(*proofrelayv1.WaitForListingsResponse); isComposite {
			for _, part := range response.ProtoReflect().Range {
				(*intercept)(request.Context(), part.Message().Interface())
			}
		}
		encoded, _ := proto.Marshal(response)
		recorder.Body.Reset()
		recorder.Body.Write(encoded)
	}
}

// ledgerService implements the part of LedgerService that relayers use.
type ledgerService struct {
	proofrelayv1connect.UnimplementedLedgerServiceHandler
	ledger *Ledger
	tip    *chain.Tip
}

func (s *ledgerService) listBlocks() []*ledgertest.FinalizedBlock {
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	return s.ledger.published[1 : s.tip.Latest().Height+1]
}

func (s *ledgerService) findBlock(height uint64) (*ledgertest.FinalizedBlock, error) {
	blocks := s.listBlocks()
	if height == 0 {
		height = uint64(len(blocks))
	}
	if height == 0 || height > uint64(len(blocks)) {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("height %d is not finalized", height))
	}
	return blocks[height-1], nil
}

func (s *ledgerService) WaitForBlock(ctx context.Context, request *connect.Request[proofrelayv1.WaitForBlockRequest]) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.Msg.GetWaitMs())*time.Millisecond)
	defer cancel()
	_, _ = s.tip.WaitForHeight(ctx, request.Msg.GetAfterHeight()+1) // A timeout is a normal answer.
	latest := s.tip.Latest()
	lightClient := latest.State.Client()
	return connect.NewResponse(&proofrelayv1.WaitForBlockResponse{Height: latest.Height, LightClient: &proofrelayv1.LightClientState{
		LatestHeight: lightClient.LatestHeight(), Frozen: lightClient.IsFrozen(), ValidatorsHash: lightClient.ValidatorsHash().String(),
		RecoveryHeight: lightClient.RecoveryHeight(),
	}}), nil
}

func (s *ledgerService) GetHeader(_ context.Context, request *connect.Request[proofrelayv1.GetHeaderRequest]) (*connect.Response[proofrelayv1.GetHeaderResponse], error) {
	block, err := s.findBlock(request.Msg.GetHeight())
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetHeaderResponse{Header: block.Header.Encode()}), nil
}

func (s *ledgerService) GetBlock(_ context.Context, request *connect.Request[proofrelayv1.GetBlockRequest]) (*connect.Response[proofrelayv1.GetBlockResponse], error) {
	block, err := s.findBlock(request.Msg.GetHeight())
	if err != nil {
		return nil, err
	}
	items := block.Items
	if request.Msg.GetHeadersOnly() {
		items = protocol.FilterHeaderItems(items)
	}
	return connect.NewResponse(&proofrelayv1.GetBlockResponse{Items: items}), nil
}

func (s *ledgerService) ListValidatorSetChanges(_ context.Context, request *connect.Request[proofrelayv1.ListValidatorSetChangesRequest]) (*connect.Response[proofrelayv1.ListValidatorSetChangesResponse], error) {
	const pageSize = 64
	response := new(proofrelayv1.ListValidatorSetChangesResponse)
	for _, block := range s.listBlocks() {
		if block.Header.Height() > request.Msg.GetAfterHeight() && block.Header.ChangesValidators() && len(response.Headers) < pageSize {
			response.Headers = append(response.Headers, block.Header.Encode())
		}
	}
	if len(response.Headers) > 0 && request.Msg.GetAfterHeight() == 0 {
		response.GenesisValidators = protocol.AppendValidatorSet(nil, s.ledger.genesisValidators)
	}
	return connect.NewResponse(response), nil
}

func (s *ledgerService) GetStatus(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
	networkID := s.ledger.Parameters.Outbound().NetworkID
	return connect.NewResponse(&proofrelayv1.GetStatusResponse{LedgerId: s.ledger.ID, NetworkId: networkID.String()}), nil
}

func (s *ledgerService) GetBalances(_ context.Context, request *connect.Request[proofrelayv1.GetBalancesRequest]) (*connect.Response[proofrelayv1.GetBalancesResponse], error) {
	address, err := protocol.ParseAddress("address", s.ledger.ID, request.Msg.GetAddress())
	latest := s.tip.Latest()
	return connect.NewResponse(&proofrelayv1.GetBalancesResponse{Header: latest.SignedHeader, Proof: latest.State.ProveBalances(address)}), err
}

func (s *ledgerService) GetStateProof(_ context.Context, request *connect.Request[proofrelayv1.GetStateProofRequest]) (*connect.Response[proofrelayv1.GetStateProofResponse], error) {
	latest := s.tip.Latest()
	value, proof, err := latest.State.Channels().ProveKey(request.Msg.GetKey())
	return connect.NewResponse(&proofrelayv1.GetStateProofResponse{Header: latest.SignedHeader, Value: value, Proof: proof}), err
}

func (s *ledgerService) GetSentBatch(_ context.Context, request *connect.Request[proofrelayv1.GetSentBatchRequest]) (*connect.Response[proofrelayv1.GetSentBatchResponse], error) {
	id := protocol.BatchID{StreamID: request.Msg.GetStreamId(), BatchIndex: request.Msg.GetBatchIndex()}
	batch, isFound := s.tip.Latest().State.Channels().GetStoredBatch(id)
	if !isFound || batch.SourceHeight != request.Msg.GetSourceHeight() {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("batch %v is not in flight", id))
	}
	return connect.NewResponse(&proofrelayv1.GetSentBatchResponse{EventBody: protocol.EncodeEvent(batch.BuildSentEvent()).Body}), nil
}
