package migrate

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func openStore(t *testing.T) *store.File {
	file, err := store.OpenFile(filepath.Join(t.TempDir(), "store"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

// searchTest pays from alice on Kestrel as the earlier releases did.
type searchTest struct {
	Search
	t       *testing.T
	network *devnettest.Network
	key     protocol.PrivateKey
	// retainedHeight is the first block that Search.Ledger can download, apart from those up to archivedHeight.
	retainedHeight, archivedHeight atomic.Uint64
}

// startSearchTest adds gateways to the network file of Search.Ledger.
func startSearchTest(t *testing.T, gateways ...string) *searchTest {
	t.Parallel()
	s := &searchTest{t: t, network: devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GenesisVersion = protocol.Version3
	})}
	s.key = s.network.LoadAccount(t, "alice")
	config, err := client.LoadNetwork(s.network.NetworkPath())
	require.NoError(t, err)
	config.Gateways = append(config.Gateways, gateways...)
	opened, err := client.New(config, client.WithTransportWrapper(func(honest http.RoundTripper) http.RoundTripper {
		return pruningTransport{honest, s}
	}))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	s.Search = Search{
		Ledger: chain.Unwrap(opened.Ledgers()[0]), Sender: s.key.PublicKey(), Store: openStore(t), Validity: protocol.MaxValidity,
		NormalizeID: strings.ToLower, ListPaymentIDs: func(id string) []string { return []string{strings.ToLower(id)} },
	}
	return s
}

type pruningTransport struct {
	http.RoundTripper
	*searchTest
}

func (p pruningTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Contains(request.URL.Path, "/archive/") {
		return nil, errors.New("the endpoints of earlier releases have no archive")
	}
	if path.Base(request.URL.Path) != "GetBlockEvents" {
		return p.RoundTripper.RoundTrip(request)
	}
	var query proofrelayv1.GetBlockEventsRequest
	body, err := io.ReadAll(request.Body)
	if err = errors.Join(err, request.Body.Close(), proto.Unmarshal(body, &query)); err != nil {
		return nil, err
	}
	isArchived := query.GetFirstHeight() <= p.archivedHeight.Load()
	if isArchived {
		query.MaxBlocks = 1
		body, _ = proto.Marshal(&query)
		request.ContentLength = int64(len(body))
	}
	if request.Body = io.NopCloser(bytes.NewReader(body)); isArchived || query.GetFirstHeight() >= p.retainedHeight.Load() {
		return p.RoundTripper.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	err = connect.NewErrorWriter().Write(recorder, request, connect.NewError(connect.CodeOutOfRange, errors.New("pruned")))
	return recorder.Result(), err
}

func newWithdrawal(id string, amount uint64) Withdrawal {
	coin := protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(amount)}
	return Withdrawal{ID: id, Receiver: protocol.FormatAddress("kestrel", protocol.Address{1}), Coin: coin}
}

// signSend returns the transaction that an earlier release signs for withdrawal in the first window.
func (s *searchTest) signSend(withdrawal Withdrawal, validUntilHeight uint64) protocol.SignedTransaction {
	transaction := s.rebuildTransaction(&payment{Withdrawal: withdrawal, Fee: protocol.NewAmount(devnet.DefaultMinimumFee)})
	transaction.Nonce, transaction.ValidUntilHeight = deriveNonce(withdrawal.ID), validUntilHeight
	return transaction.Sign(s.key)
}

// executeSend also extends the searched range to its block.
func (s *searchTest) executeSend(withdrawal Withdrawal) protocol.Hash {
	status, err := s.network.Kestrel.SubmitAndWait(s.t.Context(), s.signSend(withdrawal, s.computeWindowEnd(2)), client.WaitOptions{})
	require.NoError(s.t, err)
	require.Equal(s.t, client.StateExecuted, status.State)
	s.LastHeight = status.Included.Height
	s.waitForHeight(s.LastHeight)
	return status.ID
}

func (s *searchTest) waitForHeight(height uint64) {
	_, err := s.Ledger.WaitForBlock(s.t.Context(), height-1)
	require.NoError(s.t, err)
}

func (s *searchTest) findPayment(withdrawal Withdrawal) Finding {
	findings, _, err := s.FindPayments(s.t.Context(), []Withdrawal{withdrawal})
	require.NoError(s.t, err)
	return findings[0]
}

func (s *searchTest) requirePaid(withdrawal, paid Withdrawal, id protocol.Hash) {
	s.t.Helper()
	require.Equal(s.t, Finding{Records: []Record{{Withdrawal: paid, State: StatePaid, TransactionID: id}}}, s.findPayment(withdrawal))
}

func (s *searchTest) requireUnpaid(withdrawal Withdrawal) {
	s.t.Helper()
	finding := s.findPayment(withdrawal)
	require.NoError(s.t, finding.Err)
	require.Empty(s.t, finding.Records)
}

func TestSearchFindsUnchangedAndChangedWithdrawalsWithoutAStore(t *testing.T) {
	s := startSearchTest(t)
	first, second := newWithdrawal("a", 1), newWithdrawal("b", 10)
	firstID, secondID := s.executeSend(first), s.executeSend(second)
	s.executeSend(newWithdrawal("unknown", 100))
	s.requirePaid(first, first, firstID)
	// The range was read once, and the attribution is stored.
	s.retainedHeight.Store(s.LastHeight + 1)
	s.requirePaid(newWithdrawal("b", 11), second, secondID)
	s.requirePaid(newWithdrawal("A", 2), first, firstID)
	s.requireUnpaid(newWithdrawal("new", 1))

	repeated := newWithdrawal("renamed", 100)
	require.ErrorIs(t, s.findPayment(repeated).Err, ErrUnattributedPayment)
	for _, s.AllowRepeats = range []bool{true, false} {
		s.requireUnpaid(repeated)
	}
}

func TestSearchWaitsForTheEndOfItsRange(t *testing.T) {
	s := startSearchTest(t)
	paid, withheld := newWithdrawal("paid", 1), newWithdrawal("withheld", 10)
	paidID := s.executeSend(paid)
	s.LastHeight = s.computeWindowEnd(2)
	s.requirePaid(paid, paid, paidID)
	require.ErrorIs(t, s.findPayment(newWithdrawal("withheld", 11)).Err, client.ErrUnavailable)
	s.requirePaid(newWithdrawal("withheld", 11), withheld, s.executeSend(withheld))
}

func TestGapNeedsAFirstHeightInEachSearch(t *testing.T) {
	s := startSearchTest(t)
	paid, unpaid := newWithdrawal("paid", 1), newWithdrawal("unpaid", 10)
	paidID := s.executeSend(paid)
	s.LastHeight++
	s.waitForHeight(s.LastHeight)
	s.retainedHeight.Store(s.LastHeight)
	require.ErrorIs(t, s.findPayment(unpaid).Err, client.ErrHistoryPruned)
	s.FirstHeight = s.LastHeight
	s.requireUnpaid(unpaid)
	s.FirstHeight = 0
	require.ErrorIs(t, s.findPayment(paid).Err, client.ErrHistoryPruned)
	s.retainedHeight.Store(0)
	s.requirePaid(paid, paid, paidID)

	s.FirstHeight = 1_000_000
	_, _, err := s.FindPayments(t.Context(), []Withdrawal{unpaid})
	require.ErrorContains(t, err, "may belong to another ledger")
}

func TestSearchPassesAGapAndKeepsThePaymentsAroundIt(t *testing.T) {
	failedGateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(failedGateway.Close)
	for name, test := range map[string]struct {
		gateways    []string
		expectedErr error
	}{
		"every endpoint lacks the gap": {},
		"a failed gateway may have it": {[]string{failedGateway.URL}, client.ErrArchiveUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSearchTest(t, test.gateways...)
			before, after := newWithdrawal("before", 1), newWithdrawal("after", 100)
			beforeID := s.executeSend(before)
			gap := heightRange{FirstHeight: s.LastHeight + 1}
			s.executeSend(newWithdrawal("pruned", 10))
			gap.LastHeight = s.LastHeight
			afterID := s.executeSend(after)
			s.archivedHeight.Store(gap.FirstHeight - 1)
			s.retainedHeight.Store(gap.LastHeight + 1)

			var reported []heightRange
			s.OnGap = func(firstHeight, lastHeight uint64) {
				reported = append(reported, heightRange{firstHeight, lastHeight})
			}
			require.ErrorIs(t, s.findPayment(newWithdrawal("new", 2)).Err, test.expectedErr)
			if test.expectedErr == nil {
				require.Equal(t, []heightRange{gap}, reported)
			} else {
				require.Empty(t, reported)
			}
			s.requirePaid(newWithdrawal("before", 2), before, beforeID)
			s.requirePaid(newWithdrawal("after", 2), after, afterID)

			// The gap stays unread for a search without OnGap.
			s.OnGap = nil
			require.Error(t, s.findPayment(newWithdrawal("new", 2)).Err)
		})
	}
}

