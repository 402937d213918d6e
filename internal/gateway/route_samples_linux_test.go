package gateway

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/gateway/walletsocket"
	"github.com/proofrelay/proofrelay/protocol"
)

// procedureSamples has a valid request for each procedure, and socketSamples one for each message of the wallet socket.
// Each should read as much stored data, and have as large a response, as its route can. See buildReplacer for the variables.
var procedureSamples = map[string]string{
	"GatewayService/GetTips":                `{"upgradeLedgerId": "kestrel"}`,
	"GatewayService/WatchTransaction":       `{"ledgerId": "kestrel", "id": "$ID"}`,
	"GatewayService/GetTransferProof":       `{"id": "$ID"}`,
	"GatewayService/GetStatement":           `{"address": "$ADDRESS", "includeProofs": true}`,
	"GatewayService/GetCoverage":            `{}`,
	"GatewayService/ConfirmSubmissions":     `{}`,
	"LedgerService/GetStatus":               `{}`,
	"LedgerService/WaitForBlock":            `{}`,
	"LedgerService/SubmitTransactions":      `{"transactions": ["$SIGNED"]}`,
	"LedgerService/GetTransaction":          `{"id": "$ID"}`,
	"LedgerService/GetBatchEvents":          `{"streamId": $STREAM, "batchIndex": $BATCH}`,
	"LedgerService/GetBlockEvents":          `{"firstHeight": 1, "maxBlocks": 16, "kinds": [1, 2, 3, 4, 5]}`,
	"LedgerService/GetEventBodies":          `{"height": $HEIGHT, "eventIndexes": [0]}`,
	"LedgerService/GetBlock":                `{"height": $HEIGHT}`,
	"LedgerService/GetHeader":               `{"height": 2}`,
	"LedgerService/ListValidatorSetChanges": `{}`,
	"LedgerService/GetBalances":             `{"address": "$ADDRESS"}`,
	"LedgerService/GetBalanceProofs":        `{"addresses": ["$SENDER"], "singlePage": true}`,
	"LedgerService/GetStateProof":           `{"key": "AA=="}`,
	"LedgerService/ListChannels":            `{}`,
	"LedgerService/GetSentBatch":            `{"sourceHeight": $HEIGHT, "streamId": $STREAM, "batchIndex": $BATCH}`,
	"LedgerService/GetPayments":             `{"sender": "$SENDER", "paymentIds": ["$PAYMENT"]}`,
	"LedgerService/GetPaymentEvents":        `{"sender": "$SENDER", "paymentIds": ["$PAYMENT"], "heights": [$HEIGHT]}`,
	"RelayService/WaitForListings":          `{}`,
	"RelayService/ListOutgoingBatches":      `{}`,
	"RelayService/ListReceipts":             `{}`,
	"RelayService/GetWatermarks":            `{"sendStreamIds": [$STREAM]}`,
	"RelayService/ListVerifiedRoots":        `{}`,
	"RelayService/GetRelayMessages":         `{}`,
	"RelayService/OfferRelay":               `{}`,
	"RelayService/SubmitRelay":              `{}`,
}

var socketSamples = map[string]string{
	"get_tips":         `{"upgradeLedgerId": "kestrel"}`,
	"watch":            `{"ledgerId": "kestrel", "id": "$ID"}`,
	"cancel":           `{}`,
	"submit":           `{"ledgerId": "kestrel", "transaction": "$SIGNED"}`,
	"get_balances":     `{"address": "$ADDRESS"}`,
	"list_set_changes": `{"ledgerId": "kestrel"}`,
}

