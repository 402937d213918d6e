package wait_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client/internal/wait"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

type testCase struct {
	Name           string
	Validators     bool
	SlowSource     bool  `json:"slow_source"`
	StartMs        int64 `json:"start_ms"`
	EndMs          int64 `json:"end_ms"`
	QueryFailureMs int64 `json:"query_failure_ms"`
	SilenceMs      int64 `json:"silence_ms"`
	Watches        [][]string
	Expected       []string
}

// scriptedEndpoint serves one watch.
type scriptedEndpoint struct {
	index     int
	isGateway bool
}

func (e *scriptedEndpoint) IsGateway() bool { return e.isGateway }

// scriptedTransaction follows the scripts of a testCase and logs the calls of wait.Run. A status is just a stage.
type scriptedTransaction struct {
	testCase
	source     protocol.Schedule
	stage      wait.Stage
	watchCount int

	mutex    sync.Mutex
	actions  []string
	isClosed bool
}

func (s *scriptedTransaction) logAction(action string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := time.Since(s.source.GenesisTime); !s.isClosed && elapsed < time.Duration(s.EndMs)*time.Millisecond {
		s.actions = append(s.actions, fmt.Sprint(elapsed.Milliseconds(), " ", action))
		s.isClosed = action == "done"
	}
}

func (s *scriptedTransaction) SelectEndpoint(*scriptedEndpoint) *scriptedEndpoint {
	next := &scriptedEndpoint{index: s.watchCount, isGateway: !s.Validators}
	s.watchCount++
	return next
}

func (s *scriptedTransaction) Watch(ctx context.Context, endpoint *scriptedEndpoint, _ bool, observer wait.Observer[wait.Stage]) error {
	s.logAction(fmt.Sprint("watch ", endpoint.index))
	start := time.Now()
	for _, step := range s.Watches[min(endpoint.index, len(s.Watches)-1)] {
		var delayMs int64
		var event string
		if _, err := fmt.Sscan(step, &delayMs, &event); err != nil {
			return err
		}
		if poll.Sleep(ctx, time.Duration(delayMs)*time.Millisecond-time.Since(start)) != nil {
			break
		}
		switch event {
		case "answer", "expired":
			observer.ReportAnswer(event == "expired")
		case "saved":
			observer.ReportStatus(wait.AwaitingCredit)
		case "credited":
			observer.ReportStatus(wait.Done)
		case "overloaded":
			return wait.ErrOverloaded
		case "unconfirmed":
			return wait.ErrUnconfirmed
		case "unproven":
			return wait.ErrUnproven
		default:
			return errors.New(event)
		}
	}
	<-ctx.Done()
	s.logAction(fmt.Sprint("cancel ", endpoint.index))
	return ctx.Err()
}

func (s *scriptedTransaction) Ping(ctx context.Context, watched *scriptedEndpoint) {
	s.logAction(fmt.Sprint("ping ", watched.index))
	if s.SilenceMs > 0 && time.Since(s.source.GenesisTime).Milliseconds() >= s.SilenceMs {
		<-ctx.Done()
	}
}

func (s *scriptedTransaction) SendCopy(context.Context, *scriptedEndpoint) { s.logAction("copy") }

func (s *scriptedTransaction) Query(ctx context.Context) (wait.Stage, error) {
	s.logAction("query")
	if s.QueryFailureMs > 0 {
		_ = poll.Sleep(ctx, time.Duration(s.QueryFailureMs)*time.Millisecond)
		return wait.AwaitingInclusion, errors.New("injected failure")
	}
	return wait.AwaitingInclusion, nil
}

// RecordStatus attributes an inclusion to the first slot after the start.
func (s *scriptedTransaction) RecordStatus(stage wait.Stage, _ *scriptedEndpoint) (wait.Stage, time.Time) {
	if s.stage = max(s.stage, stage); s.stage == wait.Done {
		s.logAction("done")
	}
	return s.stage, s.source.GetNextSlotTime(s.source.GenesisTime.Add(time.Duration(s.StartMs) * time.Millisecond))
}

func (*scriptedTransaction) RecordOutage(error) {}

func TestSharedCases(t *testing.T) {
	encoded, err := os.ReadFile("testdata/cases.json")
	require.NoError(t, err)
	var file struct{ Cases []testCase }
	require.NoError(t, json.Unmarshal(encoded, &file))
	require.NotEmpty(t, file.Cases)
	for _, test := range file.Cases {
		t.Run(test.Name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				timing := wait.Timing{
					Source:         protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 2 * time.Second},
					Destination:    protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 12 * time.Second},
					ResendDuration: 5 * time.Second,
					DrawJitter:     func() float64 { return 0.5 },
				}
				if test.SlowSource {
					timing.Source, timing.Destination = timing.Destination, timing.Source
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(test.EndMs)*time.Millisecond)
				defer cancel()
				time.Sleep(time.Duration(test.StartMs) * time.Millisecond)
				transaction := &scriptedTransaction{testCase: test, source: timing.Source}
				err := wait.Run(ctx, transaction, wait.AwaitingInclusion, timing)
				synctest.Wait()
				require.Equal(t, ctx.Err(), err)
				require.ElementsMatch(t, test.Expected, transaction.actions)
			})
		})
	}
}

func TestClockBeforeTheGenesisReplacesASilentWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := protocol.Schedule{GenesisTime: time.Now().Add(time.Hour), BlockInterval: 2 * time.Second}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		transaction := &scriptedTransaction{testCase: testCase{Watches: [][]string{{}, {"0 answer", "0 credited"}}}, source: schedule}
		require.NoError(t, wait.Run(ctx, transaction, wait.AwaitingInclusion, wait.Timing{Source: schedule, Destination: schedule}))
	})
}
