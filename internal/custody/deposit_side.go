package custody

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/custody/exchangeimport"
	"github.com/proofrelay/proofrelay/internal/custody/sweeps"
	"github.com/proofrelay/proofrelay/internal/custody/webhooks"
	"github.com/proofrelay/proofrelay/internal/custody/withdrawals"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	defaultSweepInterval  = time.Minute
	minSweepInterval      = 100 * time.Millisecond
	backlogMetricInterval = 5 * time.Second
)

// depositConfig has the sections of custody.toml that concern incoming funds.
type depositConfig struct {
	Deposits struct {
		// SeedFile is a key file, with the passphrase of the hot wallet's.
		SeedFile string `toml:"seed_file,omitempty"`
		// FirstHeights is deposits.Service.FirstHeights.
		FirstHeights map[string]uint64 `toml:"first_heights,omitempty"`
	} `toml:"deposits,omitempty"`
	Sweep struct {
		Interval tomlfile.Duration            `toml:"interval,omitempty"`
		Ledgers  map[string]ledgerSweepConfig `toml:"ledgers,omitempty"`
	} `toml:"sweep,omitempty"`
	Webhook struct {
		URL        string `toml:"url,omitempty"`
		SecretFile string `toml:"secret_file,omitempty"`
	} `toml:"webhook,omitempty"`
	Import struct {
		// ExchangeDatabase is a file or a postgres:// URL.
		ExchangeDatabase string `toml:"exchange_database,omitempty"`
		Ledger           string `toml:"ledger,omitempty"`
	} `toml:"import,omitempty"`
}

type ledgerSweepConfig struct {
	MinAmounts    map[string]protocol.Amount `toml:"min_amounts,omitempty"`
	ColdAddress   string                     `toml:"cold_address,omitempty"`
	MaxHotAmounts map[string]protocol.Amount `toml:"max_hot_amounts,omitempty"`
}

var depositSchemas = []database.Schema{deposits.Schema, exchangeimport.Schema}

func (c *depositConfig) listColdAddresses() (addresses []string) {
	for _, sweep := range c.Sweep.Ledgers {
		if sweep.ColdAddress != "" {
			addresses = append(addresses, sweep.ColdAddress)
		}
	}
	return addresses
}

// addDepositSide adds the routes and the loops of addresses, events, sweeps and webhooks.
func (s *service) addDepositSide(ctx context.Context) error {
	receiver := &deposits.Service{DB: s.db, Client: s.client, HotAddress: s.hotAddress, FirstHeights: s.config.Deposits.FirstHeights}
	for ledgerID := range receiver.FirstHeights {
		if _, err := s.client.GetLedger(ledgerID); err != nil {
			return fmt.Errorf("deposits.first_heights: %w", err)
		}
	}
	if path := s.config.Deposits.SeedFile; path != "" {
		key, err := keyfile.Read(s.config.resolvePath(path), keyfile.NewPassphraseSource(s.config.PassphraseFile).Get)
		if err != nil {
			return fmt.Errorf("deposits.seed_file: %w", err)
		}
		receiver.Seed = deposits.NewSeed(key)
	}
	if err := errors.Join(s.addSweeps(receiver), s.addWebhook()); err != nil {
		return err
	}
	receiver.AddRoutes(s.router)
	events.AddRoutes(s.router, s.db)
	for _, ledger := range s.client.Ledgers() {
		scanner := receiver.NewScanner(ledger, s.logger, s.registerer)
		s.addLoop("deposits/"+ledger.ID(), scanner.FollowTip)
		s.addLoop("rescan/"+ledger.ID(), scanner.ScanEarlierBlocks)
	}
	if err := deposits.BindSeed(ctx, s.db, receiver.Seed); err != nil {
		return err
	}
	if err := s.importExchange(ctx); err != nil {
		return fmt.Errorf("import.exchange_database: %w", err)
	}
	return nil
}

func (s *service) importExchange(ctx context.Context) error {
	source, ledgerID := s.config.Import.ExchangeDatabase, s.config.Import.Ledger
	switch {
	case source == "" && ledgerID == "":
		return nil
	case source == "" || ledgerID == "":
		return errors.New("it and import.ledger need each other")
	case s.config.Withdrawals.EarlierPayments.Program != withdrawals.ProgramExchange:
		return fmt.Errorf("set withdrawals.earlier_payments.program to %q, so that no withdrawal is paid again", withdrawals.ProgramExchange)
	case !database.IsURL(source):
		source = s.config.resolvePath(source)
	}
	ledger, ledgerErr := s.client.GetLedger(ledgerID)
	hotKey, keyErr := protocol.GetSignerKey(s.signer)
	if err := cmp.Or(ledgerErr, keyErr); err != nil {
		return err
	}
	isImported, err := exchangeimport.ImportOnce(ctx, s.db, source, ledger, hotKey)
	if isImported && err == nil {
		s.logger.Info("imported the example exchange's database", "ledger", ledger.ID())
	}
	return err
}