// Release 0.2.0 kept one journal per file, so an ID can have records in several.
func TestImportKeepsEveryRecordThatMayHavePaid(t *testing.T) {
	s := startSearchTest(t)
	paid := newWithdrawal("1", 1)
	paidID := s.executeSend(paid)
	expired := Record{Withdrawal: paid, State: StateSigned, Transaction: s.signSend(paid, 1)}
	refunded := Record{Withdrawal: paid, State: StateRefunded, TransactionID: protocol.Hash{1}}
	executed := Record{Withdrawal: paid, State: StateSigned, Transaction: s.signSend(paid, s.computeWindowEnd(2))}
	reported := Record{Withdrawal: paid, State: StatePaid, TransactionID: paidID}
	s.SkipHistory = true
	for _, records := range [][]Record{
		{expired, reported}, {reported, expired}, {refunded, reported}, {reported, refunded}, {expired, executed}, {executed, expired}, {refunded, executed},
	} {
		s.Store = openStore(t)
		ids, err := LoadDistinctIDs(s.Store, s.NormalizeID)
		require.NoError(t, err)
		for _, record := range records {
			require.NoError(t, ImportJournal(s.Store, ids, []Entry{{Record: record}}))
		}
		selected := SelectRecord(s.findPayment(paid).Records, func(Withdrawal) bool { return true })
		require.Equal(t, [2]any{StatePaid, paidID}, [2]any{selected.State, selected.TransactionID})
	}
}

