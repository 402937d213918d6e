package gateway

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

type jsonObject = map[string]any

// restClient checks every exchange against the description that the gateway serves.
type restClient struct {
	t           *testing.T
	url         string
	description *openapi3.T
	router      routers.Router
	calledPaths map[string]bool
}

func newRESTClient(t *testing.T, gatewayURL string) *restClient {
	location, err := url.Parse(gatewayURL + "/v1/openapi.yaml")
	require.NoError(t, err)
	c := &restClient{t: t, url: gatewayURL, calledPaths: map[string]bool{}}
	c.description, err = openapi3.NewLoader().LoadFromURI(location)
	require.NoError(t, err)
	c.router, err = legacy.NewRouter(c.description)
	require.NoError(t, err)
	for _, schema := range c.description.Components.Schemas {
		forbidUndescribedFields(schema)
	}
	return c
}

func forbidUndescribedFields(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	forbidUndescribedFields(schema.Value.Items)
	for _, property := range schema.Value.Properties {
		schema.Value.WithoutAdditionalProperties()
		forbidUndescribedFields(property)
	}
}

// sendRequest returns the body of the response and its schema.
func (c *restClient) sendRequest(
	ctx context.Context,
	expectedStatus int,
	method, path, body string,
) (io.Reader, *openapi3.Schema) {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, strings.NewReader(body))
	require.NoError(c.t, err)
	route, _, err := c.router.FindRoute(request)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(c.t, expectedStatus, response.StatusCode, path)
	described := route.Operation.Responses.Default()
	if expectedStatus < http.StatusBadRequest {
		c.calledPaths[route.Path] = true
		described = route.Operation.Responses.Status(expectedStatus)
		for name := range request.URL.Query() {
			require.NotNil(c.t, route.Operation.Parameters.GetByInAndName("query", name), name)
		}
	}
	return response.Body, described.Value.Content.Get(response.Header.Get("Content-Type")).Schema.Value
}

func (c *restClient) decodeObject(reader io.Reader, schema *openapi3.Schema) (decoded jsonObject) {
	require.NoError(c.t, json.NewDecoder(reader).Decode(&decoded))
	require.NoError(c.t, schema.VisitJSON(decoded))
	return decoded
}

func (c *restClient) getObject(expectedStatus int, format string, arguments ...any) jsonObject {
	return c.decodeObject(c.sendRequest(c.t.Context(), expectedStatus, http.MethodGet, fmt.Sprintf(format, arguments...), ""))
}

func (c *restClient) submitTransaction(expectedStatus int, signed []byte) jsonObject {
	body := fmt.Sprintf(`{"transaction": %q}`, base64.StdEncoding.EncodeToString(signed))
	return c.decodeObject(c.sendRequest(c.t.Context(), expectedStatus, http.MethodPost, "/v1/transactions", body))
}

// openEvents returns a function that reads the next `state` event, or nil at the end of the stream.
func (c *restClient) openEvents(ctx context.Context, reference any) (readState func() jsonObject) {
	body, _ := c.sendRequest(
		ctx,
		http.StatusOK,
		http.MethodGet,
		fmt.Sprintf("/v1/transactions/%s/events?ledger_id=kestrel", reference),
		"",
	)
	lines := bufio.NewScanner(body)
	return func() jsonObject {
		for lines.Scan() {
			if lines.Text() == "event: state" && lines.Scan() {
				data := strings.NewReader(strings.TrimPrefix(lines.Text(), "data: "))
				return c.decodeObject(data, c.description.Components.Schemas["Transaction"].Value)
			}
		}
		require.NoError(c.t, lines.Err())
		return nil
	}
}

func readFinalState(readState func() jsonObject) (final jsonObject) {
	for state := readState(); state != nil; state = readState() {
		final = state
	}
	return final
}

