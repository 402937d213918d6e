package remote

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
)

// These bound what a lying endpoint can make the client buffer for one request.
const (
	maxProofResponseSize = transport.MaxProofResponseSize
	maxResponseSize      = 16 << 20
	// maxBlockResponseSize is for pages of whole blocks.
	maxBlockResponseSize = apilimits.MaxResponseBytes
)

// Endpoint is one ledger's API at a validator or a gateway. Its answers are not verified.
type Endpoint struct {
	// URL has no credentials. HTTPClient adds those of the network file to each request.
	URL        string
	HTTPClient *http.Client
	Service    proofrelayv1connect.LedgerServiceClient
	// BlockService differs from Service only in its response size limit, which fits any block.
	BlockService proofrelayv1connect.LedgerServiceClient

	// Party is what the endpoint's answers count as in a quorum. The processes of one gateway operator share it.
	Party trust.Party
	// gatewayURL is the base URL of a gateway, and sibling is its endpoint for the other ledger. They and socket are
	// zero for a validator.
	gatewayURL string
	Sibling    *Endpoint
	Socket     *transport.Socket
	// PrefetchedTip is what the sibling's latest GetTips request returned about this ledger.
	PrefetchedTip atomic.Pointer[TipAnswer]
	// Challenges runs one bare challenge at a time, and so guards NextChallengeTime. That keeps a gateway that has left
	// one unanswered from delaying each result.
	Challenges        singleflight.Group
	NextChallengeTime bootclock.Time
	// lastDownloadTime is when bytes of a response with isDownload last arrived, or nil.
	lastDownloadTime atomic.Pointer[time.Time]
	// requestSizeLimit is 0 until a proxy has refused a request as too large. See SendInParts.
	requestSizeLimit atomic.Int64
	// onRequest may be nil.
	onRequest func(method string)
}

func (e *Endpoint) String() string { return e.URL }

// IsGateway reports whether a gateway serves e.
func (e *Endpoint) IsGateway() bool { return e.gatewayURL != "" }

func (e *Endpoint) reportRequest(methodName string) {
	if e.onRequest != nil {
		e.onRequest(methodName)
	}
}

// createServices sets the generated clients. They prepare every method, which would be most of the CPU time
// of a short-lived Client, so the SDK itself uses method values.
func (e *Endpoint) createServices() {
	newService := func(maxSize int) proofrelayv1connect.LedgerServiceClient {
		return proofrelayv1connect.NewLedgerServiceClient(apicodec.LimitErrors(e.HTTPClient), e.URL, apicodec.WithClientCodec(maxSize))
	}
	e.Service = newService(maxResponseSize)
	e.BlockService = newService(maxBlockResponseSize)
}

// Method is one procedure of the API, with the size limit of its response.
type Method[Request, Response any] struct {
	name            string
	isGatewayMethod bool
	maxSize         int
	// isDownload marks the methods of DownloadInTurn.
	isDownload bool
}