// rolledBackStore replaces its contents by those of an older copy before the Update with the number failoverNumber.
type rolledBackStore struct {
	store.Store
	olderCopy                   store.Store
	updateCount, failoverNumber int
}

func (r *rolledBackStore) Update(update func(store.Transaction) error) error {
	if r.updateCount++; r.updateCount == r.failoverNumber {
		r.Store = r.olderCopy
	}
	return r.Store.Update(update)
}

func TestFailoverDuringASearchHidesNoPayment(t *testing.T) {
	s := startSearchTest(t)
	paid := newWithdrawal("1", 1)
	paidID := s.executeSend(paid)
	// The first Update stores blocks, and the last one attributes their payments.
	for _, failoverNumber := range []int{1, 2} {
		s.Store = &rolledBackStore{Store: openStore(t), olderCopy: openStore(t), failoverNumber: failoverNumber}
		if finding := s.findPayment(paid); len(finding.Records) == 0 {
			require.ErrorIs(t, finding.Err, client.ErrUnavailable)
		}
		s.requirePaid(paid, paid, paidID)
	}
}

func TestMemoIDIsFoundWithAnyWindowAndOnlyForItsProgram(t *testing.T) {
	s := startSearchTest(t)
	withMemo := func(id, memo string, amount uint64) Withdrawal {
		withdrawal := newWithdrawal(id, amount)
		withdrawal.Memo = memo
		return withdrawal
	}
	paidID := s.executeSend(withMemo("17", "17", 1))
	s.executeSend(withMemo("another program", "18", 5))
	s.IsMemoID, s.Validity = true, time.Second
	s.requirePaid(withMemo("17", "17", 2), withMemo("17", "17", 1), paidID)
	s.requireUnpaid(withMemo("18", "18", 6))
	require.ErrorIs(t, s.findPayment(withMemo("18", "18", 5)).Err, ErrUnattributedPayment)
}

