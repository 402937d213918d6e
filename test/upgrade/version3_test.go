package upgrade

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// No relayer runs until both ledgers have upgraded, so the latest version must settle every packet of version 3.
func TestVersion3DataUpgradesWithTransfersInFlightAndHistoryGaps(t *testing.T) {
	n := unpackArchive(t, "testdata/version3.tar.gz")
	for _, role := range []devnet.Role{devnet.RoleValidator, devnet.RoleGateway} {
		for _, process := range n.ListProcesses(role) {
			require.NoError(t, process.Start())
		}
	}
	n.waitForOutput("status --json", `"protocol_version":3.*"protocol_version":3`)
	n.upgradeLedgerFrom("kestrel", protocol.Version3)
	n.upgradeLedgerFrom("osprey", protocol.Version3)
	n.requireVersionCount(protocol.LatestVersion, 2)
	n.runCommand("devnet up")

	for _, name := range []string{"archived", "archived_ordered", "unordered", "ordered", "reverse"} {
		n.requireOutcome(name, 0, "acknowledged")
	}
	n.requireOutcome("archived_send", 0, "executed")
	n.requireOutcome("recent_send", 0, "executed")
	n.requireOutcome("expired", exitRefunded, "refunded")

	// The transfers that were saved in the gap show only in balances and statements. No fee is held once all have settled.
	n.waitForOutput("status --json", `\{"denom":"uusd","total":"\d+","escrowed":"1101117","held_fees":"0"\}`)
	carol := n.getAddress("carol.key", "osprey")
	require.Contains(t, n.runCommand("balance "+carol+" --json"), `[{"denom":"kestrel/uusd","amount":"1101111"}]`)
	require.Contains(t, n.runCommand("balance "+n.getAddress("carol.key", "kestrel")+" ukes osprey/uosp --json"),
		`[{"denom":"ukes","amount":"11"},{"denom":"osprey/uosp","amount":"1"}]`)
	// Alice paid 3 for each of six credits and 2 for each of two refunds.
	alice := n.getAddress("devnet/keys/alice.key", "kestrel")
	require.Contains(t, n.runCommand("balance "+alice+" uusd --json"), `"amount":"999999998898867"`)
	// The gap ends at height 21. The refund is that of copied_expired, with the fee's delivery share.
	require.Regexp(t, `refund +\+10001 uusd`, n.runCommand("statement "+alice+" --from 22"))

	n.requireGatewayServesOldRanges()
	n.requireGatewayServesCopiedBatch("copied")
	n.requireGatewayServesCopiedBatch("copied_expired")
}

// requireGatewayServesOldRanges requests every block that the gateway of the archive had indexed.
func (n *oldNetwork) requireGatewayServesOldRanges() {
	t := n.t
	var coverage proofrelayv1.GetCoverageResponse
	require.NoError(t, protojson.Unmarshal([]byte(n.readFile("coverage.json")), &coverage))
	require.Len(t, coverage.GetLedgers(), 2)
	for _, ledger := range coverage.GetLedgers() {
		require.Len(t, ledger.GetRanges(), 2, "the archive has no gap")
		service := n.openGatewayService(ledger.GetLedgerId())
		// The gateway deletes the old database once it has verified the export, and answers `unavailable` until it has indexed that.
		oldDatabase := filepath.Join(n.ListProcesses(devnet.RoleGateway)[0].Directory(), "data", ledger.GetLedgerId(), "database")
		require.Eventually(t, func() bool {
			_, statErr := os.Stat(oldDatabase)
			_, err := service.GetHeader(t.Context(), connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: 1}))
			return os.IsNotExist(statErr) && connect.CodeOf(err) != connect.CodeUnavailable
		}, time.Minute, 20*time.Millisecond)
		for _, heights := range ledger.GetRanges() {
			for height := heights.GetFirstHeight(); height <= heights.GetLastHeight(); height++ {
				query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: height, MaxBlocks: 1}
				response, err := service.GetBlockEvents(t.Context(), connect.NewRequest(query))
				if assert.NoError(t, err, "%s height %d", ledger.GetLedgerId(), height) {
					assert.Len(t, response.Msg.GetBlocks(), 1, "%s height %d", ledger.GetLedgerId(), height)
				}
			}
		}
	}
}

// requireGatewayServesCopiedBatch requests the batch of the settled transfer called name, which was saved in the gap.
func (n *oldNetwork) requireGatewayServesCopiedBatch(name string) {
	old := decodeJSON[statusreport.Transaction](n.t, n.readFile(name+".json"))
	query := &proofrelayv1.GetSentBatchRequest{
		SourceHeight: old.Included.Height, StreamId: old.Packet.StreamID, BatchIndex: old.Packet.BatchIndex,
	}
	response, err := n.openGatewayService("kestrel").GetSentBatch(n.t.Context(), connect.NewRequest(query))
	require.NoError(n.t, err, name)
	require.Contains(n.t, string(response.Msg.GetEventBody()), name, "the memo is missing")
}

func (n *oldNetwork) openGatewayService(ledgerID string) proofrelayv1connect.LedgerServiceClient {
	address := n.ListProcesses(devnet.RoleGateway)[0].APIAddress
	return proofrelayv1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+address+"/"+ledgerID)
}
