package replica

import (
	"cmp"
	"context"
	"sync"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// bundleOrder announces the bundles of the sender's proposal at height, from firstIndex on.
type bundleOrder struct {
	height     uint64
	firstIndex uint64
	// isLast is set if no other order precedes the slot.
	isLast     bool
	references []protocol.BodyReference
}

func (o bundleOrder) encode() []byte {
	buffer := protocol.AppendUvarint(protocol.AppendUvarint(nil, o.height), o.firstIndex)
	return bodies.AppendBundleReferences(protocol.AppendBool(buffer, o.isLast), o.references)
}

func decodeBundleOrder(encoded []byte) (bundleOrder, error) {
	reader := protocol.NewReader(encoded)
	order := bundleOrder{
		height:     reader.ReadUvarint("height"),
		firstIndex: reader.ReadUvarint("first_index"),
		isLast:     reader.ReadBool("is_last"),
		references: bodies.ReadBundleReferences(reader, ledger.MaxBlockBundles),
	}
	return order, reader.Finish()
}

// maxOrdersPerProposal exceeds the steps of a draft for block intervals of up to two minutes.
const maxOrdersPerProposal = 128

// prefixExecution executes the bundles that another validator has announced for its proposal. All its
// orders together must fit the limits of one block, so a lie costs at most what an invalid proposal does.
type prefixExecution struct {
	parent   *ledger.State
	proposer protocol.Address
	// lifetime ends once the execution is taken, invalid or obsolete.
	lifetime context.Context
	cancel   context.CancelFunc

	orderMutex sync.Mutex
	orderCount int
	announced  []protocol.BlockItem
	isComplete bool

	// executionMutex is held while bundles execute. Only executeBundleOrders appends to executed.
	executionMutex sync.Mutex
	execution      *ledger.Execution
	executed       []*ledger.Bundle

	// isFinished is used only by executeBundleOrders.
	isFinished bool
}

// receiveBundleOrder accepts one sequence of orders from the validator whose turn it is.
func (r *Replica) receiveBundleOrder(from peer.ID, payload []byte) {
	tip := r.options.Tip.Latest()
	if tip == nil || !r.options.IsExpectedProposer(protocol.PublicKey(from)) {
		return
	}
	order, err := decodeBundleOrder(payload)
	if err != nil || order.height != tip.Height+1 {
		return
	}
	prefix := r.prefix.Load()
	if proposer := protocol.PublicKey(from).Address(); prefix == nil || prefix.parent != tip.State ||
		prefix.proposer != proposer || prefix.isRestartedBy(order) {
		prefix = &prefixExecution{parent: tip.State, proposer: proposer}
		prefix.lifetime, prefix.cancel = context.WithCancel(context.Background())
		if replaced := r.prefix.Swap(prefix); replaced != nil {
			replaced.cancel()
		}
	}
	prefix.addOrder(order)
	select {
	case r.prefixUpdates <- struct{}{}:
	default:
	}
}

// isRestartedBy reports whether order replaces the earlier ones. Only a last order can, and none follows that, so a
// lie costs at most one more execution.
func (p *prefixExecution) isRestartedBy(order bundleOrder) bool {
	p.orderMutex.Lock()
	defer p.orderMutex.Unlock()
	return order.isLast && order.firstIndex == 0 && len(p.announced) > 0 && !p.isComplete
}

func (p *prefixExecution) addOrder(order bundleOrder) {
	p.orderMutex.Lock()
	defer p.orderMutex.Unlock()
	p.orderCount++
	if p.isComplete || p.orderCount > maxOrdersPerProposal || order.firstIndex != uint64(len(p.announced)) ||
		len(p.announced)+len(order.references) > ledger.MaxBlockBundles {
		return
	}
	p.isComplete = order.isLast
	for _, reference := range order.references {
		p.announced = append(p.announced, protocol.BlockItem{Kind: protocol.ItemBundle, Reference: reference})
	}
}

// executeBundleOrders executes announced bundles until ctx ends.
func (r *Replica) executeBundleOrders(ctx context.Context) error {
	for {
		select {
		case <-r.prefixUpdates:
		case <-ctx.Done():
			return nil
		}
		// The check of the proposal reports an error again, if the proposal repeats the mistake.
		if prefix := r.prefix.Load(); prefix != nil && !prefix.isFinished {
			// The fetch of a withheld body ends only with prefix.lifetime.
			stopWatching := context.AfterFunc(ctx, prefix.cancel)
			isComplete, err := r.extendPrefix(prefix)
			stopWatching()
			prefix.isFinished = isComplete || err != nil
		}
	}
}

// extendPrefix executes the announced bundles that prefix has not yet executed.
func (r *Replica) extendPrefix(prefix *prefixExecution) (isComplete bool, err error) {
	prefix.orderMutex.Lock()
	announced := prefix.announced
	isComplete = prefix.isComplete
	prefix.orderMutex.Unlock()
	if len(announced) == len(prefix.executed) && !isComplete {
		return false, nil
	}
	if err := prefix.parent.Limits().CheckItems(&ledger.BlockItems{Bundles: announced}); err != nil {
		return false, err
	}
	if r.hasDiskShortage() { // The bodies of an announcement are stored even if its proposal is rejected.
		if err := r.checkUnexpectedBundles(prefix.parent, announced, prefix.proposer); err != nil {
			return false, err
		}
	}
	// No pool writes the bodies of a long announcement, so each step's are synced during the next step.
	waitForSync := func() error { return nil }
	for {
		remaining := announced[len(prefix.executed):]
		step := r.selectForPrefixStep(remaining)
		isFinalStep := len(step) == len(remaining)
		stepErr := r.executePrefixStep(prefix, step, isFinalStep && isComplete)
		if err := cmp.Or(stepErr, waitForSync()); err != nil || isFinalStep {
			return isComplete, err
		}
		waitForSync = r.startBodySync(&ledger.Block{Bundles: prefix.executed[len(prefix.executed)-len(step):]})
	}
}

func (r *Replica) executePrefixStep(prefix *prefixExecution, bundles []protocol.BlockItem, isLast bool) error {
	maxSignatures := prefix.parent.Limits().MaxSignatures
	for _, bundle := range prefix.executed {
		maxSignatures -= bundle.SignatureCount()
	}
	// No vote waits for this fetch, so it needs no timeout.
	resolved, err := r.options.Bodies.ResolveProposal(prefix.lifetime, &ledger.BlockItems{Bundles: bundles},
		prefix.proposer, maxSignatures)
	if err != nil {
		return err
	}
	defer r.earlyExecution.startMeasurement()()
	return prefix.executeBundles(resolved.Bundles, isLast)
}

func (p *prefixExecution) executeBundles(bundles []*ledger.Bundle, isLast bool) error {
	p.executionMutex.Lock()
	defer p.executionMutex.Unlock()
	if err := p.lifetime.Err(); err != nil {
		return err
	}
	if p.execution == nil {
		p.execution = p.parent.StartExecution()
	}
	if err := p.execution.AddBundles(bundles); err != nil {
		p.cancel()
		return err
	}
	p.executed = append(p.executed, bundles...)
	if isLast {
		p.execution.HashChanges()
	} else {
		p.execution.HashAppended()
	}
	return nil
}

// isFor reports whether p belongs to a proposal of proposer on top of parent. p may be nil.
func (p *prefixExecution) isFor(parent *ledger.State, proposer protocol.Address) bool {
	return p != nil && p.parent == parent && p.proposer == proposer
}

// countExecuted returns the bundleCount that takeExecution would return for a block of bundles. p may be nil.
func (p *prefixExecution) countExecuted(
	parent *ledger.State, proposer protocol.Address, bundles []protocol.BlockItem,
) int {
	if !p.isFor(parent, proposer) {
		return 0
	}
	p.executionMutex.Lock()
	defer p.executionMutex.Unlock()
	if !p.isPrefixOf(len(bundles), func(index int) protocol.BodyReference { return bundles[index].Reference }) {
		return 0
	}
	return len(p.executed)
}

// isPrefixOf reports whether the execution is usable for a block with the given bundles. It requires p.executionMutex.
func (p *prefixExecution) isPrefixOf(bundleCount int, getReference func(index int) protocol.BodyReference) bool {
	for index, bundle := range p.executed {
		if index == bundleCount || bundle.Reference != getReference(index) {
			return false
		}
	}
	return p.lifetime.Err() == nil
}

// takeExecution returns an execution of the first bundleCount bundles of block, or nil. p may be nil.
func (p *prefixExecution) takeExecution(
	parent *ledger.State, block *ledger.Block,
) (_ *ledger.Execution, bundleCount int) {
	if !p.isFor(parent, block.Proposer) {
		return nil, 0
	}
	p.executionMutex.Lock()
	defer p.executionMutex.Unlock()
	defer p.cancel()
	if !p.isPrefixOf(len(block.Bundles), func(index int) protocol.BodyReference { return block.Bundles[index].Reference }) {
		return nil, 0
	}
	return p.execution, len(p.executed)
}