func TestSignedRecordEndsOnlyOnAProof(t *testing.T) {
	s := startSearchTest(t)
	executed, expired, pending := newWithdrawal("executed", 1), newWithdrawal("expired", 10), newWithdrawal("pending", 100)
	executedID := s.executeSend(executed)
	s.waitForHeight(s.LastHeight + 1)
	var entries []Entry
	for withdrawal, height := range map[Withdrawal]uint64{executed: s.computeWindowEnd(2), expired: s.LastHeight, pending: s.computeWindowEnd(2)} {
		entries = append(entries, Entry{Record: Record{Withdrawal: withdrawal, State: StateSigned, Transaction: s.signSend(withdrawal, height)}})
	}
	ids, err := LoadDistinctIDs(s.Store, s.NormalizeID)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, ImportJournal(s.Store, ids, entries))
	}
	records := s.findPayment(executed).Records
	require.Len(t, records, 1)
	require.Equal(t, [2]any{StatePaid, executedID}, [2]any{records[0].State, records[0].TransactionID})
	s.requireUnpaid(expired)
	require.ErrorIs(t, s.findPayment(pending).Err, client.ErrUnavailable)
}

func TestExchangeOfRelease020IsImported(t *testing.T) {
	s := startSearchTest(t)
	s.IsMemoID = true
	withdrawals, ids := make(map[string]Withdrawal), make(map[string]protocol.Hash)
	for _, id := range []string{"signed", "recovered", "searched"} {
		// The nonce of another ID stands for a random one.
		withdrawal := newWithdrawal("random", 1)
		withdrawal.Memo = id
		ids[id] = s.executeSend(withdrawal)
		withdrawal.ID = id
		withdrawals[id] = withdrawal
	}
	signed := withdrawals["signed"]
	signed.ID = "random"
	encode := func(value any) []byte {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		return encoded
	}
	exchange, err := ParseExchange(ExchangeTables{
		string(openWithdrawals): {
			"signed":    encode(exchangeWithdrawal{Withdrawal: withdrawals["signed"], Transaction: s.signSend(signed, s.computeWindowEnd(2))}),
			"recovered": encode(exchangeWithdrawal{Withdrawal: withdrawals["recovered"], RecoveredID: ids["recovered"]}),
		},
		string(sentTransfers): {"searched": encode([]*payment{{Withdrawal: newWithdrawal("", 1), TransactionID: ids["searched"]}})},
	})
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, s.Store.Update(exchange.CopyPayments))
	}
	s.FirstHeight = s.LastHeight + 1
	for id, withdrawal := range withdrawals {
		finding := s.findPayment(withdrawal)
		require.NoError(t, finding.Err)
		require.Len(t, finding.Records, 1, id)
		require.Equal(t, [2]any{StatePaid, ids[id]}, [2]any{finding.Records[0].State, finding.Records[0].TransactionID})
	}
}

// A database may fail over to an older copy between two commits of one download.
func TestReadRangeLeavesEveryOtherHeightUnread(t *testing.T) {
	require.NoError(t, openStore(t).Update(func(tx store.Transaction) error {
		for _, step := range []struct {
			read   heightRange
			unread []heightRange
		}{
			{heightRange{10, 19}, []heightRange{{1, 9}, {20, 99}}},
			{heightRange{30, 39}, []heightRange{{1, 9}, {20, 29}, {40, 99}}},
			{heightRange{3, 4}, []heightRange{{1, 2}, {5, 9}, {20, 29}, {40, 99}}},
			{heightRange{5, 25}, []heightRange{{1, 2}, {26, 29}, {40, 99}}},
			{heightRange{1, 99}, []heightRange{}},
		} {
			require.NoError(t, markRead(tx, step.read))
			unread, err := listUnreadRanges(tx, heightRange{1, 99})
			require.NoError(t, err)
			require.Equal(t, step.unread, unread)
		}
		return nil
	}))
}

// A Go program of release 0.3.0 derived the nonce from the exact ID by default, and could choose its validity.
func TestPaymentOfAGoProgramIsNotTakenForARepeat(t *testing.T) {
	s := startSearchTest(t)
	exact, shorter := newWithdrawal("W-2", 1), newWithdrawal("w-1", 10)
	exactID, shorterID := s.executeSend(exact), s.executeSend(shorter)
	s.AllowRepeats = true
	s.requirePaid(exact, exact, exactID)
	s.Validity = time.Minute
	s.requireUnpaid(newWithdrawal("other", 10))
	s.requirePaid(shorter, shorter, shorterID)
}
