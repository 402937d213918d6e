package relayer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

const sourceHeight = 100

func buildTask(kind protocol.RelayKind, batchIndex, batchHeight uint64, progress int) plan.Task {
	return plan.NewBatchTask(kind, &plan.Batch{BatchID: protocol.BatchID{BatchIndex: batchIndex}, SourceHeight: batchHeight, BodySize: 60_000}, progress)
}

func TestStalledBacklogIsBoundedAndBlocksNoOtherQueue(t *testing.T) {
	var tasks []plan.Task
	for batchIndex := range uint64(5000) {
		tasks = append(tasks, buildTask(protocol.RelayReceiveBatch, batchIndex, 1, 0))
	}
	queue := newTaskQueue(minRecentBlockCount)
	queue.replaceTasks(tasks, sourceHeight)
	chunks, _ := queue.takeChunks(time.Now())
	require.Len(t, chunks, classConcurrency[classBacklog])
	require.Equal(t, tasks[0], chunks[0].tasks[0])
	require.False(t, chunks[0].needsPrefetch)
	require.LessOrEqual(t, transport.EstimateSize(chunks[0].tasks...), transport.MaxChunkSize)

	recent, settlement := buildTask(protocol.RelayReceiveBatch, 5000, sourceHeight, 0), buildTask(protocol.RelayTimeoutBatch, 0, 1, 1)
	queue.replaceTasks(append(tasks, settlement, recent), sourceHeight)
	chunks, _ = queue.takeChunks(time.Now())
	require.Len(t, chunks, 2)
	require.Equal(t, []plan.Task{recent}, chunks[0].tasks)
	require.Equal(t, []plan.Task{settlement}, chunks[1].tasks)
}

func TestTaskIsOfferedAgainAfterItsDelayANewRoundOrMoreProgress(t *testing.T) {
	queue, now := newTaskQueue(minRecentBlockCount), time.Now()
	task := buildTask(protocol.RelayTimeoutBatch, 0, 1, 1)
	sendTask := func(expectedClass taskClass, result outcome) (retryTime time.Time) {
		t.Helper()
		chunks, _ := queue.takeChunks(now)
		require.Len(t, chunks, 1)
		require.Equal(t, expectedClass, chunks[0].class)
		chunks[0].outcomes = outcomes{task.Key: result}
		queue.finishChunk(chunks[0], now)
		chunks, retryTime = queue.takeChunks(now)
		require.Empty(t, chunks)
		return retryTime
	}
	queue.replaceTasks([]plan.Task{task}, sourceHeight)
	require.Equal(t, now.Add(time.Second), sendTask(classSettlement, outcome{retryDelay: time.Second}))

	now = now.Add(time.Second)
	require.Zero(t, sendTask(classSettlement, outcome{isPooled: true}))

	queue.startRound()
	sendTask(classRecheck, outcome{isPooled: true})

	task.Progress++
	queue.replaceTasks([]plan.Task{task}, sourceHeight)
	sendTask(classSettlement, outcome{})
}

func TestLargeBlockIsOfferedInStripesOldestFirstAndThenToTheOwnTarget(t *testing.T) {
	const stripeCount = 20
	var tasks []plan.Task
	for batchIndex := range uint64(stripeCount * stripeBatchCount) {
		tasks = append(tasks, buildTask(protocol.RelayReceiveBatch, batchIndex, sourceHeight, 0))
	}
	queue := newTaskQueue(minRecentBlockCount)
	queue.replaceTasks(tasks, sourceHeight)
	now := time.Now()
	var offered []plan.Task
	for chunks, _ := queue.takeChunks(now); len(chunks) > 0; chunks, _ = queue.takeChunks(now) {
		for _, started := range chunks {
			require.Equal(t, len(offered)/stripeBatchCount, started.stripe)
			require.False(t, started.needsPrefetch)
			offered = append(offered, started.tasks...)
			started.outcomes = outcomes{}
			for _, task := range started.tasks {
				started.outcomes[task.Key] = outcome{isPooled: true}
			}
			queue.finishChunk(started, now)
		}
	}
	require.Equal(t, tasks, offered)

	rechecks, _ := queue.takeChunks(now.Add(stripeRecheckDelay))
	require.Len(t, rechecks, 1)
	require.Equal(t, noStripe, rechecks[0].stripe)
	require.Equal(t, tasks, rechecks[0].tasks)
}

func TestFullPoolPausesOnlyTheBacklog(t *testing.T) {
	var tasks []plan.Task
	for batchIndex := range uint64(5000) {
		tasks = append(tasks, buildTask(protocol.RelayReceiveBatch, batchIndex, 1, 0))
	}
	const recentBlockCount = 9
	queue, now := newTaskQueue(recentBlockCount), time.Now()
	queue.replaceTasks(tasks, sourceHeight)
	refused, _ := queue.takeChunks(now)
	for _, started := range refused {
		started.outcomes = outcomes{}
		for _, task := range started.tasks {
			started.outcomes[task.Key] = outcome{isPoolFull: true, retryDelay: relayapi.FullPoolRetryDelay}
		}
		queue.finishChunk(started, now)
	}
	recent := buildTask(protocol.RelayReceiveBatch, 5000, sourceHeight-recentBlockCount+1, 0)
	queue.replaceTasks(append(tasks, recent), sourceHeight)
	chunks, retryTime := queue.takeChunks(now)
	require.Len(t, chunks, 1)
	require.Equal(t, []plan.Task{recent}, chunks[0].tasks)
	require.Equal(t, now.Add(relayapi.FullPoolRetryDelay), retryTime)

	chunks, _ = queue.takeChunks(retryTime)
	require.Equal(t, refused[0].tasks, chunks[0].tasks, "the most urgent tasks go first again")
}
