package custody

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// Two replicas on PostgreSQL are killed in turn while deposits arrive, are swept to the hot wallet and move on to the cold address.
func testDepositsSurviveKills(t *testing.T, w *testWallet) {
	const customerCount, roundCount, amount, maxHotAmount = 20, 4, 1000 * devnet.DefaultMinimumFee, 100_000
	var postedIDs sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct{ ID string }
		if json.NewDecoder(request.Body).Decode(&event) == nil {
			postedIDs.Store(event.ID, true)
		}
	}))
	t.Cleanup(receiver.Close)
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "secret"), []byte("whsec_"+strings.Repeat("A", 32)+"\r\n"), 0o600))
	location := custodytest.StartPostgres(t).URL
	settings := fmt.Sprintf("[webhook]\nurl = %q\nsecret_file = 'secret'\n[sweep]\ninterval = '200ms'\n[sweep.ledgers.kestrel]\n"+
		"cold_address = %q\nmin_amounts = {uusd = '1'}\nmax_hot_amounts = {uusd = '%d'}", receiver.URL, w.formatReceiver("kestrel"), maxHotAmount)
	replicas := [2]*testReplica{w.startProcess(location, settings), w.startProcess(location, settings)}
	var addresses []string
	for index := range customerCount {
		_, response := replicas[index%2].repeatRequest(http.MethodPost, "/v1/addresses", fmt.Sprintf(`{"ledger": "kestrel", "customer_id": "%d"}`, index))
		addresses = append(addresses, response["address"].(string))
	}
	for round := range roundCount {
		custodytest.PayEach(t, w.network.Kestrel, w.network.LoadAccount(t, "alice"), "uusd", amount, "", addresses...)
		time.Sleep(rand.N(400 * time.Millisecond))
		replicas[round%2].stop()
		replicas[round%2] = w.startProcess(location, settings)
	}

	const deposited = customerCount * roundCount * amount
	const swept = deposited - customerCount // Each address keeps one base unit.
	sums, cursor := make(map[string]int), ""
	var ids []string
	for deadline := time.Now().Add(testTimeout); sums["cold"]+sums["fee"] < swept; {
		require.False(t, time.Now().After(deadline), "%v", sums)
		page := replicas[rand.N(2)].getObject("/v1/events?wait=1&cursor=" + cursor)
		cursor = page["cursor"].(string)
		for _, item := range page["events"].([]any) {
			event := item.(jsonObject)
			data, kind := event["data"].(jsonObject), event["type"].(string)
			if data["address"] == w.formatReceiver("kestrel") {
				kind = "cold"
			}
			for field, sum := range map[string]string{"amount": kind, "fee": "fee"} {
				value, _ := strconv.Atoi(fmt.Sprint(data[field])) // A deposit has no fee.
				sums[sum] += value
			}
			ids = append(ids, event["id"].(string))
		}
	}
	require.Equal(t, [2]int{deposited, swept}, [2]int{sums["deposit"], sums["cold"] + sums["fee"]})
	require.Equal(t, sums["cold"], w.sumReceived())
	balances, err := w.network.Kestrel.GetBalances(t.Context(), w.key.Address())
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(maxHotAmount), balances.GetAmount("uusd"))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, id := range ids {
			_, isPosted := postedIDs.Load(id)
			require.True(t, isPosted, id)
		}
	}, testTimeout, testPollInterval)
}
