package devnettest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExecuteProposal runs a governance action on a ledger that has one validator.
func (n *Network) ExecuteProposal(t testing.TB, ledgerID, action string) {
	for _, arguments := range []string{
		"governance propose " + action + " --ledger " + ledgerID + " --output proposal.toml",
		"governance approve proposal.toml --key " + ledgerID + "/validator/0/validator.key --output proposal.approval",
		"governance submit proposal.toml proposal.approval",
	} {
		command := exec.CommandContext(t.Context(), n.Executable, append(strings.Fields(arguments), "--network", n.NetworkPath())...)
		command.Dir = filepath.Dir(n.NetworkPath())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
