package upgrade

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

const custodyToken = "0123456789abcdef0123456789abcdef"

// generate_exchange2.sh describes the deposits and the withdrawals.
func TestCustodyImportsTheExchangeOfRelease020(t *testing.T) {
	n := unpackArchive(t, "testdata/exchange2.tar.gz")
	n.shortenPaymentIDDelay()
	n.runCommand("devnet up")

	for _, change := range [][2]string{{`key_file = "hot.key"`, `key_file = "dave.key"`}, {`ledger = "kestrel"`, `ledger = "osprey"`}} {
		n.writeFile("other.toml", strings.Replace(n.formatCustodyConfig(t.TempDir()+"/custody.db", "127.0.0.1:0", true), change[0], change[1], 1))
		_, stderr := n.runWithExitCode(1, "custody --config other.toml")
		require.Contains(t, stderr, "was signed by "+n.getAddress("hot.key", "kestrel"))
	}

	// The second database replaces a lost one.
	var eventIDs [2][]string
	for index, database := range []string{"first.db", "second.db"} {
		service := n.startCustody(database, true)
		require.Equal(t, "paid", service.waitForOutcome("GET", "saved", ""), "nobody has repeated this open withdrawal")
		require.Equal(t, "failed", service.waitForOutcome("PUT", "invalid", n.formatWithdrawal("kestrel", 1000)))
		service.payWithdrawals(map[string]int{"paid": 1, "saved": 10, "forgotten": 100})
		service.registerHotWallet()
		eventIDs[index] = service.requireCredits(map[string]int{"imported_balance": 5000, "deposit": 70})
		service.stop()
	}
	require.ElementsMatch(t, eventIDs[0], eventIDs[1])
	require.Regexp(t, "^111 kestrel/ukes", n.runCommand("balance "+n.getAddress("dave.key", "osprey")))
	require.NotContains(t, n.runCommand("balance "+n.getAddress("dave.key", "kestrel")), "1000")
}

// generate_custody4.sh describes the withdrawals and the deposit.
func TestCustodyResumesTheDatabaseOfRelease040(t *testing.T) {
	n := unpackArchive(t, "testdata/custody4.tar.gz")
	n.runCommand("devnet up")
	_, settings, _ := strings.Cut(n.readFile("old.toml"), "deposits.seed_file")
	service := n.startCustody("custody.db", false, `withdrawals.validity = "4s"`, "deposits.seed_file"+settings, `"exchange"`, `"none"`)
	require.JSONEq(t, n.readFile("address.json"), service.callUntil(http.StatusOK, "POST", "/v1/addresses", `{"ledger": "kestrel", "customer_id": "42"}`))
	var heightCount int
	db, err := sql.Open("sqlite", filepath.Join(n.workDirectory, "custody.db")+"?_pragma=busy_timeout(10000)")
	require.NoError(t, err)
	require.NoError(t, errors.Join(db.QueryRow(`SELECT count(*) FROM saved_heights WHERE ledger = 'osprey'`).Scan(&heightCount), db.Close()))
	require.Zero(t, heightCount, "the conflict had stored a height of Kestrel for Osprey")

	n.runCommand("send " + n.getAddress("hot.key", "kestrel") + " 1000000 ukes --key devnet/keys/alice.key --wait")
	n.runCommand("send " + n.getAddress("hot.key", "osprey") + " 1000 uosp --key devnet/keys/alice.key --wait")
	expectedStates := map[string]string{
		"Paid": "paid", "cancelled": "cancelled", "conflict": "conflict", "saved": "paid", "pending": "paid", "Pending-2": "paid", "cancelling": "cancelled",
	}
	for id, expected := range expectedStates {
		require.Equal(t, expected, service.waitForOutcome("GET", id, ""), id)
	}
	// The stored rows have their IDs as memos, and the requests have none.
	service.payWithdrawals(map[string]int{"Paid": 1, "saved": 100, "pending": 1000, "Pending-2": 10_000, "new": 100_000})
	require.Regexp(t, "^111111 kestrel/ukes", n.runCommand("balance "+n.getAddress("dave.key", "osprey")))

	type eventPage struct {
		Events    []json.RawMessage
		Cursor    string
		IsRewound bool `json:"is_rewound"`
	}
	old := decodeJSON[eventPage](t, n.readFile("events.json"))
	all := decodeJSON[eventPage](t, service.callUntil(http.StatusOK, "GET", "/v1/events", ""))
	later := decodeJSON[eventPage](t, service.callUntil(http.StatusOK, "GET", "/v1/events?cursor="+old.Cursor, ""))
	require.False(t, later.IsRewound)
	require.Equal(t, append(old.Events, later.Events...), all.Events)
	require.Len(t, all.Events, len(expectedStates)+2, "the deposit and the new withdrawal have events too")
}

// requireCustodyResumes repeats withdrawals of ukes to dave, by ID and amount, with and without the old exchange.db. That has
// credited 5000 ukes, and laterAmount was deposited afterwards.
func (n *oldNetwork) requireCustodyResumes(amounts map[string]int, laterAmount int, expectedBalance string) {
	for _, isImported := range []bool{true, false} {
		service := n.startCustody(fmt.Sprintf("custody-%t.db", isImported), isImported)
		service.callUntil(http.StatusConflict, "PUT", "/v1/withdrawals/paid", n.formatWithdrawal("osprey", 2))
		service.payWithdrawals(amounts)
		if isImported {
			service.requireCredits(map[string]int{"imported_balance": 5000, "deposit": laterAmount})
		} else {
			service.registerHotWallet()
			service.requireCredits(map[string]int{"imported_balance": 0, "deposit": 5000 + laterAmount})
		}
		service.stop()
		require.Regexp(n.t, "^"+expectedBalance+" kestrel/ukes", n.runCommand("balance "+n.getAddress("dave.key", "osprey")))
	}
}

