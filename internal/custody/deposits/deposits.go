// Package deposits registers deposit addresses, and appends an event for each payment to one.
//
// For each ledger, the database has the set of pending heights: the blocks that have not been compared with all registered
// addresses. A registration requests every block from its start height on, in the transaction that stores the address. A
// scan reads the set and the requests, then looks up the receivers of some blocks, and then appends their events and
// removes those blocks from the set in one transaction. A request that arrives meanwhile stays for the next scan.
//
// The invariant is that each deposit to a registered address has an event, or is in a block that is pending or requested. It
// holds in every committed state, and so after any restore. No replica keeps addresses in memory or owns a range. All of them
// scan the same blocks, the log drops repeated IDs, and the set changes by compare-and-swap.
package deposits

import (
	"net/http"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/protocol"
)

// Schema has the addresses and the progress of the scans.
var Schema = database.Schema{Name: "deposits", Migrations: [][]string{{
	`CREATE TABLE deposit_seed (id BIGINT PRIMARY KEY, public_key TEXT NOT NULL)`,
	`CREATE TABLE deposit_addresses (ledger TEXT, address BYTEA, customer_id TEXT NOT NULL, start_height BIGINT NOT NULL,
		imported_heights TEXT, PRIMARY KEY (address, ledger))` + database.Clustered,
	`CREATE INDEX deposit_addresses_without_customer ON deposit_addresses (ledger) WHERE customer_id = ''`,
	`CREATE TABLE deposit_scans (ledger TEXT PRIMARY KEY, token BIGINT NOT NULL, next_height BIGINT NOT NULL,
		block_time_ms BIGINT NOT NULL, pending_heights TEXT NOT NULL)`,
	`CREATE TABLE deposit_scan_requests (ledger TEXT, token BIGINT, first_height BIGINT NOT NULL, PRIMARY KEY (ledger, token))`,
}}}

// maxRegistrationSize allows for a customer ID in which every character is escaped.
const (
	maxRegistrationSize = 4 << 10
	maxBulkSize         = 8 << 20
)

// Service has what registrations and scans share.
type Service struct {
	DB     *database.DB
	Client *client.Client
	// Seed is nil if the service derives no addresses.
	Seed       *Seed
	HotAddress protocol.Address
	// FirstHeights has, by ledger ID, a height below which pending blocks are neither scanned nor reported. They stay in the database.
	FirstHeights map[string]uint64
}

// Bulk is the request and the response of POST /v1/addresses/bulk.
type Bulk struct {
	Addresses []Registration `json:"addresses"`
}

// Status is the response of GET /v1/deposits/status.
type Status struct {
	// CustomerAddressCount is the number of registered addresses that have a customer ID.
	CustomerAddressCount int64                   `json:"customer_address_count"`
	Ledgers              map[string]LedgerStatus `json:"ledgers"`
}

// LedgerStatus is the progress of the scans of one ledger.
type LedgerStatus struct {
	// LatestHeight and LatestTime are those of the highest block that has been scanned.
	LatestHeight uint64    `json:"latest_height"`
	LatestTime   time.Time `json:"latest_time,omitzero"`
	// CompleteHeight is the height up to which the log has every deposit to every registered address.
	CompleteHeight uint64 `json:"complete_height"`
	// PendingRanges has the blocks up to LatestHeight that remain to be scanned.
	PendingRanges []PendingRange `json:"pending_ranges"`
}

// PendingRange includes both heights.
type PendingRange struct {
	First uint64 `json:"first_height"`
	Last  uint64 `json:"last_height"`
}

// AddRoutes adds the routes of addresses and of the scans' status.
func (s *Service) AddRoutes(router *httpapi.Router) {
	router.Handle("POST /v1/addresses", s.handleRegistration)
	router.Handle("POST /v1/addresses/bulk", s.handleBulk)
	router.Handle("GET /v1/deposits/status", s.handleStatus)
}

func (s *Service) handleRegistration(request *http.Request) (int, any, error) {
	var registration Registration
	if err := httpapi.DecodeBody(request, maxRegistrationSize, &registration); err != nil {
		return 0, nil, err
	}
	registered, err := s.Register(request.Context(), []Registration{registration})
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, registered[0], nil
}

func (s *Service) handleBulk(request *http.Request) (int, any, error) {
	var bulk Bulk
	if err := httpapi.DecodeBody(request, maxBulkSize, &bulk); err != nil {
		return 0, nil, err
	}
	if bulk.Addresses == nil || len(bulk.Addresses) > MaxBulkLength {
		return 0, nil, httpapi.Invalidf("addresses is missing or has too many entries; expected an array of at most %d", MaxBulkLength)
	}
	registered, err := s.Register(request.Context(), bulk.Addresses)
	return http.StatusOK, Bulk{registered}, err
}

func (s *Service) handleStatus(request *http.Request) (int, any, error) {
	if _, err := httpapi.ParseQuery(request); err != nil {
		return 0, nil, err
	}
	status := Status{Ledgers: make(map[string]LedgerStatus)}
	var batch database.Batch
	// The difference reads two indexes instead of the table.
	batch.Query(database.ScanInto(&status.CustomerAddressCount),
		`SELECT (SELECT COUNT(*) FROM deposit_addresses) - (SELECT COUNT(*) FROM deposit_addresses WHERE customer_id = '')`)
	states := make(map[string]*scanState)
	for _, ledger := range s.Client.Ledgers() {
		states[ledger.ID()] = s.queryScanState(&batch, ledger.ID())
	}
	if err := s.DB.Read(request.Context(), &batch); err != nil {
		return 0, nil, err
	}
	for ledgerID, state := range states {
		status.Ledgers[ledgerID] = state.buildStatus()
	}
	return http.StatusOK, status, nil
}