func (d *gatewayDevnet) testREST(t *testing.T) {
	const memo = "two\n\nevent: state <b>"
	rest := newRESTClient(t, d.gateway.url)
	verifyProofField := func(object jsonObject) lightclient.Outcome {
		encoded, err := base64.StdEncoding.DecodeString(object["proof"].(string))
		require.NoError(t, err)
		proven := verifyTransferProof(t, d.file, encoded)
		require.Equal(t, memo, proven.Packet.Memo)
		return proven.Outcome
	}
	signed, receiver := d.signTransfer(
		t,
		client.TransferRequest{PaymentRequest: client.PaymentRequest{Memo: memo, Fee: protocol.NewAmount(1001)}},
	)
	id := signed.ID().String()
	require.Equal(t, id, rest.submitTransaction(http.StatusAccepted, signed)["id"])
	require.Equal(
		t,
		lightclient.OutcomeAcknowledged,
		verifyProofField(readFinalState(rest.openEvents(newTestContext(t), signed.ID()))),
	)

	require.Equal(t, "acknowledged", rest.submitTransaction(http.StatusAccepted, signed)["state"])
	transaction := rest.getObject(http.StatusOK, "/v1/transactions/%s", strings.ToUpper(id))
	require.Subset(t, transaction["payment"], jsonObject{"receiver": receiver, "amount": "1000", "fee": "1001", "memo": memo})
	credit := transaction["credited"].(jsonObject)
	require.Equal(
		t,
		credit["height"],
		rest.getObject(http.StatusOK, "/v1/ledgers/osprey/blocks/%v", credit["height"])["height"],
	)
	balances := rest.getObject(http.StatusOK, "/v1/accounts/%s/balances?min_height=%v", receiver, credit["height"])
	require.Equal(t, []any{jsonObject{"denom": "kestrel/uusd", "amount": "1000"}}, balances["balances"])

	deposit := rest.getObject(http.StatusOK, "/v1/accounts/%s/statement?include_proofs=true", receiver)["rows"].([]any)[0].(jsonObject)
	require.Subset(t, deposit, jsonObject{"kind": "deposit", "change": "1000", "transaction_id": id, "time": credit["time"]})
	require.Equal(t, lightclient.OutcomeCredited, verifyProofField(deposit))
	require.Regexp(t, `^osprey:[0-9a-f]{40}:\d+$`, deposit["deposit_id"])
	const balancesPath = "/v1/accounts/%s/statement?include_balances=true&first_height=%v&last_height=%v"
	creditHeight := credit["height"].(float64)
	require.Subset(t, rest.getObject(http.StatusOK, balancesPath, receiver, 1, creditHeight),
		jsonObject{"opening_balances": []any{}, "closing_balances": balances["balances"]})
	require.Subset(t, rest.getObject(http.StatusOK, balancesPath, receiver, 1, creditHeight-1), jsonObject{"opening_balances": []any{}, "closing_balances": []any{}})
	const pagePath = "/v1/accounts/%s/statement?order=descending&limit=1&start_time=2020-01-01T00:00:00Z&memo=%s&cursor=%s"
	page := rest.getObject(http.StatusOK, pagePath, deposit["counterparty"], url.QueryEscape(memo), "")
	require.Subset(t, page["rows"].([]any)[0], jsonObject{"kind": "fee", "change": "-1001"})
	require.Equal(t, "cursor", rest.getObject(http.StatusBadRequest, pagePath, receiver, "", page["next_cursor"])["field"],
		"the cursor of another statement would skip rows")
	page = rest.getObject(http.StatusOK, pagePath, deposit["counterparty"], url.QueryEscape(memo), page["next_cursor"])
	require.Subset(t, page["rows"].([]any)[0], jsonObject{"kind": "withdrawal", "change": "-1000", "counterparty": receiver})

	d.testRESTReferences(t, rest)
	d.testRESTPayments(t, rest)
	require.Equal(t, d.file.NetworkID.String(), rest.getObject(http.StatusOK, "/v1/ledgers")["network_id"])
	require.Len(t, rest.calledPaths, rest.description.Paths.Len(), "every described path must be tested")
}

