package simulation_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

type faultKind string

const (
	faultPause   faultKind = "pause"
	faultRestart faultKind = "graceful restart"
	faultCrash   faultKind = "process crash"
	// faultHostCrash closes no connection until the host returns.
	faultHostCrash faultKind = "host crash"
	faultOldDisk   faultKind = "crash and old disk"
	faultEmptyDisk faultKind = "crash and empty disk"
	faultIsolation faultKind = "isolation"
	// These three affect the links between the first server and the others.
	faultCutLinks    faultKind = "cut links"
	faultCutOutbound faultKind = "cut outbound links"
	faultCutInbound  faultKind = "cut inbound links"
)

// fault affects servers from offset for duration.
type fault struct {
	kind        faultKind
	serverNames []string
	// ledgerIndex is the ledger by whose slots the fault is timed.
	ledgerIndex int
	offset      time.Duration
	duration    time.Duration
	// backupOffset is when the disk of faultOldDisk is copied.
	backupOffset time.Duration
	// deletedPaths has, by server name, what the operator deletes in the data directory before the restart.
	deletedPaths map[string][]string
	// isOutage means that the fault may stop a ledger, or all gateways or relayers.
	isOutage bool
	// recoveryOffset is when the servers take part again, so that another fault is the only one.
	recoveryOffset time.Duration
}

func (f fault) String() string {
	return fmt.Sprintf("%s of %s for %.3f s", f.kind, strings.Join(f.serverNames, ", "), f.duration.Seconds())
}

func (f fault) isLinkFault() bool {
	return f.kind == faultCutLinks || f.kind == faultCutOutbound || f.kind == faultCutInbound
}

func (f fault) affectsValidator() bool { return strings.Contains(f.serverNames[0], "/validator/") }

func (f fault) restartsServers() bool {
	return !f.isLinkFault() && f.kind != faultPause && f.kind != faultIsolation
}

// drawFaults draws consecutive faults. The first wallets finish before any.
func (p planner) drawFaults() {
	for earliest := loadStart + 20*time.Second; ; {
		ledgerIndex := p.IntN(2)
		startOffset := p.drawSlotPhase(earliest, ledgerIndex)
		minDuration := drawElement(p, 100*time.Millisecond, 2*time.Second, 8*time.Second, 20*time.Second)
		endOffset := p.drawSlotPhase(startOffset+minDuration, ledgerIndex)
		validators := p.drawValidatorOrder(ledgerIndex, startOffset, endOffset)
		drawn := p.drawFaultTarget(validators)
		if p.prunesEverywhere() {
			drawn = p.adaptToPruning(drawn, validators[0], startOffset)
		}
		drawn.ledgerIndex = ledgerIndex
		drawn.offset = startOffset
		drawn.duration = endOffset - startOffset
		drawn.backupOffset = p.drawDuration(time.Second, drawn.offset)
		drawn.recoveryOffset = drawn.getRepairOffset() + drawn.getRecoveryTime(blockIntervals[ledgerIndex])
		if drawn.offset+drawn.duration > loadEnd {
			return
		}
		p.faults = append(p.faults, drawn)
		earliest = drawn.recoveryOffset
	}
}

// adaptToPruning wipes validatorName in half of the faults after which only a snapshot can restore it. Gateway 0 keeps
// its disk, and it never lies, so that one archive remains.
func (p planner) adaptToPruning(drawn fault, validatorName string, offset time.Duration) fault {
	switch {
	case offset > historyRetention+2*blockIntervals[1] && p.IntN(2) == 0:
		return fault{kind: drawElement(p, faultEmptyDisk, faultEmptyDisk, faultOldDisk), serverNames: []string{validatorName}}
	case drawn.serverNames[0] == getGatewayName(0) && (drawn.kind == faultEmptyDisk || drawn.kind == faultOldDisk):
		drawn.kind = faultCrash
	}
	return drawn
}

// getRepairOffset returns the end of the fault, or of the TCP retransmission timeout that has grown during it.
func (f fault) getRepairOffset() time.Duration {
	if f.isLinkFault() || f.kind == faultIsolation || f.kind == faultHostCrash {
		return f.offset + 2*f.duration
	}
	return f.offset + f.duration
}

func (f fault) getRecoveryTime(blockInterval time.Duration) time.Duration {
	recoveryTime := 5 * time.Second
	if f.affectsValidator() && f.restartsServers() {
		recoveryTime += 3 * blockInterval // The signing fence passes.
	} else if f.affectsValidator() && f.isOutage {
		recoveryTime += blockInterval
	}
	return recoveryTime
}

