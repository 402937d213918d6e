package relayer

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

// taskClass is a group of tasks with its own concurrency, so that no class waits for another.
type taskClass int

const (
	// classRecent holds the newest header and the deliveries of the newest source blocks.
	classRecent taskClass = iota
	// classBacklog holds older deliveries.
	classBacklog
	// classSettlement holds acknowledgements, timeouts and prunings.
	classSettlement
	// classRecheck holds tasks that a validator has reported as pooled. They rarely need an upload,
	// so one offer covers many.
	classRecheck
	classCount
)

const (
	// recentBlockCount is how many source blocks belong to classRecent.
	recentBlockCount = 2
	// recheckSize is the size that a task counts for in classRecheck: 1,024 tasks fill a chunk.
	recheckSize = transport.MaxChunkSize / 1024
)

// classConcurrency is the most chunks in flight per class. It bounds the memory of message bodies.
var classConcurrency = [classCount]int{classRecent: 8, classBacklog: 4, classSettlement: 2, classRecheck: 2}

type queuedTask struct {
	plan.Task
	class taskClass
	// isPooled means that a validator claimed to have the message with at least Progress.
	isPooled bool
	// isOffered means that the task needs no further offer in the current round.
	isOffered bool
	retryTime time.Time
}

// chunk holds tasks that are offered together.
type chunk struct {
	class taskClass
	round uint64
	tasks []plan.Task
	size  int
	// outcomes is set by the chunkSender. A task without an entry has the zero outcome.
	outcomes outcomes
}

// outcome is the result of sending one task. The zero value leaves the task to the next round.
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
	inFlight    map[protocol.RelayKey]bool
	chunkCounts [classCount]int
	round       uint64
}

func newTaskQueue() *taskQueue { return &taskQueue{inFlight: make(map[protocol.RelayKey]bool)} }

// replaceTasks installs a plan, most urgent task first. sourceHeight is the counterparty's height.
func (q *taskQueue) replaceTasks(tasks []plan.Task, sourceHeight uint64) {
	tasksByKey := make(map[protocol.RelayKey]*queuedTask, len(tasks))
	var recent, others []*queuedTask
	for _, task := range tasks {
		queued := q.tasksByKey[task.Key]
		if queued == nil || queued.Progress != task.Progress {
			queued = new(queuedTask)
		}
		queued.Task = task
		queued.class = selectClass(task, sourceHeight)
		tasksByKey[task.Key] = queued
		if queued.class == classRecent {
			recent = append(recent, queued)
		} else {
			others = append(others, queued)
		}
	}
	// Competing relayers start at different batches of a large block, and so share its transfer.
	offset := rand.IntN(len(recent) + 1)
	q.tasks = slices.Concat(recent[offset:], recent[:offset], others)
	q.tasksByKey = tasksByKey
}

func selectClass(task plan.Task, sourceHeight uint64) taskClass {
	switch {
	case task.Key.Kind == protocol.RelayHeader:
		return classRecent
	case task.Key.Kind != protocol.RelayReceiveBatch:
		return classSettlement
	case task.Batch.SourceHeight+recentBlockCount > sourceHeight:
		return classRecent
	default:
		return classBacklog
	}
}

// startRound makes every task due for an offer, whatever the previous validator answered.
func (q *taskQueue) startRound() {
	q.round++
	for _, task := range q.tasks {
		task.isOffered = false
		task.retryTime = time.Time{}
	}
}

// takeChunks returns the chunks to send now, and the earliest time at which a delayed task
// becomes due, which is zero if there is none. Each chunk must be passed to finishChunk.
func (q *taskQueue) takeChunks(now time.Time) (chunks []*chunk, retryTime time.Time) {
	var openChunks [classCount]*chunk
	for _, task := range q.tasks {
		if task.isOffered || q.inFlight[task.Key] {
			continue
		}
		if task.retryTime.After(now) {
			if retryTime.IsZero() || task.retryTime.Before(retryTime) {
				retryTime = task.retryTime
			}
			continue
		}
		class := task.class
		size := transport.EstimateSize(task.Task)
		if task.isPooled {
			class = classRecheck
			size = recheckSize
		}
		open := openChunks[class]
		if open == nil || open.size+size > transport.MaxChunkSize {
			if q.chunkCounts[class] == classConcurrency[class] {
				continue
			}
			q.chunkCounts[class]++
			open = &chunk{class: class, round: q.round}
			openChunks[class] = open
			chunks = append(chunks, open)
		}
		open.tasks = append(open.tasks, task.Task)
		open.size += size
		q.inFlight[task.Key] = true
	}
	return chunks, retryTime
}

// finishChunk records the outcomes of a chunk.
func (q *taskQueue) finishChunk(finished *chunk, now time.Time) {
	q.chunkCounts[finished.class]--
	for _, task := range finished.tasks {
		delete(q.inFlight, task.Key)
		queued := q.tasksByKey[task.Key]
		if queued == nil || queued.Progress != task.Progress {
			continue
		}
		result := finished.outcomes[task.Key]
		queued.isPooled = result.isPooled
		if finished.round == q.round {
			queued.isOffered = result.retryDelay == 0
			queued.retryTime = now.Add(result.retryDelay)
		}
	}
}
