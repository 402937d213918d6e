package validator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/gctuner"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/diskreserve"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// node holds the components of one validator.
type node struct {
	config   *config.Validator
	options  Options
	logger   *slog.Logger
	registry *prometheus.Registry
	clock    *ledgerclock.Clock
	// stop ends all services, and makes its argument the result of Run.
	stop func(error)

	genesis    genesis.View
	key        protocol.PrivateKey
	store      *store.Store
	chain      *consensus.Chain
	signer     *signer.Signer
	peerStates *signer.PeerStateRegistry
	lease      *catchup.SetLease
	mesh       *peer.Mesh
	monitor    *peersync.Monitor
	tip        *chain.Tip
	diskGuard  *diskreserve.Guard
	bodies     *bodies.Cache
	mempool    *mempool.Pool
	relays     *relaypool.Pool
	replica    *replica.Replica

	admission      signerAdmission
	health         healthTracker
	realignmentLog sync.Once
	tipEvaluations prometheus.Counter
	// progress records when the engine started or last advanced. It is nil while the engine is stopped.
	progress atomic.Pointer[progress]

	services []func(context.Context) error
	closers  []io.Closer
}

func (n *node) openComponents() error {
	steps := []func() error{
		n.loadIdentity, n.openStore, n.openLease, n.openChain, n.openSigner, n.openMesh, n.openLedger, n.openArchives, n.openAPI, n.openMetrics,
	}
	for _, openComponent := range steps {
		if err := openComponent(); err != nil {
			return err
		}
	}
	n.services = append(n.services, n.followLedger, n.followVersion, func(ctx context.Context) error {
		gctuner.Run(ctx, n.tip.IsReady)
		return nil
	})
	return nil
}

// closeComponents must follow the end of all services.
func (n *node) closeComponents() error {
	var failures []error
	for _, closer := range slices.Backward(n.closers) {
		if err := closer.Close(); !errors.Is(err, net.ErrClosed) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (n *node) loadIdentity() error {
	document, err := genesis.Load(n.config.GenesisFile)
	if err != nil {
		return err
	}
	if n.genesis, err = document.GetView(n.config.LedgerID); err != nil {
		return err
	}
	// The extra interval keeps a single missed slot from counting as a halt.
	n.health.stallTimeout = n.genesis.Schedule.BlockInterval + n.getStallTimeout()
	n.key, err = keyfile.Read(n.config.KeyFile, keyfile.NewPassphraseSource(n.config.PassphraseFile).Get)
	return err
}

func (n *node) getStandardKey() ed25519.PrivateKey {
	seed := n.key.Seed()
	return ed25519.NewKeyFromSeed(seed[:])
}
