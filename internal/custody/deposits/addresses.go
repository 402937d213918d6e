package deposits

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// MaxBulkLength is the most registrations of one request.
const MaxBulkLength = 10_000

const maxCustomerIDSize = 256

// Registration is a request of POST /v1/addresses, and its response.
type Registration struct {
	// Ledger may be omitted beside Address.
	Ledger string `json:"ledger"`
	// Address is derived from CustomerID if it is omitted.
	Address    string `json:"address"`
	CustomerID string `json:"customer_id,omitempty"`
	// StartHeight is the first block whose deposits are reported. Zero keeps the stored height. For an address that the database
	// lacks it selects the next block, or block 1 if the address is derived and has had a deposit.
	StartHeight uint64 `json:"start_height"`
}

// addressRecord is a row of deposit_addresses.
type addressRecord struct {
	customerID  string
	startHeight uint64
	// isDerived is not stored. It means that the address is the one that the seed gives customerID.
	isDerived bool
	// imported has the blocks whose deposits are part of an imported balance.
	imported eventlog.Ranges
}

// ledgerRegistrations has the valid registrations of one request for one ledger.
type ledgerRegistrations struct {
	ledger    *client.Ledger
	requested map[protocol.Address]addressRecord
	// stored has the records before the request, and written those that it has tried to change.
	stored, written map[protocol.Address]addressRecord
}

var (
	selectAddresses = database.List{
		Query: `SELECT address, customer_id, start_height, imported_heights FROM deposit_addresses WHERE ledger = $1 AND address IN (...)`, Item: "?",
	}
	// upsertAddresses violates a constraint if an address has another customer.
	upsertAddresses = database.List{
		Query: `INSERT INTO deposit_addresses (ledger, address, customer_id, start_height) VALUES ... ON CONFLICT (ledger, address)
			DO UPDATE SET start_height = CASE WHEN excluded.customer_id = deposit_addresses.customer_id THEN excluded.start_height END
			WHERE excluded.start_height < deposit_addresses.start_height OR excluded.customer_id <> deposit_addresses.customer_id`,
		Item: "($1, ?, ?, ?)",
	}
)

// queryAddresses adds the statements that put the records of those of addresses that are registered into the result.
func queryAddresses(batch *database.Batch, ledgerID string, addresses []protocol.Address) map[protocol.Address]addressRecord {
	slices.SortFunc(addresses, protocol.Address.Compare)
	var items []any
	for index := range slices.Compact(addresses) {
		items = append(items, addresses[index][:])
	}
	records := make(map[protocol.Address]addressRecord)
	batch.QueryList(func(row database.Row) error {
		var record addressRecord
		var address, imported []byte
		err := row.Scan(&address, &record.customerID, &record.startHeight, &imported)
		if err == nil && imported != nil {
			err = json.Unmarshal(imported, &record.imported)
		}
		if err == nil {
			records[protocol.Address(address)] = record
		}
		return err
	}, selectAddresses, items, ledgerID)
	return records
}

// Register stores registrations in one transaction, and returns them with all fields. A repetition changes nothing, except
// that it may lower a start height.
func (s *Service) Register(ctx context.Context, registrations []Registration) ([]Registration, error) {
	addresses, failures := make([]protocol.Address, len(registrations)), make([]error, len(registrations))
	isDerived := make([]bool, len(registrations))
	parallel.ForEach(len(registrations), func(index int) {
		r := &registrations[index]
		hasAddress := r.Address != ""
		addresses[index], failures[index] = s.resolveAddress(r)
		isDerived[index] = !hasAddress || (r.StartHeight == 0 && s.Seed != nil && s.Seed.DeriveKey(r.CustomerID).Address() == addresses[index])
	})
	groups := make(map[string]*ledgerRegistrations)
	for index, registration := range registrations {
		err := failures[index]
		if err == nil {
			err = s.addToGroup(groups, registration, addresses[index], isDerived[index])
		}
		if err != nil && len(registrations) > 1 {
			return nil, httpapi.Invalidf("addresses[%d]: %v", index, err)
		} else if err != nil {
			return nil, err
		}
	}
	err := s.storeGroups(ctx, groups)
	if errors.Is(err, database.ErrConstraint) { // A concurrent request has registered an address, which the next read finds.
		err = s.storeGroups(ctx, groups)
	}
	if err != nil {
		return nil, err
	}
	for index := range registrations {
		registrations[index].StartHeight = groups[registrations[index].Ledger].stored[addresses[index]].startHeight
	}
	return registrations, nil
}

