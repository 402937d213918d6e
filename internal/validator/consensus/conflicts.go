package consensus

import (
	"encoding/hex"
	"fmt"
	"log/slog"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// conflictCounter replaces CometBFT's evidence pool. The validators are permissioned and have no
// stake to slash, so a double signature is reported to the operator and not put into a block.
// It is used only by the consensus goroutine.
type conflictCounter struct {
	sm.EmptyEvidencePool
	logger  *slog.Logger
	counter prometheus.Counter
	// latest holds the latest reported position by validator address, to count a conflict once.
	latest map[string]signer.Position
}

func newConflictCounter(logger *slog.Logger, registerer prometheus.Registerer) *conflictCounter {
	return &conflictCounter{
		logger: logger,
		latest: make(map[string]signer.Position),
		counter: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_conflicting_votes_total",
			Help: "Pairs of conflicting votes signed by one validator that this validator has received.",
		}),
	}
}

func (c *conflictCounter) ReportConflictingVotes(first, second *types.Vote) {
	position := signer.GetVotePosition(first.ToProto())
	if c.latest[string(first.ValidatorAddress)] == position {
		return
	}
	c.latest[string(first.ValidatorAddress)] = position
	c.counter.Inc()
	c.logger.Error("validator signed conflicting votes", "address", first.ValidatorAddress.String(),
		"height", first.Height, "round", first.Round, "first_vote", formatVote(first), "second_vote",
		formatVote(second))
}

func (*conflictCounter) CheckEvidence(evidence types.EvidenceList) error {
	if len(evidence) > 0 {
		return fmt.Errorf("block has %d evidence entries, expected 0", len(evidence))
	}
	return nil
}

// formatVote returns the complete protobuf encoding, so that the log line is verifiable evidence.
func formatVote(vote *types.Vote) string {
	encoded, err := vote.ToProto().Marshal()
	if err != nil {
		return vote.String()
	}
	return hex.EncodeToString(encoded)
}
