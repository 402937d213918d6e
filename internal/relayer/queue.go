package relayer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

// lane is a class of tasks with its own concurrency, so that no class waits for another.
type lane int

const (
	// laneRecent holds the newest header and the deliveries of the newest source blocks.
	laneRecent lane = iota
	// laneBacklog holds older deliveries.
	laneBacklog
	// laneSettlement holds acknowledgements, timeouts and prunings.
	laneSettlement
	// laneRecheck holds tasks that a validator has reported as pooled. They rarely need an upload,
	// so one offer covers many.
	laneRecheck
	laneCount
)

const (
	// recentBlockCount is how many source blocks belong to laneRecent.
	recentBlockCount = 2
	// recheckSize is the size that a task counts for in laneRecheck: 1,024 tasks fill a chunk.
	recheckSize = transport.MaxChunkSize / 1024
)

// laneConcurrency is the most chunks in transfer per lane. It bounds the memory of message bodies.
var laneConcurrency = [laneCount]int{laneRecent: 8, laneBacklog: 4, laneSettlement: 2, laneRecheck: 2}

type queuedTask struct {
	plan.Task
	lane lane
	// isPooled means that a validator claimed to have the message with at least Progress.
	isPooled bool
	// isOffered means that the task needs no further offer in the current round.
	isOffered bool
	retryTime time.Time
}

// chunk is the unit of transfer: tasks that are offered together.
type chunk struct {
	lane  lane
	round uint64
	tasks []plan.Task
	size  int
	// outcomes is set by the transfer. A task without an entry has the zero outcome.
	outcomes outcomes
}

// outcome is the result of one task's transfer. The zero value leaves the task to the next round.
type outcome struct {
	isPooled   bool
	retryDelay time.Duration
}

type outcomes map[protocol.RelayKey]outcome

// taskQueue schedules the tasks of the latest plan. A task leaves it only by being absent from a
// plan, that is, when its effect is finalized. Until then every round offers it again.
type taskQueue struct {
	tasks       []*queuedTask
	tasksByKey  map[protocol.RelayKey]*queuedTask
	inTransfer  map[protocol.RelayKey]bool
	chunkCounts [laneCount]int
	round       uint64
}

func newTaskQueue() *taskQueue { return &taskQueue{inTransfer: make(map[protocol.RelayKey]bool)} }

// replaceTasks installs a plan, most urgent task first. sourceHeight is the counterparty's height.
func (q *taskQueue) replaceTasks(tasks []plan.Task, sourceHeight uint64) {
	tasksByKey := make(map[protocol.RelayKey]*queuedTask, len(tasks))
	var recent, others []*queuedTask
	for _, task := range tasks {
		queued := q.tasksByKey[task.Key]
		if queued == nil || queued.Progress != task.Progress {
			queued = new(queuedTask)
		}
		queued.Task, queued.lane = task, selectLane(task, sourceHeight)
		tasksByKey[task.Key] = queued
		if queued.lane == laneRecent {
			recent = append(recent, queued)
		} else {
			others = append(others, queued)
		}
	}
	// Competing relayers start at different batches of a large block, and so share its transfer.
	offset := rand.IntN(len(recent) + 1)
	q.tasks, q.tasksByKey = slices.Concat(recent[offset:], recent[:offset], others), tasksByKey
}

func selectLane(task plan.Task, sourceHeight uint64) lane {
	switch {
	case task.Key.Kind == protocol.RelayHeader:
		return laneRecent
	case task.Key.Kind != protocol.RelayReceiveBatch:
		return laneSettlement
	case task.Batch.SourceHeight+recentBlockCount > sourceHeight:
		return laneRecent
	default:
		return laneBacklog
	}
}

// startRound makes every task due for an offer, whatever the previous validator answered.
func (q *taskQueue) startRound() {
	q.round++
	for _, task := range q.tasks {
		task.isOffered, task.retryTime = false, time.Time{}
	}
}

// takeChunks returns the chunks to transfer now, and the earliest time at which a delayed task
// becomes due, which is zero if there is none. Each chunk must be passed to finishChunk.
func (q *taskQueue) takeChunks(now time.Time) (chunks []*chunk, retryTime time.Time) {
	var openChunks [laneCount]*chunk
	for _, task := range q.tasks {
		if task.isOffered || q.inTransfer[task.Key] {
			continue
		}
		if task.retryTime.After(now) {
			if retryTime.IsZero() || task.retryTime.Before(retryTime) {
				retryTime = task.retryTime
			}
			continue
		}
		taskLane, size := task.lane, transport.EstimateSize(task.Task)
		if task.isPooled {
			taskLane, size = laneRecheck, recheckSize
		}
		open := openChunks[taskLane]
		if open == nil || open.size+size > transport.MaxChunkSize {
			if q.chunkCounts[taskLane] == laneConcurrency[taskLane] {
				continue
			}
			q.chunkCounts[taskLane]++
			open = &chunk{lane: taskLane, round: q.round}
			openChunks[taskLane], chunks = open, append(chunks, open)
		}
		open.tasks, open.size = append(open.tasks, task.Task), open.size+size
		q.inTransfer[task.Key] = true
	}
	return chunks, retryTime
}

// finishChunk records the outcomes of a transfer.
func (q *taskQueue) finishChunk(finished *chunk, now time.Time) {
	q.chunkCounts[finished.lane]--
	for _, task := range finished.tasks {
		delete(q.inTransfer, task.Key)
		queued := q.tasksByKey[task.Key]
		if queued == nil || queued.Progress != task.Progress {
			continue
		}
		result := finished.outcomes[task.Key]
		queued.isPooled = result.isPooled
		if finished.round == q.round {
			queued.isOffered, queued.retryTime = result.retryDelay == 0, now.Add(result.retryDelay)
		}
	}
}