// storeGroups writes what is new in groups, and sets their stored records to the result. With a refusal it has written nothing.
func (s *Service) storeGroups(ctx context.Context, groups map[string]*ledgerRegistrations) error {
	var reads, writes database.Batch
	for _, group := range groups {
		group.stored, group.written = queryAddresses(&reads, group.ledger.ID(), slices.Collect(maps.Keys(group.requested))), nil
	}
	if err := s.DB.Read(ctx, &reads); err != nil {
		return err
	}
	// A fixed order of rows keeps concurrent requests from deadlocking.
	for _, ledgerID := range slices.Sorted(maps.Keys(groups)) {
		if err := s.addRegistrationWrites(ctx, &writes, groups[ledgerID]); err != nil {
			return err
		}
	}
	if err := s.DB.Write(ctx, &writes); err != nil {
		return err
	}
	for _, group := range groups {
		maps.Copy(group.stored, group.written)
	}
	return nil
}

// resolveAddress validates registration, and sets its Ledger and Address.
func (s *Service) resolveAddress(registration *Registration) (address protocol.Address, err error) {
	if registration.CustomerID != "" {
		if err := httpapi.CheckIdentifier("customer_id", registration.CustomerID, maxCustomerIDSize); err != nil {
			return address, err
		}
	}
	switch {
	case registration.Address != "" && registration.Ledger == "":
		registration.Ledger, address, err = protocol.ParseAnyAddress("address", registration.Address)
	case registration.Address != "":
		address, err = protocol.ParseAddress("address", registration.Ledger, registration.Address)
	case registration.CustomerID == "" || registration.Ledger == "":
		err = httpapi.Invalidf("expected an address to register, or a customer_id and a ledger to derive one")
	case s.Seed == nil:
		err = httpapi.Invalidf("the service cannot derive an address, because its configuration has no deposits.seed_file")
	default:
		address = s.Seed.DeriveKey(registration.CustomerID).Address()
	}
	if err != nil {
		return address, err
	}
	ledger, err := s.Client.GetLedger(registration.Ledger)
	if err != nil {
		return address, httpapi.Invalidf("%v", err)
	}
	registration.Ledger, registration.Address = ledger.ID(), protocol.FormatAddress(ledger.ID(), address)
	return address, nil
}

func (s *Service) addToGroup(
	groups map[string]*ledgerRegistrations, registration Registration, address protocol.Address, isDerived bool,
) (err error) {
	group := groups[registration.Ledger]
	if group == nil {
		group = &ledgerRegistrations{requested: make(map[protocol.Address]addressRecord)}
		group.ledger, err = s.Client.GetLedger(registration.Ledger)
		groups[registration.Ledger] = group
	}
	if earlier, isListed := group.requested[address]; isListed &&
		(earlier.customerID != registration.CustomerID || earlier.startHeight != registration.StartHeight) {
		return httpapi.Invalidf("address %s is listed twice, with another customer_id or start_height", registration.Address)
	}
	group.requested[address] = addressRecord{customerID: registration.CustomerID, startHeight: registration.StartHeight, isDerived: isDerived}
	return err
}

func (g *ledgerRegistrations) checkCustomer(address protocol.Address) error {
	if stored, isStored := g.stored[address]; isStored && stored.customerID != g.requested[address].customerID {
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeConflict, "address %s is registered with customer_id %s",
			protocol.FormatAddress(g.ledger.ID(), address), protocol.QuoteText(stored.customerID))
	}
	return nil
}

