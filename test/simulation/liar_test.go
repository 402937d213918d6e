package simulation_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// A seed may have one Byzantine API per ledger, and one Byzantine gateway that has both keys. They stay within the
// assumptions of docs/trust-model.md, and never stop. All their answers to payers can be false, and so can the
// validators' answers about payment IDs to the honest gateways. Their other traffic is honest, so that the wallets'
// targets still apply.

const (
	// falseAnswerPercent of the answers are false.
	falseAnswerPercent = 70
	protobufType       = "application/proto"
)

// liar falsifies the unary calls of one endpoint.
type liar struct {
	cluster *cluster

	mutex sync.Mutex
	// firstAnswers has the first true answer to each request, and to each method.
	firstAnswers map[string][]byte
}

// exchange is one unary call.
type exchange struct {
	*http.Request
	ledgerID string
	body     []byte
	// forward returns the true response.
	forward func(*http.Request) (*http.Response, error)
}

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (f roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func isUnaryCall(request *http.Request) bool {
	return request.Header.Get("Content-Type") == protobufType
}

// wrapPayerTransport falsifies the answers of the Byzantine gateway, which has no hook of its own.
func (c *cluster) wrapPayerTransport(next http.RoundTripper) http.RoundTripper {
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		gateway := c.liars[c.network.GetHostName(request.URL.Host)]
		ledgerID, _, _ := strings.Cut(request.URL.Path[1:], "/")
		if gateway == nil || !isUnaryCall(request) || !slices.Contains(ledgerIDs[:], ledgerID) {
			return next.RoundTrip(request)
		}
		return gateway.answerCall(exchange{Request: request, ledgerID: ledgerID, forward: next.RoundTrip})
	})
}

// wrapValidatorHandler falsifies the answers of validator, if it is Byzantine.
func (c *cluster) wrapValidatorHandler(validator *server, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isTarget := strings.HasPrefix(c.network.GetHostName(request.RemoteAddr), "payer/") || strings.Contains(request.URL.Path, "/GetPayment")
		if c.liars[validator.Name] == nil || !isUnaryCall(request) || !isTarget {
			next.ServeHTTP(writer, request)
			return
		}
		forward := func(request *http.Request) (*http.Response, error) {
			recorded := httptest.NewRecorder()
			next.ServeHTTP(recorded, request)
			return recorded.Result(), nil
		}
		response, err := c.liars[validator.Name].answerCall(exchange{Request: request, ledgerID: validator.LedgerID, forward: forward})
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer response.Body.Close()
		writer.Header().Set("Content-Type", response.Header.Get("Content-Type"))
		writer.WriteHeader(response.StatusCode)
		_, _ = io.Copy(writer, response.Body)
	})
}

func pickElement[T any](elements ...T) T { return elements[rand.N(len(elements))] }

func buildResponse(statusCode int, contentType string, body []byte) *http.Response {
	return &http.Response{StatusCode: statusCode, Header: http.Header{"Content-Type": {contentType}}, Body: io.NopCloser(bytes.NewReader(body))}
}

func (l *liar) answerCall(call exchange) (_ *http.Response, err error) {
	call.body, err = io.ReadAll(call.Body)
	if err != nil {
		return nil, err
	}
	call.Request = call.Clone(call.Context())
	call.Body = io.NopCloser(bytes.NewReader(call.body))
	method := path.Base(call.URL.Path)
	isFalse := rand.N(100) < falseAnswerPercent
	if isFalse && method == "SubmitTransactions" && rand.N(2) == 0 {
		return buildResponse(http.StatusOK, protobufType, forgeSubmitResults(call.body)), nil // It drops the transactions.
	}
	response, err := call.forward(call.Request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	firstAnswer := l.getFirstAnswer(pickElement(call.URL.Path, call.URL.Path+string(call.body)), answer)
	switch choice := rand.N(8); {
	case !isFalse:
	case method == "SubmitTransactions":
		answer = forgeSubmitResults(call.body)
	case method == "GetPayments" && choice < 6:
		answer = l.forgeLookups(call, answer)
	case choice%3 == 0:
		code := pickElement("out_of_range", "not_found") // These mean "pruned" and "not here".
		return buildResponse(http.StatusBadRequest, "application/json", []byte(`{"code":"`+code+`"}`)), nil
	case choice == 1:
		answer = nil
	default:
		answer = firstAnswer
	}
	return buildResponse(http.StatusOK, protobufType, answer), nil
}

func (l *liar) getFirstAnswer(key string, answer []byte) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.firstAnswers[key] == nil {
		l.firstAnswers[key] = answer
	}
	return l.firstAnswers[key]
}

