package relayer

import (
	"math"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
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
	// minRecentBlockCount is the least number of source blocks that belong to classRecent.
	minRecentBlockCount = 2
	// recheckSize is the size that a task counts for in classRecheck: 1,024 tasks fill a chunk.
	recheckSize = transport.MaxChunkSize / 1024

	// New deliveries of more than minStripedSize are first offered in stripes of stripeBatchCount batches,
	// and all relayers offer a stripe to the same validator. That validator asks only one of them for it, so
	// they share a large block without duplicates, oldest transfers first, over all connections.
	minStripedSize   = 4 * transport.MaxChunkSize
	stripeBatchCount = 16
	// stripeRecheckDelay later, a task is offered to the round's own target too, so that a faulty validator
	// cannot hold back its stripes.
	stripeRecheckDelay = 750 * time.Millisecond
)

// classConcurrency is the most chunks in flight per class. It bounds the memory of message bodies.
var classConcurrency = [classCount]int{classRecent: 8, classBacklog: 4, classSettlement: 2, classRecheck: 2}

type queuedTask struct {
	plan.Task
	class taskClass
	// isPooled means that a validator claimed to have the message with at least Progress.
	isPooled bool
	// wasPooled outlasts isPooled, so that a race is counted once.
	wasPooled bool
	// wasSent means that a chunk of any round has held the task.
	wasSent bool
	// isOffered means that the task needs no further offer in the current round.
	isOffered bool
	retryTime time.Time
	// isStriped holds until the first offer of a task of a large block.
	isStriped bool
	// recheckTime is the earliest time of the offer after that one. Unlike retryTime, it outlasts a round.
	recheckTime time.Time
}

// noStripe marks a chunk for the round's own target.
const noStripe = -1

func (t *queuedTask) getStripe() int {
	if !t.isStriped {
		return noStripe
	}
	return int(t.Key.Index / stripeBatchCount % math.MaxInt32)
}

// chunk holds tasks that are offered together.
type chunk struct {
	class  taskClass
	round  uint64
	stripe int
	tasks  []plan.Task
	size   int
	// needsPrefetch starts the download beside the offer. That helps only a first offer, which is likely to be
	// answered `missing`, and not a backlog or a large block, which bandwidth limits.
	needsPrefetch bool
	// outcomes is set by the chunkSender. A task without an entry has the zero outcome.
	outcomes outcomes
}

// outcome is the result of sending one task. The zero value leaves the task to the next round.
type outcome struct {
	isPooled bool
	// isAccepted means that the pooled message is this relayer's.
	isAccepted bool
	// isPoolFull means that the offer was refused, because the pool has no capacity for the task.
	isPoolFull bool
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
	// recentBlockCount is how many source blocks belong to classRecent.
	recentBlockCount uint64
	// backlogRetryTime pauses classBacklog after a full pool has refused one of its chunks. The pool would refuse the
	// others too, and its next free capacity must go to the most urgent tasks.
	backlogRetryTime time.Time
}

// newTaskQueue returns the queue of a host whose pools reserve capacity for recentBlockCount source blocks.
func newTaskQueue(recentBlockCount uint64) *taskQueue {
	return &taskQueue{inFlight: make(map[protocol.RelayKey]bool), recentBlockCount: max(recentBlockCount, minRecentBlockCount)}
}

// replaceTasks installs a plan, most urgent task first. sourceHeight is the counterparty's height.
func (q *taskQueue) replaceTasks(tasks []plan.Task, sourceHeight uint64) {
	tasksByKey := make(map[protocol.RelayKey]*queuedTask, len(tasks))
	var recent, others, added []*queuedTask
	var addedSize int
	for _, task := range tasks {
		queued := q.tasksByKey[task.Key]
		class := q.selectClass(task, sourceHeight)
		if queued == nil || queued.Progress != task.Progress {
			queued = new(queuedTask)
			if class == classRecent && task.Key.Kind == protocol.RelayReceiveBatch {
				added = append(added, queued)
				addedSize += transport.EstimateSize(task)
			}
		}
		queued.Task = task
		queued.class = class
		tasksByKey[task.Key] = queued
		if queued.class == classRecent {
			recent = append(recent, queued)
		} else {
			others = append(others, queued)
		}
	}
	for _, queued := range added {
		queued.isStriped = addedSize > minStripedSize
	}
	q.tasks = slices.Concat(recent, others)
	q.tasksByKey = tasksByKey
}