// addRegistrationWrites adds the statements that store what is new in group, request its blocks, and fill group.written.
func (s *Service) addRegistrationWrites(ctx context.Context, batch *database.Batch, group *ledgerRegistrations) error {
	var changed []protocol.Address
	var highestHeight uint64
	for address, requested := range group.requested {
		if err := group.checkCustomer(address); err != nil {
			return err
		}
		stored, isStored := group.stored[address]
		if !isStored || (requested.startHeight != 0 && requested.startHeight < stored.startHeight) {
			changed, highestHeight = append(changed, address), max(highestHeight, requested.startHeight)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	nextHeight, err := s.getNextHeight(ctx, group.ledger, highestHeight)
	if err != nil {
		return err
	}
	slices.SortFunc(changed, protocol.Address.Compare)
	derivedHeights, err := group.findDerivedHeights(ctx, changed, nextHeight)
	if err != nil {
		return err
	}
	var items []any
	lowestHeight := nextHeight
	for _, address := range changed {
		requested := group.requested[address]
		startHeight := cmp.Or(requested.startHeight, derivedHeights[address], nextHeight)
		items, lowestHeight = append(items, address[:], requested.customerID, int64(startHeight)), min(lowestHeight, startHeight)
	}
	batch.QueryList(nil, upsertAddresses, items, group.ledger.ID())
	requestScan(batch, group.ledger.ID(), lowestHeight)
	group.written = queryAddresses(batch, group.ledger.ID(), changed)
	return nil
}

// findDerivedHeights returns a start height before every deposit for those of addresses that are derived and have none. The database
// may have lost such an address after it was given out. A sweep leaves a remainder, so an address without a balance has had no deposit.
func (g *ledgerRegistrations) findDerivedHeights(
	ctx context.Context, addresses []protocol.Address, nextHeight uint64,
) (map[protocol.Address]uint64, error) {
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address protocol.Address) bool {
		return !g.requested[address].isDerived || g.requested[address].startHeight != 0
	})
	heights := make(map[protocol.Address]uint64, len(addresses))
	if len(addresses) == 0 {
		return heights, nil
	}
	accounts, err := g.ledger.GetManyBalances(ctx, addresses)
	for index, balances := range accounts {
		if heights[addresses[index]] = min(nextHeight, balances.Height+1); len(balances.Coins) > 0 {
			heights[addresses[index]] = 1
		}
	}
	return heights, err
}

// getNextHeight returns a height that is at most that of the next block. It refuses a startHeight that cannot be reached yet.
func (s *Service) getNextHeight(ctx context.Context, ledger *client.Ledger, startHeight uint64) (nextHeight uint64, _ error) {
	err := s.DB.Query(ctx, database.ScanInto(&nextHeight), `SELECT next_height FROM deposit_scans WHERE ledger = $1`, ledger.ID())
	if err != nil || (nextHeight > 0 && startHeight <= nextHeight) {
		return nextHeight, err
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return 0, err
	}
	return tip.Height() + 1, ledger.CheckStartHeight(tip, "start_height", startHeight)
}

// QueryIsRegistered adds the statement that sets isRegistered if address is registered.
func QueryIsRegistered(batch *database.Batch, ledgerID string, address protocol.Address, isRegistered *bool) {
	batch.Query(database.ScanInto(isRegistered), `SELECT TRUE FROM deposit_addresses WHERE ledger = $1 AND address = $2`, ledgerID, address[:])
}

// ImportAddress adds the statements that register address without a customer, for the blocks from startHeight on that are
// not in credited. Those stay excluded if a later registration lowers the start height.
func ImportAddress(batch *database.Batch, ledgerID string, address protocol.Address, startHeight uint64, credited eventlog.Ranges) error {
	encoded, err := json.Marshal(credited)
	if err != nil {
		return fmt.Errorf("encode the credited heights: %w", err)
	}
	batch.Exec(`INSERT INTO deposit_addresses VALUES ($1, $2, '', $3, $4) ON CONFLICT DO NOTHING`, ledgerID, address[:], int64(startHeight), string(encoded))
	requestScan(batch, ledgerID, startHeight)
	return nil
}

// requestScan adds the statement that has every block from firstHeight on read again.
func requestScan(batch *database.Batch, ledgerID string, firstHeight uint64) {
	batch.Exec(`INSERT INTO deposit_scan_requests VALUES ($1, $2, $3)`, ledgerID, events.GenerateToken(), int64(firstHeight))
}