func (d *gatewayDevnet) testRESTReferences(t *testing.T, rest *restClient) {
	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{Sequence: new(uint64(0))}}
	executed, _ := d.signTransfer(t, request)
	replaced, _ := d.signTransfer(t, request)
	formatReference := func(signed protocol.SignedTransaction) string {
		reference, err := client.NewReference(signed)
		require.NoError(t, err)
		return reference.String()
	}
	readState := rest.openEvents(newTestContext(t), formatReference(replaced))
	require.Equal(t, "unknown", rest.getObject(http.StatusOK, "/v1/transactions/%s?valid_until_height=1", formatReference(replaced))["state"])
	require.Equal(t, "wrong_ledger", rest.getObject(http.StatusBadRequest, "/v1/transactions/%s?ledger_id=osprey", formatReference(replaced))["code"])

	// Validators truthfully attest that a wrong ledger or a wrong window did not execute a transaction.
	requireReferenceError := func(id protocol.Hash, query string) {
		require.Contains(t, rest.getObject(http.StatusBadRequest, "/v1/transactions/%s", id.String()+query)["message"], "reference")
		stream, _ := rest.sendRequest(t.Context(), http.StatusOK, http.MethodGet, "/v1/transactions/"+id.String()+"/events"+query, "")
		events, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Contains(t, string(events), "reference")
		require.NotContains(t, string(events), "not_included")
	}
	requireReferenceError(executed.ID(), "?ledger_id=kestrel&valid_until_height=1")

	rest.submitTransaction(http.StatusAccepted, executed)
	require.Equal(t, "not_included", readFinalState(readState)["state"])
	require.Equal(t, "acknowledged", readFinalState(rest.openEvents(newTestContext(t), formatReference(executed)))["state"])
	requireReferenceError(executed.ID(), "?ledger_id=osprey&valid_until_height=1")
}

func (d *gatewayDevnet) testRESTErrors(t *testing.T) {
	rest := newRESTClient(t, d.gateway.url)
	statementPath := "/v1/accounts/" + protocol.FormatAddress("kestrel", protocol.Address{}) + "/statement?"
	for path, field := range map[string]string{
		"/v1/transactions/abc":                          "id",
		"/v1/accounts/kestrel1x/balances":               "address",
		"/v1/ledgers/falcon/blocks/1":                   "ledger_id",
		"/v1/ledgers/kestrel/blocks/0x10":               "height",
		statementPath + "limit=1001":                    "limit",
		statementPath + "limit=4294967297":              "limit",
		statementPath + "limit=1&limit=2":               "limit",
		statementPath + "cursor=AAAA":                   "cursor",
		statementPath + "end_time=today":                "end_time",
		statementPath + "end_time=2999-01-01T00:00:00Z": "end_time",
		statementPath + "first_height=2&last_height=1":  "first_height",
		statementPath + "order=newest":                  "order",
		statementPath + "meno=invoice":                  "query",
	} {
		require.Equal(t, field, rest.getObject(http.StatusBadRequest, "%s", path)["field"], path)
	}
	rest.getObject(http.StatusServiceUnavailable, "%send_time=%s", statementPath, time.Now().Add(5*time.Second).UTC().Format(time.RFC3339))
	rest.getObject(http.StatusServiceUnavailable, "%sfirst_height=1000000", statementPath)
	rest.getObject(http.StatusServiceUnavailable, "%slast_height=18446744073709551615", statementPath)
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	signed[len(signed)-10]++
	require.Equal(t, "invalid_signature", rest.submitTransaction(http.StatusBadRequest, signed)["code"])
	require.Equal(t, "malformed", rest.submitTransaction(http.StatusBadRequest, nil)["code"])
	rest.submitTransaction(http.StatusRequestEntityTooLarge, make([]byte, maxRequestBytes))
}

func (d *gatewayDevnet) testRESTLedgerHeight(t *testing.T) {
	ctx := newTestContext(t)
	var refusesState atomic.Bool
	g := startGateway(t, Options{Network: d.file, Upstreams: []string{startFilteringProxy(t, d.gateway.url, func(path string) bool {
		return refusesState.Load() && strings.HasSuffix(path, "/GetStateProof")
	})}})
	g.waitForCoverage(ctx, t, hasAllHistory)
	rest := newRESTClient(t, g.url)
	var kestrel jsonObject
	waitForKestrel := func(condition func() bool) {
		require.NoError(t, poll.WaitUntil(ctx, 5*time.Millisecond, func() bool {
			kestrel = rest.getObject(http.StatusOK, "/v1/ledgers")["ledgers"].([]any)[0].(jsonObject)
			return condition()
		}))
	}
	waitForKestrel(func() bool { return kestrel["denoms"] != nil })
	refusesState.Store(true)
	provenHeight := kestrel["height"]
	waitForKestrel(func() bool { return kestrel["height"] != provenHeight })
	require.Nil(t, kestrel["denoms"], "the gateway has no parameters of height %v", kestrel["height"])
}
