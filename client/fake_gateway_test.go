package client_test

import (
	"bufio"
	"context"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// The timeline of recordedTransfer, as offsets from the genesis. The wallet starts a second before a slot, which is
// the latest time for which that slot is promised.
const (
	walletStart   = time.Second
	poolDeadline  = 1700 * time.Millisecond
	savedTime     = 2200 * time.Millisecond
	creditedTime  = 12300 * time.Millisecond
	roundTripTime = 20 * time.Millisecond
)

type (
	walletRequest  = proofrelayv1.WalletRequest
	walletResponse = proofrelayv1.WalletResponse
	watchUpdate    = proofrelayv1.WatchTransactionResponse
)

// recordedTransfer has everything that honest gateways answer about one transfer.
type recordedTransfer struct {
	config client.Network
	signed protocol.SignedTransaction
	tips   *proofrelayv1.GetTipsResponse
	// lastTip is Osprey's after the credit.
	lastTip         *proofrelayv1.LedgerTip
	saved, credited *watchUpdate
	// otherCredit proves another transfer.
	otherCredit *watchUpdate
	balances    *proofrelayv1.GetBalancesResponse
	// uncredited proves at Osprey's height 11 that the batch has no receipt, and pruned does so after that is pruned.
	uncredited, pruned *proofrelayv1.WaitEvidence
}

// recordTransfer relies on ledgertest, in which the block at height h has the time of h seconds after the genesis.
func recordTransfer(t *testing.T) *recordedTransfer {
	n := startNetwork(t)
	n.publishFirstBlocks()
	r := &recordedTransfer{config: *n.config, signed: n.signTransfer(7), tips: new(proofrelayv1.GetTipsResponse)}
	describeTip := func(ledger *testLedger, height uint64) *proofrelayv1.LedgerTip {
		entry := n.proveState(ledger, protocol.BuildParametersKey())
		header := ledger.GetBlock(height).Header
		return &proofrelayv1.LedgerTip{
			LedgerId: ledger.ID, Header: entry.GetHeader(), Parameters: entry.GetValue(), ParametersProof: entry.GetProof(),
			Height: height, NextValidatorsHash: new(header.NextValidatorsHash())[:], ActivationHeight: header.Trailer.ActivationHeight,
		}
	}
	r.tips.Tips = []*proofrelayv1.LedgerTip{describeTip(n.kestrel, 1), describeTip(n.osprey, 1)}
	other := n.signTransfer(8)
	n.Kestrel.CommitTransactions(r.signed, other)
	n.Osprey.CommitEmptyBlocks(10)
	r.uncredited = n.proveNoReceipt()
	n.Osprey.CommitRelays(n.Osprey.ListPendingRelays()...)
	n.publishBlocks()
	proveCredit := func(id protocol.Hash) *watchUpdate {
		proof := n.Kestrel.ProveTransaction(2, id)
		n.Osprey.ProveCredit(proof, 12, protocol.BatchID{StreamID: streamID})
		return &watchUpdate{State: proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED, Proof: proof.Encode()}
	}
	r.saved = &watchUpdate{State: proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED, Proof: n.Kestrel.ProveTransaction(2, r.signed.ID()).Encode()}
	r.credited = proveCredit(r.signed.ID())
	r.otherCredit = proveCredit(other.ID())
	balances, err := n.osprey.sdk.Endpoints()[0].Service.GetBalances(n.ctx, connect.NewRequest(&proofrelayv1.GetBalancesRequest{Address: protocol.FormatAddress("osprey", receiver)}))
	require.NoError(t, err)
	r.balances = balances.Msg
	r.lastTip = describeTip(n.osprey, 12)
	n.Kestrel.CommitRelays(n.Kestrel.ListPendingRelays()...)
	n.Osprey.CommitRelays(n.Osprey.ListPendingRelays()...)
	r.pruned = n.proveNoReceipt()
	r.config.Ledgers = slices.Clone(r.config.Ledgers)
	r.config.Ledgers[0].Endpoints = nil
	r.config.Ledgers[1].Endpoints = nil
	return r
}

// gatewayBehavior describes how a fake gateway deviates. The zero value is honest.
type gatewayBehavior struct {
	// The deviations apply between these offsets. An endTime of zero means never.
	startTime, endTime time.Duration

	isKilled, isPaused, isLagging bool
	// dropsConnections never completes a connect, as a host that loses SYN packets.
	dropsConnections bool
	// refusesConnections closes new connections, and serves the open ones.
	refusesConnections bool
	dropsSubmissions   bool
	withholdsStates    bool
	withholdsCredit    bool
	balanceDelay       time.Duration
	challengeDelay     time.Duration
	claimsOldHeights   bool
	// alterEvidence changes what the gateway sends, if fakeGateways.stallEvidence is set.
	alterEvidence func(*proofrelayv1.WaitEvidence, *confirmationInputs)
	// haltedTip, if set, replaces the tip of Osprey.
	haltedTip *proofrelayv1.LedgerTip
	// retractsInclusion sends `pending` after `saved`.
	retractsInclusion bool
	// falseUpdate ends each watch, which submits nothing.
	falseUpdate *watchUpdate
	// watchErrorCode, if set, ends each watch at once.
	watchErrorCode string
	// alterReceipt and alterTipConfirmation change what the gateway relays, if the network has keys.
	alterReceipt, alterTipConfirmation func(*confirmationInputs)
}

// fakeGateways serves the wallet sockets of one wallet, on the virtual time of a synctest bubble.
type fakeGateways struct {
	*recordedTransfer
	// behaviors has an entry for each gateway. The wallet tries them in that order.
	behaviors []gatewayBehavior
	// processesPerOperator groups the gateways into entries of the network file. Zero means 1.
	processesPerOperator int
	// hasKeys pins deriveOperatorKey of each gateway.
	hasKeys bool
	// blockDelay and relayDelay postpone the inclusion and the credit.
	blockDelay, relayDelay time.Duration
	// stallEvidence, if set, has the header at which Osprey stalls until the credit, and stallHeight its height.
	stallEvidence *proofrelayv1.WaitEvidence
	stallHeight   uint64
	sdk           *client.Client

	mutex    sync.Mutex
	isPooled bool
	// hasSentProof means that the wallet may have verified blocks above those of the recorded tips.
	hasSentProof bool
	// requests lists the wallet's requests, by method name, and dialCount counts its connection attempts.
	requests        []string
	dialCount       int
	pingCount       int
	connectionCount int
	watchCount      int
	peakWatchCount  int
}

func (g *fakeGateways) getOffset() time.Duration { return time.Since(g.config.GenesisTime) }

func (g *fakeGateways) getBehavior(index int) gatewayBehavior {
	behavior := g.behaviors[index]
	if g.getOffset() < behavior.startTime || (behavior.endTime != 0 && g.getOffset() >= behavior.endTime) {
		return gatewayBehavior{}
	}
	return behavior
}

func (g *fakeGateways) runLocked(access func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	access()
}

// openWallet returns the source ledger of a new client at walletStart.
func (g *fakeGateways) openWallet(t *testing.T) *client.Ledger {
	config := g.config
	var urls []string
	for index := range g.behaviors {
		urls = append(urls, fmt.Sprintf("http://gateway%d.invalid", index))
		if g.hasKeys {
			config.GatewayKeys = append(config.GatewayKeys, client.GatewayKey{URL: urls[index], PublicKey: deriveOperatorKey(index).PublicKey()})
		}
	}
	for operator := range slices.Chunk(urls, max(g.processesPerOperator, 1)) {
		config.Gateways = append(config.Gateways, strings.Join(operator, " "))
	}
	time.Sleep(time.Until(config.GenesisTime.Add(walletStart)))
	sdk, err := client.New(&config, client.WithDialer(g.dialGateway), client.WithRequestObserver(func(method string) {
		g.runLocked(func() { g.requests = append(g.requests, method) })
	}))
	require.NoError(t, err)
	g.sdk = sdk
	t.Cleanup(func() {
		sdk.Close()
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Zero(t, g.connectionCount, "Close must leave no connection")
	})
	for _, ledger := range sdk.Ledgers() {
		ledger.UseFileOrder()
	}
	return sdk.Ledgers()[0]
}

func (g *fakeGateways) dialGateway(ctx context.Context, _, address string) (net.Conn, error) {
	var index int
	if _, err := fmt.Sscanf(address, "gateway%d.invalid", &index); err != nil {
		return nil, err
	}
	g.runLocked(func() { g.dialCount++ })
	time.Sleep(roundTripTime)
	if g.getBehavior(index).dropsConnections {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if g.getBehavior(index).isKilled {
		return nil, syscall.ECONNREFUSED
	}
	walletEnd, gatewayEnd := net.Pipe()
	go (&fakeSocket{fakeGateways: g, index: index, connection: gatewayEnd}).serveConnection()
	return walletEnd, nil
}

type fakeSocket struct {
	*fakeGateways
	index      int
	connection net.Conn
}

// serveConnection closes one that is not a socket, so every other request fails as in an overload.
func (s *fakeSocket) serveConnection() {
	s.runLocked(func() { s.connectionCount++ })
	defer s.runLocked(func() { s.connectionCount-- })
	defer s.connection.Close()
	reader := bufio.NewReader(s.connection)
	if s.getBehavior(s.index).isPaused {
		_, _ = io.Copy(io.Discard, reader)
	}
	upgrade, err := http.ReadRequest(reader)
	if err != nil || upgrade.URL.Path != "/v1/wallet" || s.getBehavior(s.index).refusesConnections {
		return
	}
	accept := sha1.Sum([]byte(upgrade.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	fmt.Fprintf(s.connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: %s\r\n\r\n",
		base64.StdEncoding.EncodeToString(accept[:]))
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if behavior := s.behaviors[s.index]; behavior.isKilled {
		defer time.AfterFunc(behavior.startTime-s.getOffset(), func() { _ = s.connection.Close() }).Stop()
	}
	if tips := upgrade.URL.Query().Get("tips"); tips != "" {
		go s.serveRequest(ctx, &walletRequest{Request: &proofrelayv1.WalletRequest_GetTips{GetTips: &proofrelayv1.GetTipsRequest{AcceptConfirmations: tips == "confirmed"}}})
	}
	cancelByID := make(map[uint32]context.CancelFunc)
	for {
		messages, err := wsutil.ReadClientMessage(reader, nil)
		if err == nil && messages[0].OpCode == ws.OpPing {
			s.runLocked(func() { s.pingCount++ })
			s.sendFrame(ws.NewPongFrame(nil))
			continue
		}
		request := new(walletRequest)
		if err != nil || proto.Unmarshal(messages[0].Payload, request) != nil {
			return
		}
		if request.GetCancel() != nil {
			cancelByID[request.GetRequestId()]()
			continue
		}
		var requestCtx context.Context
		requestCtx, cancelByID[request.GetRequestId()] = context.WithCancel(ctx)
		go s.serveRequest(requestCtx, request)
	}
}

func (s *fakeSocket) sendResponse(request *walletRequest, response *walletResponse) {
	response.RequestId = request.GetRequestId()
	s.runLocked(func() { s.hasSentProof = s.hasSentProof || response.GetUpdate().GetProof() != nil })
	if encoded, err := proto.Marshal(response); err == nil {
		s.sendFrame(ws.NewBinaryFrame(encoded))
	}
}

func (s *fakeSocket) sendFrame(frame ws.Frame) {
	if !s.getBehavior(s.index).isPaused {
		_, _ = s.connection.Write(ws.MustCompileFrame(frame))
	}
}

func (s *fakeSocket) serveRequest(ctx context.Context, request *walletRequest) {
	time.Sleep(roundTripTime)
	behavior := s.getBehavior(s.index)
	isSubmission := request.GetSubmit() != nil || request.GetWatch().GetTransaction() != nil
	if isSubmission && !behavior.dropsSubmissions && !behavior.isPaused && !behavior.isLagging && behavior.falseUpdate == nil {
		s.runLocked(func() { s.isPooled = s.isPooled || s.getOffset() <= poolDeadline+s.blockDelay })
	}
	response := new(walletResponse)
	switch {
	case behavior.isLagging:
		response.Response = &proofrelayv1.WalletResponse_Error{Error: &proofrelayv1.WalletError{Code: "unavailable"}}
	case request.GetGetTips() != nil:
		response.Response = &proofrelayv1.WalletResponse_Tips{Tips: s.answerTipsRequest(request.GetGetTips(), behavior)}
	case request.GetGetBalances() != nil:
		time.Sleep(behavior.balanceDelay)
		response.Response = &proofrelayv1.WalletResponse_Balances{Balances: s.balances}
	case request.GetListSetChanges() != nil:
		response.Response = &proofrelayv1.WalletResponse_SetChanges{SetChanges: new(proofrelayv1.ListValidatorSetChangesResponse)}
	case request.GetSubmit() != nil:
	case behavior.watchErrorCode != "":
		response.Response = &proofrelayv1.WalletResponse_Error{Error: &proofrelayv1.WalletError{Code: behavior.watchErrorCode}}
	case behavior.falseUpdate != nil:
		response.Response = &proofrelayv1.WalletResponse_Update{Update: behavior.falseUpdate}
	default:
		go s.sendReceipt(ctx, request)
		go s.explainWait(ctx, request)
		s.serveWatch(ctx, request)
		return
	}
	s.sendResponse(request, response)
}

func (s *fakeSocket) describeTips(behavior gatewayBehavior) *proofrelayv1.GetTipsResponse {
	tips := proto.CloneOf(s.tips)
	s.runLocked(func() {
		for index, lastHeight := range []uint64{2, 12} {
			if behavior.claimsOldHeights {
				tips.Tips[index].Height = 0
			} else if s.hasSentProof {
				tips.Tips[index].Height = lastHeight
			}
		}
	})
	return tips
}

// serveWatch never reports a transfer that has missed its slot.
func (s *fakeSocket) serveWatch(ctx context.Context, request *walletRequest) {
	s.runLocked(func() {
		s.watchCount++
		s.peakWatchCount = max(s.peakWatchCount, s.watchCount)
	})
	defer s.runLocked(func() { s.watchCount-- })
	knownState := request.GetWatch().GetKnownState()
	sendUpdate := func(offset time.Duration, update *watchUpdate) {
		isDue := poll.Sleep(ctx, offset-s.getOffset()) == nil && update.GetState() > knownState
		s.runLocked(func() { isDue = isDue && s.isPooled })
		if behavior := s.getBehavior(s.index); isDue && !behavior.withholdsStates && (!behavior.withholdsCredit || update != s.credited) {
			s.sendResponse(request, &walletResponse{HasMore: update != s.credited, Response: &proofrelayv1.WalletResponse_Update{Update: update}})
		}
	}
	if watch := request.GetWatch(); watch.GetTransaction() != nil && watch.GetKnownState() == s.saved.GetState() {
		deferredTime := s.getOffset() + time.Duration(watch.GetExplainAfterMs())*time.Millisecond
		if deferredTime < creditedTime+s.relayDelay {
			knownState = proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING
			sendUpdate(max(deferredTime-time.Millisecond, savedTime+s.blockDelay), s.saved)
		}
	} else {
		sendUpdate(savedTime+s.blockDelay, s.saved)
	}
	if s.getBehavior(s.index).retractsInclusion {
		pending := &watchUpdate{State: proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING}
		s.sendResponse(request, &walletResponse{HasMore: true, Response: &proofrelayv1.WalletResponse_Update{Update: pending}})
	}
	sendUpdate(creditedTime+s.relayDelay, s.credited)
}

// payReceiver takes the documented steps of a wallet, and returns the offset at which it verified the credit.
func (g *fakeGateways) payReceiver(t *testing.T, source *client.Ledger) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	_, err := source.SignTransfer(ctx, senderKey, newTransferRequest())
	require.NoError(t, err)
	status, err := source.SubmitAndWait(ctx, g.signed, client.WaitOptions{Until: client.StateCredited})
	require.NoError(t, err)
	offset := g.getOffset()
	require.Equal(t, g.signed.ID(), status.ID)
	require.EqualValues(t, 12, status.Credited.Height)
	balances, err := source.Counterparty().GetBalances(ctx, receiver)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(7+8), balances.GetAmount("kestrel/"+status.Packet.Denom))
	return offset
}

func (g *fakeGateways) listRequests() (requests []string) {
	g.runLocked(func() { requests = slices.Clone(g.requests) })
	return requests
}

func (g *fakeGateways) countRequests(method string) int {
	return len(slices.DeleteFunc(g.listRequests(), func(other string) bool { return other != method }))
}