func (q *taskQueue) selectClass(task plan.Task, sourceHeight uint64) taskClass {
	switch {
	case task.Key.Kind == protocol.RelayHeader:
		return classRecent
	case task.Key.Kind != protocol.RelayReceiveBatch:
		return classSettlement
	case task.Batch.SourceHeight+q.recentBlockCount > sourceHeight:
		return classRecent
	default:
		return classBacklog
	}
}

// startRound makes every task due for an offer, whatever the previous validator answered.
func (q *taskQueue) startRound() {
	q.round++
	q.backlogRetryTime = time.Time{}
	for _, task := range q.tasks {
		task.isOffered = false
		task.retryTime = task.recheckTime
	}
}

// iterateTasks yields the striped tasks first, because a repeated offer is likely to cause a duplicate upload.
func (q *taskQueue) iterateTasks(yield func(*queuedTask) bool) {
	for _, isStriped := range []bool{true, false} {
		for _, task := range q.tasks {
			if task.isStriped == isStriped && !yield(task) {
				return
			}
		}
	}
}

// takeChunks returns the chunks to send now, and the earliest time at which a delayed task
// becomes due, which is zero if there is none. Each chunk must be passed to finishChunk.
func (q *taskQueue) takeChunks(now time.Time) (chunks []*chunk, retryTime time.Time) {
	var openChunks [classCount]*chunk
	var isSaturated [classCount]bool
	for task := range q.iterateTasks {
		class := task.class
		if task.isPooled {
			class = classRecheck
		}
		if task.isOffered || isSaturated[class] {
			continue
		}
		dueTime := task.retryTime
		if class == classBacklog && q.backlogRetryTime.After(dueTime) {
			dueTime = q.backlogRetryTime
		}
		if dueTime.After(now) {
			if retryTime.IsZero() || dueTime.Before(retryTime) {
				retryTime = dueTime
			}
			continue
		}
		if q.inFlight[task.Key] {
			continue
		}
		size := recheckSize
		if class != classRecheck {
			size = transport.EstimateSize(task.Task)
		}
		open := openChunks[class]
		if open == nil || open.size+size > transport.MaxChunkSize || open.stripe != task.getStripe() {
			if q.chunkCounts[class] == classConcurrency[class] {
				isSaturated[class] = true
				continue
			}
			q.chunkCounts[class]++
			open = &chunk{class: class, round: q.round, stripe: task.getStripe()}
			openChunks[class] = open
			chunks = append(chunks, open)
		}
		open.tasks = append(open.tasks, task.Task)
		open.size += size
		if !task.wasSent && !task.isStriped && class != classBacklog {
			open.needsPrefetch = true
		}
		task.wasSent = true
		q.inFlight[task.Key] = true
	}
	return chunks, retryTime
}

// finishChunk records the outcomes of a chunk, and returns the races for a fee that they decide.
func (q *taskQueue) finishChunk(finished *chunk, now time.Time) (wonCount, lostCount int) {
	q.chunkCounts[finished.class]--
	isAdmitted := func(task plan.Task) bool { return !finished.outcomes[task.Key].isPoolFull }
	if finished.class == classBacklog && finished.round == q.round && !slices.ContainsFunc(finished.tasks, isAdmitted) {
		q.backlogRetryTime = now.Add(relayapi.FullPoolRetryDelay)
	}
	for _, task := range finished.tasks {
		delete(q.inFlight, task.Key)
		queued := q.tasksByKey[task.Key]
		if queued == nil || queued.Progress != task.Progress {
			continue
		}
		result := finished.outcomes[task.Key]
		queued.isPooled = result.isPooled
		if result.isPooled && !queued.wasPooled && plan.PaysFee(task.Key.Kind) {
			queued.wasPooled = true
			if result.isAccepted {
				wonCount++
			} else {
				lostCount++
			}
		}
		if queued.isStriped {
			queued.isStriped = false
			queued.recheckTime = now.Add(stripeRecheckDelay)
			queued.retryTime = queued.recheckTime
		} else if finished.round == q.round {
			queued.isOffered = result.retryDelay == 0
			queued.retryTime = now.Add(result.retryDelay)
		}
	}
	return wonCount, lostCount
}