func (s *service) parseColdAddresses() (map[string]protocol.Address, error) {
	addresses := make(map[string]protocol.Address)
	for ledgerID, sweep := range s.config.Sweep.Ledgers {
		ledger, err := s.client.GetLedger(ledgerID)
		switch {
		case err != nil:
		case ledger.ID() != ledgerID:
			err = fmt.Errorf("expected the spelling %s", ledger.ID())
		case (sweep.ColdAddress == "") != (len(sweep.MaxHotAmounts) == 0):
			err = errors.New("cold_address and max_hot_amounts need each other")
		case sweep.ColdAddress != "":
			addresses[ledgerID], err = protocol.ParseAddress("cold_address", ledgerID, sweep.ColdAddress)
			if err == nil && (addresses[ledgerID] == s.hotAddress || addresses[ledgerID] == protocol.Address{}) {
				err = errors.New("cold_address is the hot wallet or the all-zero address")
			}
		}
		if err != nil {
			return nil, fmt.Errorf("[sweep.ledgers.%s]: %w", ledgerID, err)
		}
	}
	return addresses, nil
}

func (s *service) addSweeps(receiver *deposits.Service) error {
	interval := cmp.Or(s.config.Sweep.Interval.Duration, defaultSweepInterval)
	if interval < minSweepInterval {
		return fmt.Errorf("sweep.interval is %s, expected at least %s", interval, minSweepInterval)
	}
	coldAddresses, err := s.parseColdAddresses()
	if err != nil {
		return err
	}
	for _, ledger := range s.client.Ledgers() {
		config := s.config.Sweep.Ledgers[ledger.ID()]
		sweeper := &sweeps.Sweeper{
			DB: s.db, Ledger: ledger, Logger: s.logger, HotAddress: s.hotAddress, Interval: interval, MinAmounts: config.MinAmounts,
			Seed: receiver.Seed, HotSigner: s.signer, ColdAddress: coldAddresses[ledger.ID()], MaxHotAmounts: config.MaxHotAmounts,
			SumUnpaid: s.withdrawals.SumUnpaid,
		}
		if sweeper.Seed != nil {
			s.addQueueLoops(sweeper.GetQueue(), sweeper.SweepDeposits)
		}
		if config.ColdAddress != "" {
			s.addLoop("cold/"+ledger.ID(), sweeper.SweepExcess)
		}
	}
	return nil
}

func (s *service) addWebhook() error {
	config := s.config.Webhook
	if (config.URL == "") != (config.SecretFile == "") {
		return errors.New("webhook.url and webhook.secret_file need each other")
	} else if config.URL == "" {
		return nil
	}
	secrets, err := textfile.ReadFile(s.config.resolvePath(config.SecretFile))
	if err != nil {
		return fmt.Errorf("webhook.secret_file: %w", err)
	}
	sender, err := webhooks.NewSender(s.db, config.URL, strings.Fields(string(secrets)), s.logger)
	if err == nil {
		s.addQueueLoops(sender.Queue, sender.SendEvents)
	}
	return err
}

// addQueueLoops adds runTasks, and a loop that measures the backlog of its queue.
func (s *service) addQueueLoops(queue events.Queue, runTasks func(context.Context) error) {
	backlogAge := promauto.With(s.registerer).NewGauge(prometheus.GaugeOpts{
		Name: "proofrelay_custody_queue_age_seconds", Help: "Age of the oldest event that is not yet swept, or not yet delivered by webhook.",
		ConstLabels: prometheus.Labels{"queue": queue.Name},
	})
	s.addLoop(queue.Name, runTasks)
	s.addLoop(queue.Name+"/metrics", func(ctx context.Context) error {
		return poll.RepeatStep(ctx, backlogMetricInterval, func() (bool, error) {
			age, err := queue.GetBacklogAge(ctx)
			if err == nil {
				backlogAge.Set(age.Seconds())
			}
			return false, err
		})
	})
}
