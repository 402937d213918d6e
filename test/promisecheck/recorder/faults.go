package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
)

// injectFaults runs independent fault sequences on both ledgers, the gateways and the relayers, while
// governance changes the validator sets.
func (r *run) injectFaults(ctx context.Context) error {
	ledgersDone := make(chan struct{})
	return runConcurrently(ctx,
		func(ctx context.Context) error {
			defer close(ledgersDone)
			return r.forEachLedger(ctx, (*ledger).injectFaults)
		},
		func(ctx context.Context) error {
			return r.forEachLedger(ctx, func(l *ledger, ctx context.Context) error { return l.changeValidatorSets(ctx, ledgersDone) })
		},
		func(ctx context.Context) error { return r.injectGatewayFaults(ctx, ledgersDone) },
		func(ctx context.Context) error { return r.injectRelayerFaults(ctx, ledgersDone) })
}

// injectGatewayFaults wipes and kills the second gateway. It only pauses the first, which must therefore
// lose no submission.
func (r *run) injectGatewayFaults(ctx context.Context, done <-chan struct{}) error {
	random := rand.New(rand.NewPCG(r.Seed, uint64(len(r.ledgers))+1))
	interval := max(r.BlockIntervals[0], r.BlockIntervals[1])
	gateways := r.ledgers[0].gateways
	for round := 0; ; round++ {
		select {
		case <-done:
			return nil
		case <-time.After(3*time.Second + drawDuration(random, 3*interval)):
		}
		duration := drawDuration(random, 2*interval)
		action := []string{"wipe", "pause", "kill"}[round%3]
		r.ledgers[0].addFault(action+" a gateway", 1, duration)
		if action == "pause" {
			pauseProcesses(ctx, listProcesses(gateways[:1]), duration)
			continue
		}
		gateways[1].Kill()
		sleepFor(ctx, duration)
		if action == "wipe" {
			if err := os.RemoveAll(gateways[1].GetDataDirectory()); err != nil {
				return err
			}
		}
		if err := r.restartGateway(1); err != nil {
			return err
		}
	}
}

func (r *run) restartGateway(index int) error {
	for _, l := range r.ledgers {
		restart := record.Restart{Endpoint: l.gateways[index].Index, Time: time.Now()}
		l.withLock(func() { l.Restarts = append(l.Restarts, restart) })
	}
	return r.ledgers[0].gateways[index].Start()
}

// injectRelayerFaults alternately kills and pauses some or all relayers.
func (r *run) injectRelayerFaults(ctx context.Context, done <-chan struct{}) error {
	random := rand.New(rand.NewPCG(r.Seed, uint64(len(r.ledgers))))
	interval := max(r.BlockIntervals[0], r.BlockIntervals[1])
	for round := 0; ; round++ {
		select {
		case <-done:
			return nil
		case <-time.After(interval + drawDuration(random, 3*interval)):
		}
		targets := r.relayers
		duration := drawDuration(random, 3*interval)
		if round%3 == 2 {
			targets = targets[1:]
		}
		if round%2 == 1 {
			r.ledgers[0].addFault("pause relayers", len(targets), duration)
			pauseProcesses(ctx, targets, duration)
			continue
		}
		r.ledgers[0].addFault("kill relayers", len(targets), duration)
		killProcesses(targets)
		sleepFor(ctx, duration)
		if err := startProcesses(targets); err != nil {
			return err
		}
	}
}

// fault is one outage of validators.
type fault struct {
	name    string
	targets []*cluster.Endpoint
	isPause bool
	// peers, if set, are cut off from targets, and every process keeps running.
	peers []*cluster.Endpoint
	// wiped and rolledBack are subsets of targets.
	wiped, rolledBack []*cluster.Endpoint
}

// listFaults returns each kind of fault once. Only a fixed minority ever loses its disk: more than that is
// outside the trust model, and can need an operator.
func (l *ledger) listFaults(random *rand.Rand) []fault {
	count := l.getFaultTolerance()
	drawMinority := func() []*cluster.Endpoint { return l.validators[random.IntN(len(l.validators)-count+1):][:count] }
	lastMinority := l.validators[len(l.validators)-count:]
	half := len(l.validators) / 2
	faults := []fault{
		{name: "kill a minority of", targets: drawMinority()},
		{name: "pause a minority of", targets: drawMinority(), isPause: true},
		{name: "wipe a minority of", targets: lastMinority, wiped: lastMinority},
		{name: "roll back a minority of", targets: lastMinority, rolledBack: lastMinority},
		{name: "pause all of", targets: l.validators, isPause: true},
		{name: "kill all of", targets: l.validators},
		{name: "kill all and wipe a minority of", targets: l.validators, wiped: lastMinority},
		{name: "isolate a minority of", targets: l.validators[:count], peers: l.validators[count:]},
		{name: "split into halves", targets: l.validators[:half], peers: l.validators[half:]},
		{name: "cut some links of", targets: l.validators[:1], peers: lastMinority},
	}
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	return faults
}

