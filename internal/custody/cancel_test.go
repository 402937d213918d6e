package custody

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// seedVariable makes the test's executable an external signer that refuses every denom but uusd.
	seedVariable = "CUSTODY_TEST_SIGNER_SEED"
	// outageVariable makes that signer refuse everything up to its first request in uosp, and nothing afterwards.
	outageVariable = "CUSTODY_TEST_SIGNER_OUTAGE"
)

func TestMain(m *testing.M) {
	seed, _ := hex.DecodeString(os.Getenv(seedVariable))
	if len(seed) != protocol.SeedSize {
		os.Exit(m.Run())
	}
	key := protocol.NewPrivateKey([protocol.SeedSize]byte(seed))
	var hasOutageEnded atomic.Bool
	err := externalsigner.Serve(os.Stdin, os.Stdout, externalsigner.Key{
		PublicKey: key.PublicKey(),
		Check: func(message *externalsigner.Message) error {
			denom := message.Transaction.Denom
			if hasOutageEnded.Load() {
				return nil
			}
			if os.Getenv(outageVariable) != "" {
				hasOutageEnded.Store(denom == "uosp")
				return errors.New("injected refusal")
			}
			if denom != "uusd" {
				return fmt.Errorf("denom %s has no limit", denom)
			}
			return nil
		},
		Sign: func(signedBytes []byte) ([]byte, error) { return new(key.Sign(signedBytes))[:], nil },
	})
	if err != nil {
		os.Exit(1)
	}
}

func (w *testWallet) useExternalSigner(environment ...string) {
	signer, err := externalsigner.NewProcess(externalsigner.Config{
		Command: []string{os.Args[0]}, Environment: append(environment, fmt.Sprintf("%s=%x", seedVariable, w.key.Seed())),
	}, w.key.PublicKey())
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = signer.Close() })
	w.signer = signer
}

// Without a home ledger, the service tries both ledgers while the signer refuses.
func testCancelsOnEachLedgerAfterRefusals(t *testing.T, w *testWallet) {
	w.useExternalSigner(outageVariable + "=1")
	r := w.startReplica("custody.db", "")
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "unknown", ""))
	w.requireIDClosed(w.network.Kestrel, "uusd", "unknown")
	w.requireIDClosed(w.network.Osprey, "uosp", "unknown")
}

func testCancelsInDenomOfSigner(t *testing.T, w *testWallet) {
	w.useExternalSigner()
	w.addFunds(w.network.Kestrel, "ukes", 100)
	r := w.startReplica("custody.db", "ledgers = ['kestrel']")
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "unknown", ""))
	r.stop()

	// The signer refuses the only denom that the wallet has on Osprey.
	r = w.startReplica("custody.db", "")
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "both", ""))
}

func testCancelsOnFundedLedger(t *testing.T, funded *testWallet) {
	w := newEmptyWallet(t, funded.network)
	w.addFunds(w.network.Kestrel, "uusd", 1)
	r := w.startReplica("custody.db", "")
	// No ledger has the fee yet, so the row gets the first.
	status, _ := r.repeatRequest(http.MethodDelete, "/v1/withdrawals/early", "")
	require.Equal(t, http.StatusAccepted, status)
	w.addFunds(w.network.Osprey, "uosp", 100_000)
	for _, id := range []string{"early", "late"} {
		require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, id, ""))
		require.Equal(t, "osprey", r.getObject("/v1/withdrawals/" + id)["ledger"])
	}
}

// requireIDClosed signs as an SDK of release 0.4.0 does, without any lookup.
func (w *testWallet) requireIDClosed(ledger *client.Ledger, denom, id string) {
	signed, err := ledger.SignSend(w.t.Context(), w.key, client.PaymentRequest{ID: id, Receiver: w.formatReceiver(ledger.ID()), Denom: denom, Amount: protocol.NewAmount(60)})
	require.NoError(w.t, err)
	rejections, err := ledger.Submit(w.t.Context(), signed)
	require.NoError(w.t, err)
	require.Equal(w.t, protocol.CodePaymentIDUsed, protocol.GetRejectionCode(rejections[0]), "%s on %s", id, ledger.ID())
}

func testCancelsOnEachPayingLedger(t *testing.T, w *testWallet) {
	kestrel, osprey := w.network.Kestrel, w.network.Osprey
	r := w.startReplica("custody.db", "")
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "home", w.buildBody("kestrel", "kestrel", 1)))
	r.startWithdrawal("stored", w.buildBody("kestrel", "kestrel", 150_000))
	for _, id := range []string{"stored", "Unknown"} {
		require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, id, ""))
		w.requireIDClosed(kestrel, "uusd", id)
		w.requireIDClosed(osprey, "uosp", id)
	}
	r.stop()

	// The home ledger does not pay, and another program has cancelled an ID only there.
	_, err := kestrel.CancelPayment(t.Context(), w.signer, client.CancelRequest{ID: "foreign", FeeDenom: "uusd"})
	require.NoError(t, err)
	r = w.startReplica("new.db", "ledgers = ['osprey']")
	status, _ := r.repeatRequest(http.MethodGet, "/v1/withdrawals/foreign", "")
	require.Equal(t, http.StatusNotFound, status)
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodPut, "foreign", w.buildBody("osprey", "osprey", 60)))
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "later", ""))
	for _, id := range []string{"foreign", "later"} {
		w.requireIDClosed(osprey, "uosp", id)
	}
	w.requireReceived(1)
}
