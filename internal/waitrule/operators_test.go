package waitrule_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/waitrule"
)

type operatorBehavior string

const (
	// behaviorHonest sends the latest header until the result exists, and then the result.
	behaviorHonest operatorBehavior = ""
	// behaviorStale repeats the first header.
	behaviorStale operatorBehavior = "stale"
	// behaviorLying sends an invalid proof.
	behaviorLying  operatorBehavior = "lying"
	behaviorSilent operatorBehavior = "silent"
)

const (
	operatorCount = 7
	// tickInterval is the resolution of waitModel, and the time in which an operator answers.
	tickInterval = 50 * time.Millisecond
)

// waitModel runs one wait against operators that it asks in turn. Its transaction is included late, which no evidence
// explains, and operator 0 has sent a receipt for it.
type waitModel struct {
	behaviors  [operatorCount]operatorBehavior
	config     waitrule.Config
	jitter     float64
	resultTime time.Time
	// Honest operators refuse every watch until overloadEndTime.
	overloadEndTime time.Time

	wait *waitrule.Wait
	now  time.Time
	// operators maps the role of each running watch to the index of its operator.
	operators    map[waitrule.Role]int
	lastOperator int
}

// measureDelay returns by how much the wallet's result follows resultTime.
func (m *waitModel) measureDelay() time.Duration {
	m.now = convertOffset(100)
	m.wait = waitrule.NewWait(m.config, m.now, waitrule.AwaitingInclusion, time.Time{})
	m.operators = map[waitrule.Role]int{waitrule.RolePrimary: 0}
	m.applyEvent(waitrule.Event{Kind: waitrule.EventReceipt, Role: waitrule.RolePrimary})
	for m.wait.GetStage() != waitrule.Done {
		m.now = m.now.Add(tickInterval)
		m.sendUpdate(waitrule.RolePrimary)
		m.sendUpdate(waitrule.RoleProbe)
		if !m.now.Before(m.wait.GetWakeTime()) {
			m.applyEvent(waitrule.Event{Kind: waitrule.EventTimer})
		}
	}
	return m.now.Sub(m.resultTime)
}

func (m *waitModel) sendUpdate(role waitrule.Role) {
	operator, isRunning := m.operators[role]
	behavior := m.behaviors[operator]
	switch {
	case !isRunning || behavior == behaviorSilent:
	case behavior == behaviorLying:
		delete(m.operators, role)
		m.applyEvent(waitrule.Event{Kind: waitrule.EventFailure, Role: role})
	case behavior == behaviorHonest && m.now.Before(m.overloadEndTime):
		delete(m.operators, role)
		m.applyEvent(waitrule.Event{Kind: waitrule.EventOverload, Role: role})
	case behavior == behaviorHonest && !m.now.Before(m.resultTime):
		m.applyEvent(waitrule.Event{Kind: waitrule.EventProgress, Role: role, Stage: waitrule.Done})
	default:
		blockTime := genesisTime
		if behavior == behaviorHonest {
			blockTime = m.config.Source.GetSlotTime(m.config.Source.GetSlot(m.now))
		}
		if m.applyEvent(waitrule.Event{Kind: waitrule.EventEvidence, Role: role, BlockTime: blockTime}).PromoteProbe {
			role = waitrule.RolePrimary
		}
		m.applyEvent(waitrule.Event{Kind: waitrule.EventAnswer, Role: role})
	}
}

func (m *waitModel) applyEvent(event waitrule.Event) waitrule.Actions {
	event.Time, event.Jitter = m.now, m.jitter
	actions := m.wait.HandleEvent(event)
	if actions.PromoteProbe {
		m.operators[waitrule.RolePrimary] = m.operators[waitrule.RoleProbe]
	}
	if actions.PromoteProbe || actions.CancelProbe {
		delete(m.operators, waitrule.RoleProbe)
	}
	if actions.StartProbe {
		m.lastOperator = (m.lastOperator + 1) % operatorCount
		if primary, hasPrimary := m.operators[waitrule.RolePrimary]; hasPrimary && primary == m.lastOperator {
			m.lastOperator = (m.lastOperator + 1) % operatorCount
		}
		m.operators[waitrule.RoleProbe] = m.lastOperator
	}
	return actions
}

// listFaultyOperatorOrders returns each order of operators in which the first and two others are faulty.
func listFaultyOperatorOrders() (orders [][operatorCount]operatorBehavior) {
	faults := []operatorBehavior{behaviorStale, behaviorLying, behaviorSilent}
	for second := 1; second < operatorCount; second++ {
		for third := second + 1; third < operatorCount; third++ {
			for combination := range 27 {
				orders = append(orders, [operatorCount]operatorBehavior{0: faults[combination%3]})
				orders[len(orders)-1][second] = faults[combination/3%3]
				orders[len(orders)-1][third] = faults[combination/9]
			}
		}
	}
	return orders
}

func TestThreeFaultyOperatorsOfSevenDelayALateResultBySeconds(t *testing.T) {
	// The worst case has two silent probes in a row, which look like an overload.
	const maxDelay = 7 * time.Second
	for _, hasSlowSource := range []bool{false, true} {
		config := (&testCase{SlowSource: hasSlowSource, Keys: true, DefersSaved: true, RoundLength: operatorCount - 1}).buildConfig()
		for _, resultOffsetMs := range []int64{12_300, 16_300, 24_300, 72_300} {
			for _, behaviors := range listFaultyOperatorOrders() {
				for _, jitter := range []float64{0, 0.99} {
					model := waitModel{behaviors: behaviors, config: config, jitter: jitter, resultTime: convertOffset(resultOffsetMs)}
					require.Less(t, model.measureDelay(), maxDelay,
						"behaviors %q, hasSlowSource %t, resultOffsetMs %d, jitter %v", behaviors, hasSlowSource, resultOffsetMs, jitter)
				}
			}
		}
	}
}