func (l *ledger) injectFaults(ctx context.Context) error {
	random := rand.New(rand.NewPCG(l.run.Seed, uint64(l.index)))
	deadline := time.Now().Add(l.run.MinimumDuration)
	for round := 0; ; round++ {
		for _, next := range l.listFaults(random) {
			if round > 0 && time.Now().After(deadline) {
				return nil
			}
			if err := l.injectFault(ctx, next, random); err != nil {
				return err
			}
		}
	}
}

// injectFault returns once every validator has a block that was finalized after the outage.
func (l *ledger) injectFault(ctx context.Context, next fault, random *rand.Rand) error {
	if len(next.rolledBack) > 0 {
		if err := l.backUpDisks(ctx, next.rolledBack); err != nil {
			return err
		}
	}
	// The previous wait ended just after a block, so this delay often ends while the next one is being decided.
	sleepFor(ctx, l.BlockInterval-drawDuration(random, min(l.BlockInterval, 500*time.Millisecond)))
	duration := drawDuration(random, min(8*l.BlockInterval, 16*time.Second))
	if next.peers != nil {
		duration += l.BlockInterval // A partition between two slots would test little.
	}
	l.addFault(next.name+" "+l.ID, len(next.targets), duration)
	if next.peers != nil {
		next.setLinksBlocked(true)
		sleepFor(ctx, duration)
		next.setLinksBlocked(false)
		return l.waitForNewBlock(ctx)
	}
	if next.isPause {
		pauseProcesses(ctx, listProcesses(next.targets), duration)
		return l.waitForNewBlock(ctx)
	}
	killProcesses(listProcesses(next.targets))
	sleepFor(ctx, duration)
	if err := l.restartValidators(next); err != nil {
		return err
	}
	return l.waitForNewBlock(ctx)
}

func (f fault) setLinksBlocked(isBlocked bool) {
	for _, target := range f.targets {
		for _, peer := range f.peers {
			target.SetLinkBlocked(peer, isBlocked)
		}
	}
}

// backUpDisks copies the directories of stopped validators, and waits until the copies are two blocks old.
func (l *ledger) backUpDisks(ctx context.Context, validators []*cluster.Endpoint) error {
	killProcesses(listProcesses(validators))
	for _, validator := range validators {
		if err := os.CopyFS(getBackupDirectory(validator), os.DirFS(validator.GetDataDirectory())); err != nil {
			return err
		}
	}
	height := l.getHeight()
	if err := l.restartValidators(fault{targets: validators}); err != nil {
		return err
	}
	return l.waitForValidatorHeights(ctx, height+2)
}

func getBackupDirectory(validator *cluster.Endpoint) string {
	return validator.GetDataDirectory() + ".backup"
}

func (l *ledger) restartValidators(ended fault) error {
	isDiskReplaced := map[int]bool{}
	var err error
	for _, validator := range ended.wiped {
		isDiskReplaced[validator.Index] = true
		err = errors.Join(err, os.RemoveAll(validator.GetDataDirectory()))
	}
	for _, validator := range ended.rolledBack {
		isDiskReplaced[validator.Index] = true
		err = errors.Join(err, os.RemoveAll(validator.GetDataDirectory()), os.Rename(getBackupDirectory(validator), validator.GetDataDirectory()))
	}
	for _, validator := range ended.targets {
		restart := record.Restart{Endpoint: validator.Index, Time: time.Now(), DiskReplaced: isDiskReplaced[validator.Index]}
		l.withLock(func() { l.Restarts = append(l.Restarts, restart) })
		err = errors.Join(err, validator.Start())
	}
	return err
}

func (l *ledger) addFault(name string, processCount int, duration time.Duration) {
	l.run.Logger.Info(name, "processes", processCount, "duration", duration.Round(time.Millisecond))
	l.withLock(func() { l.Faults = append(l.Faults, record.Fault{Name: name, Start: time.Now(), Duration: duration}) })
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func listProcesses(validators []*cluster.Endpoint) (processes []*cluster.Process) {
	for _, validator := range validators {
		processes = append(processes, validator.Process)
	}
	return processes
}

func startProcesses(processes []*cluster.Process) (err error) {
	for _, process := range processes {
		err = errors.Join(err, process.Start())
	}
	return err
}

func signalProcesses(processes []*cluster.Process, signal syscall.Signal) {
	for _, process := range processes {
		process.SendSignal(signal)
	}
}

// killProcesses stops all processes first, so that they fail at the same instant.
func killProcesses(processes []*cluster.Process) {
	signalProcesses(processes, syscall.SIGSTOP)
	for _, process := range processes {
		process.Kill()
	}
}

func pauseProcesses(ctx context.Context, processes []*cluster.Process, duration time.Duration) {
	signalProcesses(processes, syscall.SIGSTOP)
	sleepFor(ctx, duration)
	signalProcesses(processes, syscall.SIGCONT)
}
