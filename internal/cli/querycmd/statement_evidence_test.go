package querycmd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatementClaimsNoProofOfAnUnprovenBatch(t *testing.T) {
	for completeness := range completenessNotes {
		require.Regexp(t, "^Each row is proven", describeEvidence(completeness, false))
		require.Regexp(t, "^The refunds .* quorum of endpoints. Apart from those, each row is proven", describeEvidence(completeness, true))
	}
}