// drawValidatorOrder shuffles a ledger's validators. Two times in three, it starts with the proposer of the slot
// after startOffset or endOffset. Proposers follow the order of their addresses until a set change or a skipped slot.
func (p planner) drawValidatorOrder(ledgerIndex int, startOffset, endOffset time.Duration) []string {
	names := p.shuffleNames(p.validatorCounts[ledgerIndex], func(index int) string { return getValidatorName(ledgerIndex, index) })
	proposers := slices.SortedFunc(slices.Values(names), func(left, right string) int {
		return bytes.Compare(new(p.deriveKey(left).Address())[:], new(p.deriveKey(right).Address())[:])
	})
	offset := drawElement(p, startOffset, endOffset, p.drawDuration(loadStart, loadEnd))
	proposerIndex := slices.Index(names, proposers[int((offset-slotMargin)/blockIntervals[ledgerIndex])%len(names)])
	return slices.Concat(names[proposerIndex:], names[:proposerIndex])
}

func (p planner) drawFaultTarget(validators []string) fault {
	gateways := p.shuffleNames(gatewayCount, getGatewayName)
	relayers := p.shuffleNames(relayerCount, getRelayerName)
	toleratedCount := (len(validators) - 1) / 3
	hostKind := drawElement(p, faultPause, faultPause, faultPause, faultRestart, faultCrash, faultHostCrash, faultOldDisk, faultEmptyDisk, faultIsolation)
	linkKind := drawElement(p, faultCutLinks, faultCutOutbound, faultCutInbound)
	outageKind := drawElement(p, faultPause, faultCrash, faultHostCrash, faultIsolation)
	switch percentile := p.IntN(100); {
	case percentile < 40:
		return fault{kind: hostKind, serverNames: validators[:1]}
	case percentile < 60:
		return fault{kind: linkKind, serverNames: validators[:1+toleratedCount]}
	case percentile < 75:
		return fault{kind: hostKind, serverNames: gateways[:1]}
	case percentile < 80:
		return fault{kind: hostKind, serverNames: relayers[:1]}
	case percentile < 88:
		return fault{kind: linkKind, serverNames: []string{drawElement(p, gateways[0], gateways[0], relayers[0]), validators[0]}}
	default:
		return fault{kind: outageKind, isOutage: true, serverNames: drawElement(p, validators, validators, validators[:toleratedCount+1], gateways, relayers)}
	}
}

func (p planner) shuffleNames(count int, getName func(index int) string) (names []string) {
	for _, index := range p.Perm(count) {
		names = append(names, getName(index))
	}
	return names
}

// injectFault returns once the fault has ended.
func (c *cluster) injectFault(injected fault) {
	first := c.servers[injected.serverNames[0]]
	var backupDirectory string
	if injected.kind == faultOldDisk {
		c.sleepUntil(injected.backupOffset)
		backupDirectory = first.copyDisk()
	}
	c.sleepUntil(injected.offset)
	c.recorder.recordEvent("FAULT begins: %s", injected)
	var group sync.WaitGroup
	for _, name := range injected.serverNames {
		target := c.servers[name]
		if injected.kind == faultCutLinks || injected.kind == faultCutOutbound {
			first.host.CutLink(target.host, injected.duration)
		}
		if injected.kind == faultCutLinks || injected.kind == faultCutInbound {
			target.host.CutLink(first.host, injected.duration)
		}
		if injected.kind == faultIsolation || injected.kind == faultHostCrash {
			target.host.Isolate(injected.duration)
		}
		if injected.kind == faultPause {
			target.process.Pause(injected.duration)
		}
		if injected.restartsServers() {
			group.Go(func() { c.restartServer(target, injected, backupDirectory) })
		}
	}
	c.sleepUntil(injected.offset + injected.duration)
	group.Wait()
	c.recorder.recordEvent("FAULT ends: %s", injected)
}

func (c *cluster) restartServer(target *server, injected fault, backupDirectory string) {
	if injected.kind == faultRestart {
		target.stopGracefully()
	}
	target.process.Kill()
	c.sleepUntil(injected.offset + injected.duration)
	switch injected.kind {
	case faultOldDisk:
		target.startProcess(backupDirectory)
	case faultEmptyDisk:
		target.startProcess(c.createDisk())
	default:
		directory := target.moveDisk()
		for _, path := range injected.deletedPaths[target.Name] {
			panicOnError(os.RemoveAll(filepath.Join(directory, path)))
		}
		target.startProcess(directory)
	}
}