// patternSamples has the method, path and body of a request for each other pattern of a router.
var patternSamples = map[string]string{
	"/":               "GET /",
	"GET /":           "GET /",
	"/readyz":         "GET /readyz",
	"GET /readyz":     "GET /readyz",
	"GET /healthz":    "GET /healthz",
	"/kestrel/":       "POST /kestrel/grpc.health.v1.Health/Check {}",
	"/osprey/":        "POST /osprey/grpc.health.v1.Health/Check {}",
	"/archive/":       "GET /kestrel/archive/$SEGMENT",
	"GET /v1/ledgers": "GET /v1/ledgers",
	"GET /v1/ledgers/{ledger}/blocks/{height}": "GET /v1/ledgers/kestrel/blocks/3",
	"GET /v1/accounts/{address}/balances":      "GET /v1/accounts/$ADDRESS/balances",
	"GET /v1/accounts/{address}/statement":     "GET /v1/accounts/$ADDRESS/statement?include_proofs=true&include_balances=true",
	"GET /v1/accounts/{address}/payment":       "GET /v1/accounts/$ADDRESS/payment?id=sample",
	"POST /v1/transactions":                    `POST /v1/transactions {"transaction":"$SIGNED"}`,
	"GET /v1/transactions/{id}":                "GET /v1/transactions/$ID",
	"GET /v1/transactions/{id}/events":         "GET /v1/transactions/$ID/events?ledger_id=kestrel",
	"GET /v1/openapi.yaml":                     "GET /v1/openapi.yaml",
	"GET /api/overview":                        "GET /api/overview",
	"GET /api/denoms":                          "GET /api/denoms",
	"GET /api/transactions/{id}":               "GET /api/transactions/$ID",
	"GET /api/addresses/{address}":             "GET /api/addresses/$ADDRESS",
	"GET /api/addresses/{address}/payment":     "GET /api/addresses/$ADDRESS/payment?id=sample",
}

// sampleSegmentName is of heights that no test reaches. A real segment is small at first, and is renamed when it is sealed.
var sampleSegmentName = layout.Blocks.FormatSegmentName(1+200*layout.SegmentBlocks, layout.SealedSuffix)

// writeSampleSegment adds a file to the archive of a running node until the test ends.
func writeSampleSegment(t *testing.T, ledgerDirectory string) {
	path := filepath.Join(ledgerDirectory, "archive", sampleSegmentName)
	require.NoError(t, os.WriteFile(path, make([]byte, 256<<10), 0o600))
	t.Cleanup(func() { _ = os.Remove(path) })
}

// routeSample is a request of one route, or else a message of the wallet socket.
type routeSample struct {
	name                      string
	method, path, contentType string
	body                      []byte
	isSocketMessage           bool
}

func (s routeSample) buildRequest(ctx context.Context, baseURL string) *http.Request {
	request, _ := http.NewRequestWithContext(ctx, s.method, baseURL+s.path, bytes.NewReader(s.body)) // The samples are valid.
	request.Header.Set("Content-Type", s.contentType)
	return request
}

// buildReplacer executes a transfer with a payment ID, and returns the values of the samples' variables.
func (d *gatewayDevnet) buildReplacer(t *testing.T) *strings.Replacer {
	ctx := newTestContext(t)
	_, err := d.wallet.WaitForBlock(ctx, 5)
	require.NoError(t, err)
	paymentID, err := client.DerivePaymentID("sample")
	require.NoError(t, err)
	signed, _ := d.signTransfer(t, client.TransferRequest{PaymentRequest: client.PaymentRequest{ID: "sample", Validity: time.Minute}})
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	sender, encode := d.alice.PublicKey().Address(), base64.StdEncoding.EncodeToString
	return strings.NewReplacer(
		"$ID", signed.ID().String(), "$SIGNED", encode(signed), "$PAYMENT", encode(paymentID[:]), "$HEIGHT", fmt.Sprint(status.Included.Height),
		"$ADDRESS", protocol.FormatAddress("kestrel", sender), "$SENDER", encode(sender[:]),
		"$STREAM", fmt.Sprint(status.StreamID), "$BATCH", fmt.Sprint(status.BatchIndex),
		"$SEGMENT", sampleSegmentName,
	)
}

// listPatterns returns the patterns in value, which is a part of an http.ServeMux. That type does not export them.
func listPatterns(value reflect.Value) (patterns []string) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		return listPatterns(value.Elem())
	case value.Kind() == reflect.Struct && value.Type().Name() == "pattern":
		return []string{value.FieldByName("str").String()}
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			patterns = append(patterns, listPatterns(value.Field(index))...)
		}
	case value.Kind() == reflect.Slice || value.Kind() == reflect.Map:
		for _, element := range value.Seq2() {
			patterns = append(patterns, listPatterns(element)...)
		}
	}
	return patterns
}

