package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

func TestProofCarriesNoUnsignedSetChange(t *testing.T) {
	n := startNetwork(t)
	n.replaceValidators(4)
	template := n.Kestrel.GetHeaderTemplate(n.Kestrel.Height() - 1)
	template.SignerCount = 1
	unsigned := n.Kestrel.SignHeader(template).Encode()
	reference := n.commitTransfer(7)

	genesisValidators := n.config.Ledgers[0].Validators
	n.config.Ledgers[0].Validators = n.Kestrel.DeriveValidators(4, 4)
	n.openClient()
	injectFault(n.kestrel.validators[:1], editResponses(func(response *proofrelayv1.ListValidatorSetChangesResponse) {
		for index := range response.Headers {
			response.Headers[index] = unsigned
		}
	}))
	proof := n.getProof(reference)

	n.config.Ledgers[0].Validators = genesisValidators
	_, err := proof.Verify(n.config)
	require.NoError(t, err, "one endpoint made the proof invalid for a network file with the genesis validators")
}