// requireCustodyFindsPayout repeats rows that the payout command of release 0.3.0 has paid from the key of bob to receiver.
func (n *oldNetwork) requireCustodyFindsPayout(receiver string) {
	formatRow := func(amount int) string {
		return fmt.Sprintf(`{"receiver": %q, "denom": "uusd", "amount": "%d", "memo": ""}`, receiver, amount)
	}
	const program = `earlier_payments.program = "exchange"`
	service := n.startCustody("payout.db", false, "hot.key", "devnet/keys/bob.key", program, `ledgers = ["kestrel"]`)
	require.Eventually(n.t, func() bool {
		return strings.Contains(service.callUntil(http.StatusServiceUnavailable, "PUT", "/v1/withdrawals/7", formatRow(1)), "earlier_payments.program")
	}, commandTimeout, pollInterval)
	service.stop()

	service = n.startCustody("payout.db", false, "hot.key", "devnet/keys/bob.key", `"exchange"`, "'payout'\nwithdrawals.ledgers = ['kestrel']")
	service.callUntil(http.StatusConflict, "PUT", "/v1/withdrawals/7", formatRow(5))
	service.callUntil(http.StatusConflict, "PUT", "/v1/withdrawals/from-osprey", formatRow(1))
	require.Equal(n.t, "paid", service.waitForOutcome("GET", "executed", ""))
	require.Equal(n.t, "paid", service.waitForOutcome("PUT", "7", formatRow(1)))
	service.stop()
}

func (n *oldNetwork) formatCustodyConfig(database, address string, isImported bool) string {
	config := fmt.Sprintf(`version = 1
network_file = %q
key_file = "hot.key"
token_file = %q
database = %q
listen_address = %q
withdrawals.validity = "4s"
withdrawals.earlier_payments.program = "exchange"
`, n.NetworkPath(), n.writeFile("token", custodyToken), database, address)
	if isImported {
		config += "[import]\nexchange_database = \"exchange.db\"\nledger = \"kestrel\"\n"
	}
	return config
}

func (n *oldNetwork) formatWithdrawal(receiverLedgerID string, amount int) string {
	return fmt.Sprintf(`{"ledger": "kestrel", "receiver": %q, "denom": "ukes", "amount": "%d"}`, n.getAddress("dave.key", receiverLedgerID), amount)
}

type custodyProcess struct {
	*oldNetwork
	address string
	stop    func()
}

// startCustody takes pairs of old and new texts of the configuration.
func (n *oldNetwork) startCustody(database string, isImported bool, replacements ...string) *custodyProcess {
	port, releasePort, err := devnet.ReservePorts(1)
	require.NoError(n.t, err)
	n.t.Cleanup(releasePort)
	address := fmt.Sprint("127.0.0.1:", port)
	config := strings.NewReplacer(replacements...).Replace(n.formatCustodyConfig(database, address, isImported))
	command := n.newCommand(n.Executable, "custody", "--config", n.writeFile("custody.toml", config))
	command.Stderr = n.t.Output()
	require.NoError(n.t, command.Start())
	stop := func() {
		_ = command.Process.Kill() // A second call fails.
		_ = command.Wait()
	}
	n.t.Cleanup(stop)
	return &custodyProcess{n, address, stop}
}

// callUntil repeats a request until it has expectedStatus, and returns that body.
func (c *custodyProcess) callUntil(expectedStatus int, method, path, body string) (text string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+c.address+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+custodyToken)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		contents, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		text = string(contents)
		require.Equal(t, expectedStatus, response.StatusCode, text)
	}, commandTimeout, pollInterval, "%s %s", method, path)
	return text
}

func (c *custodyProcess) waitForOutcome(method, id, body string) string {
	for {
		withdrawal := decodeJSON[struct {
			State string
			Final bool
		}](c.t, c.callUntil(http.StatusOK, method, "/v1/withdrawals/"+id+"?wait=30", body))
		if withdrawal.Final {
			return withdrawal.State
		}
	}
}

func (c *custodyProcess) payWithdrawals(amounts map[string]int) {
	for id, amount := range amounts {
		require.Equal(c.t, "paid", c.waitForOutcome("PUT", id, c.formatWithdrawal("osprey", amount)), id)
	}
}

func (c *custodyProcess) registerHotWallet() {
	c.callUntil(http.StatusOK, "POST", "/v1/addresses", fmt.Sprintf(`{"address": %q, "start_height": 1}`, c.getAddress("hot.key", "kestrel")))
}

// requireCredits waits until every block has been scanned, and compares the customer's ukes by type of event. It returns those events' IDs.
func (c *custodyProcess) requireCredits(expected map[string]int) (ids []string) {
	for isComplete := false; !isComplete; time.Sleep(pollInterval) {
		status := decodeJSON[deposits.Status](c.t, c.callUntil(http.StatusOK, "GET", "/v1/deposits/status", "")).Ledgers["kestrel"]
		isComplete = status.LatestHeight > 0 && status.CompleteHeight == status.LatestHeight
	}
	page := decodeJSON[struct {
		Events []struct {
			ID, Type string
			Data     struct{ Denom, Memo, Amount string }
		}
	}](c.t, c.callUntil(http.StatusOK, "GET", "/v1/events", ""))
	credits := map[string]int{"imported_balance": 0, "deposit": 0}
	for _, event := range page.Events {
		if event.Data.Denom == "ukes" && event.Data.Memo == "customer" {
			amount, err := strconv.Atoi(event.Data.Amount)
			require.NoError(c.t, err)
			credits[event.Type], ids = credits[event.Type]+amount, append(ids, event.ID)
		}
	}
	require.Equal(c.t, expected, credits)
	return ids
}