// listRouterPatterns returns the patterns of routers, of a ledger's router, and of the explorer.
func listRouterPatterns(t *testing.T, routers []*http.ServeMux) (patterns []string) {
	server, err := apiserver.NewServer(apiserver.Options{})
	require.NoError(t, err)
	ledgerRouter := server.NewLedgerRouter(apiserver.LedgerRoutes{
		Ledger: proofrelayv1connect.UnimplementedLedgerServiceHandler{}, Relay: http.NotFoundHandler(), Archive: http.NotFoundHandler(),
	})
	for _, router := range append(routers, ledgerRouter.(*http.ServeMux)) {
		patterns = append(patterns, listPatterns(reflect.ValueOf(router))...)
	}
	// The explorer's router is inside a closure.
	source, err := os.ReadFile("../explorer/explorer.go")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`\.Handle(?:Func)?\("?([^",]+)`).FindAllSubmatch(source, -1) {
		patterns = append(patterns, string(match[1]))
	}
	isProcedureOrSocket := func(pattern string) bool {
		return strings.HasPrefix(pattern, "/proofrelay.v1.") || pattern == walletsocket.Pattern
	}
	slices.Sort(patterns)
	return slices.DeleteFunc(slices.Compact(patterns), isProcedureOrSocket)
}

// listSamples fails unless the samples are exactly those of the protobuf descriptors and of the patterns of routers.
func listSamples(t *testing.T, replacer *strings.Replacer, routers []*http.ServeMux) (samples []routeSample) {
	encodeSample := func(descriptor protoreflect.MessageDescriptor, text string) []byte {
		message := dynamicpb.NewMessage(descriptor)
		require.NoError(t, protojson.Unmarshal([]byte(replacer.Replace(text)), message))
		encoded, err := proto.Marshal(message)
		require.NoError(t, err)
		return encoded
	}
	walletRequest := new(proofrelayv1.WalletRequest).ProtoReflect().Descriptor()
	protoregistry.GlobalFiles.RangeFilesByPackage(walletRequest.ParentFile().Package(), func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				method := service.Methods().Get(methodIndex)
				name := fmt.Sprintf("%s/%s", service.Name(), method.Name())
				require.Contains(t, procedureSamples, name, "a new procedure needs a sample")
				sample := routeSample{name: name, method: http.MethodPost, path: "/proofrelay.v1." + name, contentType: "application/proto"}
				if sample.body = encodeSample(method.Input(), procedureSamples[name]); method.IsStreamingServer() {
					sample.contentType = "application/connect+proto"
					sample.body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(sample.body))), sample.body...)
				}
				if service.FullName() != proofrelayv1connect.GatewayServiceName {
					sample.path = "/kestrel" + sample.path
				}
				samples = append(samples, sample)
			}
		}
		return true
	})
	messages := walletRequest.Oneofs().ByName("request").Fields()
	for index := range messages.Len() {
		name := string(messages.Get(index).Name())
		require.Contains(t, socketSamples, name, "a new message of the wallet socket needs a sample")
		body := encodeSample(walletRequest, fmt.Sprintf(`{"%s": %s}`, name, socketSamples[name]))
		samples = append(samples, routeSample{name: name, body: body, isSocketMessage: true})
	}
	require.Len(t, samples, len(procedureSamples)+len(socketSamples))
	require.ElementsMatch(t, listRouterPatterns(t, routers), slices.Collect(maps.Keys(patternSamples)), "a new pattern needs a sample")
	for _, text := range slices.Compact(slices.Sorted(maps.Values(patternSamples))) {
		fields := append(strings.Fields(replacer.Replace(text)), "")
		samples = append(samples, routeSample{name: text, method: fields[0], path: fields[1], contentType: "application/json", body: []byte(fields[2])})
	}
	return samples
}
