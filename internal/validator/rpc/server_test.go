package rpc

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const healthCheckProcedure = "/grpc.health.v1.Health/Check"

func startKestrelNode(t testing.TB, configure ...func(*Options)) *testNode {
	return startNode(t, ledgertest.NewPair(t, ledgertest.Options{}).Kestrel, configure...)
}

func listLedgerProcedures() (procedures []string) {
	methods := proofrelayv1.File_proofrelay_v1_ledger_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		procedures = append(procedures, "/"+proofrelayv1connect.LedgerServiceName+"/"+string(methods.Get(index).Name()))
	}
	return procedures
}

func TestOnlyStatusAndHealthAnswerDuringCatchUp(t *testing.T) {
	node := startKestrelNode(t)
	_, body := node.postJSON(healthCheckProcedure, "{}")
	require.Contains(t, body, "STATUS_SERVING")

	node.Tip.SetReady(false)
	_, body = node.postJSON(healthCheckProcedure, "{}")
	require.Contains(t, body, "NOT_SERVING")
	for _, procedure := range append(listLedgerProcedures(), proofrelayv1connect.RelayServiceOfferRelayProcedure, proofrelayv1connect.RelayServiceSubmitRelayProcedure) {
		status, body := node.postJSON(procedure, "{}")
		if procedure == proofrelayv1connect.LedgerServiceGetStatusProcedure {
			require.Contains(t, body, "kestrel")
			require.NotContains(t, body, "validators")
		} else {
			require.Equal(t, http.StatusServiceUnavailable, status, procedure)
		}
	}
}

func TestReflectionDescribesEveryListedService(t *testing.T) {
	node := startKestrelNode(t)
	stream := grpcreflect.NewClient(newCleartextHTTP2Client(t), "http://"+node.address, connect.WithGRPC()).NewStream(t.Context())
	defer stream.Close()
	services, err := stream.ListServices()
	require.NoError(t, err)
	require.Len(t, services, 3)
	for _, service := range services {
		files, err := stream.FileContainingSymbol(service)
		require.NoError(t, err)
		require.NotEmpty(t, files)
	}
}

func TestRequestSizeLimits(t *testing.T) {
	node := startKestrelNode(t)
	jsonService := proofrelayv1connect.NewLedgerServiceClient(newCleartextHTTP2Client(t), "http://"+node.address, connect.WithProtoJSON())
	fullBundle := slices.Repeat([][]byte{make([]byte, protocol.MaxBundleSize/protocol.MaxBundleTransactions)}, protocol.MaxBundleTransactions)
	for _, service := range []proofrelayv1connect.LedgerServiceClient{node.service, jsonService} {
		require.Len(t, callMethod(t, service.SubmitTransactions, &proofrelayv1.SubmitTransactionsRequest{Transactions: fullBundle}).GetResults(), len(fullBundle))
		oversized := &proofrelayv1.SubmitTransactionsRequest{Transactions: [][]byte{make([]byte, apiserver.DefaultClasses.Submit.MaxRequestBytes)}}
		requireFailure(t, service.SubmitTransactions, oversized, connect.CodeResourceExhausted, "exceeds the limit")
		emptyElements := &proofrelayv1.SubmitTransactionsRequest{Transactions: make([][]byte, 100_000)}
		requireFailure(t, service.SubmitTransactions, emptyElements, connect.CodeInvalidArgument, "limited to 4096")
		requireFailure(t, service.GetTransaction, &proofrelayv1.GetTransactionRequest{Id: strings.Repeat("0", 5000)}, connect.CodeResourceExhausted, "4096")
	}
}

func TestTLS(t *testing.T) {
	issuer := httptest.NewUnstartedServer(nil) // Supplies a certificate for 127.0.0.1, and a client that trusts it.
	issuer.EnableHTTP2 = true
	issuer.StartTLS()
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "api.pem")
	_, err = NewServer(Options{TLSCertificateFile: path, TLSKeyFile: path})
	require.ErrorContains(t, err, "tls_certificate_file "+path)

	require.NoError(t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	node := startKestrelNode(t, func(options *Options) {
		options.TLSCertificateFile = path
		options.TLSKeyFile = path
	})
	service := proofrelayv1connect.NewLedgerServiceClient(issuer.Client(), "https://"+node.address, connect.WithGRPC())
	require.True(t, callMethod(t, service.GetStatus, &proofrelayv1.GetStatusRequest{}).GetReady())
}

func TestShutdownEndsLongPollsAsUnavailable(t *testing.T) {
	node := startKestrelNode(t)
	time.AfterFunc(50*time.Millisecond, node.stop)
	requireFailure(t, node.service.WaitForBlock, &proofrelayv1.WaitForBlockRequest{WaitMs: 30_000}, connect.CodeUnavailable, "")
}

func FuzzRequestNeverCausesAnInternalError(f *testing.F) {
	node := startKestrelNode(f)
	procedures := listLedgerProcedures()
	transfer := node.ledger.SignOperation(0, node.ledger.BuildTransfer(1))
	node.ledger.CommitTransactions(transfer)
	node.publishBlocks()
	for index := range procedures {
		f.Add(uint8(index), true, []byte(`{"id":"`+transfer.ID().String()+`","height":1,"firstHeight":1,"kinds":[2],"key":"AQ=="}`))
		f.Add(uint8(index), false, protocol.AppendBytes([]byte{0x0a}, transfer))
		f.Add(uint8(index), false, []byte("\x08\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	}
	f.Fuzz(func(t *testing.T, procedureIndex uint8, isJSON bool, body []byte) {
		// The bound includes the HTTP client, the server and the response.
		const exchangeBytes = 256 << 10
		alloctest.RequireAtMost(t, exchangeBytes+alloctest.DefaultBytesPerInputByte*len(body), func() {
			request, err := http.NewRequest(http.MethodPost, "http://"+node.address+procedures[int(procedureIndex)%len(procedures)], bytes.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Connect-Timeout-Ms", "50")
			request.Header.Set("Content-Type", map[bool]string{true: "application/json", false: "application/proto"}[isJSON])
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			var responseBody bytes.Buffer
			_, _ = responseBody.ReadFrom(response.Body)
			require.NotEqual(t, http.StatusInternalServerError, response.StatusCode, responseBody.String())
		})
	})
}