// The methods of the API that the SDK calls.
var (
	getBalancesMethod = Method[proofrelayv1.GetBalancesRequest, proofrelayv1.GetBalancesResponse]{
		name: "GetBalances", maxSize: maxProofResponseSize}
	GetBalanceProofsMethod = Method[proofrelayv1.GetBalanceProofsRequest, proofrelayv1.GetBalanceProofsResponse]{
		name: "GetBalanceProofs", maxSize: maxResponseSize}
	GetBatchEventsMethod = Method[proofrelayv1.GetBatchEventsRequest, proofrelayv1.GetBatchEventsResponse]{
		name: "GetBatchEvents", maxSize: maxResponseSize}
	GetBlockEventsMethod = Method[proofrelayv1.GetBlockEventsRequest, proofrelayv1.GetBlockEventsResponse]{
		name: "GetBlockEvents", maxSize: maxBlockResponseSize, isDownload: true}
	GetEventBodiesMethod = Method[proofrelayv1.GetEventBodiesRequest, proofrelayv1.GetEventBodiesResponse]{
		name: "GetEventBodies", maxSize: maxResponseSize, isDownload: true}
	GetHeaderMethod = Method[proofrelayv1.GetHeaderRequest, proofrelayv1.GetHeaderResponse]{
		name: "GetHeader", maxSize: maxProofResponseSize}
	GetPaymentEventsMethod = Method[proofrelayv1.GetPaymentEventsRequest, proofrelayv1.GetPaymentEventsResponse]{
		name: "GetPaymentEvents", maxSize: maxBlockResponseSize, isDownload: true}
	GetPaymentsMethod = Method[proofrelayv1.GetPaymentsRequest, proofrelayv1.GetPaymentsResponse]{
		name: "GetPayments", maxSize: maxResponseSize}
	GetSentBatchMethod = Method[proofrelayv1.GetSentBatchRequest, proofrelayv1.GetSentBatchResponse]{
		name: "GetSentBatch", maxSize: maxResponseSize}
	GetStateProofMethod = Method[proofrelayv1.GetStateProofRequest, proofrelayv1.GetStateProofResponse]{
		name: "GetStateProof", maxSize: maxProofResponseSize}
	GetStatusMethod = Method[proofrelayv1.GetStatusRequest, proofrelayv1.GetStatusResponse]{
		name: "GetStatus", maxSize: maxProofResponseSize}
	GetTransactionMethod = Method[proofrelayv1.GetTransactionRequest, proofrelayv1.GetTransactionResponse]{
		name: "GetTransaction", maxSize: maxResponseSize}
	ListSetChangesMethod = Method[proofrelayv1.ListValidatorSetChangesRequest, proofrelayv1.ListValidatorSetChangesResponse]{
		name: "ListValidatorSetChanges", maxSize: maxResponseSize}
	submitMethod = Method[proofrelayv1.SubmitTransactionsRequest, proofrelayv1.SubmitTransactionsResponse]{
		name: "SubmitTransactions", maxSize: maxResponseSize}
	WaitForBlockMethod = Method[proofrelayv1.WaitForBlockRequest, proofrelayv1.WaitForBlockResponse]{
		name: "WaitForBlock", maxSize: maxProofResponseSize}

	GetCoverageMethod = Method[proofrelayv1.GetCoverageRequest, proofrelayv1.GetCoverageResponse]{
		name: "GetCoverage", isGatewayMethod: true, maxSize: maxProofResponseSize}
	GetStatementMethod = Method[proofrelayv1.GetStatementRequest, proofrelayv1.GetStatementResponse]{
		name: "GetStatement", isGatewayMethod: true, maxSize: maxResponseSize}
	getTipsMethod = Method[proofrelayv1.GetTipsRequest, proofrelayv1.GetTipsResponse]{
		name: "GetTips", isGatewayMethod: true, maxSize: maxProofResponseSize}
	GetTransferProofMethod = Method[proofrelayv1.GetTransferProofRequest, proofrelayv1.GetTransferProofResponse]{
		name: "GetTransferProof", isGatewayMethod: true, maxSize: maxProofResponseSize}
	watchMethod = Method[proofrelayv1.WatchTransactionRequest, proofrelayv1.WatchTransactionResponse]{
		name: "WatchTransaction", isGatewayMethod: true, maxSize: maxProofResponseSize}
)

// newClient returns the client for one request.
func (m Method[Request, Response]) newClient(endpoint *Endpoint) *connect.Client[Request, Response] {
	url := endpoint.URL + "/" + proofrelayv1connect.LedgerServiceName + "/" + m.name
	if m.isGatewayMethod {
		url = endpoint.gatewayURL + "/" + proofrelayv1connect.GatewayServiceName + "/" + m.name
	}
	endpoint.reportRequest(m.name)
	httpClient := apicodec.LimitErrors(sizeRefusalClient{endpoint.HTTPClient})
	if m.isDownload {
		httpClient = downloadClient{HTTPClient: httpClient, endpoint: endpoint}
	}
	return connect.NewClient[Request, Response](httpClient, url, apicodec.WithClientCodec(m.maxSize))
}

// CallAt sends request to endpoint alone, and returns its unverified response.
func (m Method[Request, Response]) CallAt(
	ctx context.Context, endpoint *Endpoint, request *Request,
) (*Response, error) {
	response, err := m.newClient(endpoint).CallUnary(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// GetRetryDelay returns the delay that an overloaded endpoint asked for. ok is false if err is
// not a `resource_exhausted` error with such a delay.
func GetRetryDelay(err error) (delay time.Duration, ok bool) {
	connectErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return 0, false
	}
	for _, detail := range connectErr.Details() {
		// Decoding a detail of any other type would bypass the memory bounds of apicodec.
		if detail.Type() != string(proto.MessageName(new(proofrelayv1.RetryDelay))) {
			continue
		}
		value, _ := detail.Value()
		if retryDelay, ok := value.(*proofrelayv1.RetryDelay); ok {
			return time.Duration(retryDelay.GetDelayMs()) * time.Millisecond, true
		}
	}
	return 0, false
}

// OperatorConfirmations holds verified confirmations by their signers.
type OperatorConfirmations map[trust.Party]*trust.Confirmation

// TipAnswer is an endpoint's unverified tip.
type TipAnswer struct {
	*proofrelayv1.LedgerTip
	RequestTime bootclock.Time
	// Confirmations have valid signatures, and any age.
	Confirmations OperatorConfirmations
}

// DownloadHeader returns an unverified header. Height 0 selects the latest.
func DownloadHeader(ctx context.Context, endpoint *Endpoint, height uint64) (*lightclient.Header, error) {
	answer, err := GetHeaderMethod.CallAt(ctx, endpoint, &proofrelayv1.GetHeaderRequest{Height: height})
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(answer.GetHeader())
}