// forgeSubmitResults accepts all transactions, or rejects all with one code.
func forgeSubmitResults(body []byte) []byte {
	var request proofrelayv1.SubmitTransactionsRequest
	panicOnError(proto.Unmarshal(body, &request))
	code := pickElement("", "", protocol.CodePaymentIDUsed, protocol.CodePaymentIDPending, protocol.CodeInsufficientFunds, protocol.CodeExpired, protocol.CodeFeeTooLow)
	var response proofrelayv1.SubmitTransactionsResponse
	for _, transaction := range request.GetTransactions() {
		result := &proofrelayv1.SubmitResult{Id: protocol.SignedTransaction(transaction).ID().String()}
		if code != "" {
			result.Rejection = &proofrelayv1.Rejection{Code: string(code), Field: "payment_id", Reason: "is a false rejection"}
		}
		response.Results = append(response.Results, result)
	}
	return mustSucceed(proto.Marshal(&response))
}

// forgeLookups signs false uses with the Byzantine validator's key. It may add the true lookups, with false heights,
// which no signature covers. It may instead replay what all validators attested at height 1, when every ID was unused.
func (l *liar) forgeLookups(call exchange, answer []byte) []byte {
	var request proofrelayv1.GetPaymentsRequest
	var response proofrelayv1.GetPaymentsResponse
	panicOnError(errors.Join(proto.Unmarshal(call.body, &request), proto.Unmarshal(answer, &response)))
	ledgerIndex := slices.Index(ledgerIDs[:], call.ledgerID)
	tipHeight := l.cluster.recorder.findFirstHeight(call.ledgerID, l.cluster.recorder.getOffset())
	falseHeight := pickElement(0, 1+rand.N(tipHeight), tipHeight-1, tipHeight+1000)
	signLookup := func(validatorName string, height uint64, usedPercent int) *proofrelayv1.PaymentLookup {
		key := l.cluster.plan.deriveKey(validatorName)
		lookup := &proofrelayv1.PaymentLookup{Height: height, PublicKey: key.PublicKey().String()}
		attestation := protocol.PaymentAttestation{
			NetworkID: l.cluster.networkFile.NetworkID, LedgerID: call.ledgerID, Sender: protocol.Address(request.GetSender()), Height: height,
		}
		for _, id := range request.GetPaymentIds() {
			isUsed := rand.N(100) < usedPercent
			lookup.Uses = append(lookup.Uses, &proofrelayv1.PaymentUse{Used: isUsed, Height: falseHeight})
			attestation.PaymentIDs = append(attestation.PaymentIDs, protocol.PaymentID(id))
			attestation.IsUsed = append(attestation.IsUsed, isUsed)
		}
		lookup.Signature = new(key.Sign(attestation.GetSignedBytes()))[:]
		return lookup
	}
	switch rand.N(4) {
	case 0:
		response.Lookups = nil
	case 1:
		response.Lookups = nil
		for index := range l.cluster.plan.validatorCounts[ledgerIndex] {
			response.Lookups = append(response.Lookups, signLookup(getValidatorName(ledgerIndex, index), 1, 0))
		}
	case 2:
		for _, lookup := range response.GetLookups() {
			for _, use := range lookup.GetUses() {
				use.Height = falseHeight
			}
		}
	}
	forged := signLookup(l.cluster.plan.liarNames[ledgerIndex], pickElement(tipHeight, tipHeight+1000), pickElement(0, 50, 100))
	response.Lookups = append(slices.Repeat([]*proofrelayv1.PaymentLookup{forged}, pickElement(1, 1, 4)), response.GetLookups()...)
	return mustSucceed(proto.Marshal(&response))
}
