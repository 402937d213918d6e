package signer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingStateSignsBeforeItsFenceOnlyAfterInitialize(t *testing.T) {
	directory := t.TempDir()
	uncontradicted := Observation{IsNeeded: true, IsFirstHeight: true, IsFirstState: true, IsOnlyState: true}
	missing := openSigner(t, directory)
	decision, err := NewSigningPolicy(missing, 0).EvaluateObservation(uncontradicted)
	require.NoError(t, err)
	require.Equal(t, DecisionUnusable, decision)
	require.False(t, openSigner(t, directory).IsAtGenesis(), "a restart must not initialize the state")

	require.NoError(t, Initialize(directory))
	initialized := openSigner(t, directory)
	require.Equal(t, missing.StateID(), initialized.StateID(), "peers may have recorded the ID")
	require.True(t, initialized.IsAtGenesis())
	decision, err = NewSigningPolicy(initialized, 0).EvaluateObservation(uncontradicted)
	require.NoError(t, err)
	require.Equal(t, DecisionResumed, decision)

	require.NoError(t, initialized.SignVote(ledgerID, newPrevote(1, 0, 1)))
	require.True(t, initialized.IsAtGenesis())
	require.NoError(t, initialized.SignVote(ledgerID, newPrevote(2, 0, 1)))
	require.False(t, initialized.IsAtGenesis())
	require.False(t, openSigner(t, directory).IsAtGenesis())
}

func TestInitializeRefusesAStateThatIsInUse(t *testing.T) {
	directory := t.TempDir()
	lock, err := LockDirectory(directory)
	require.NoError(t, err)
	require.ErrorContains(t, Initialize(directory), "stop the validator first")
	require.NoError(t, lock.Close())

	require.NoError(t, Initialize(directory))
	require.ErrorIs(t, Initialize(directory), ErrAlreadyInitialized)
	require.NoError(t, openSigner(t, directory).SignVote(ledgerID, newPrevote(5, 0, 1)))
	require.ErrorIs(t, Initialize(directory), ErrAlreadyInitialized)
	require.Equal(t, Position{5, 0, StepPrevote}, openSigner(t, directory).Position())
}
