// Package governancecmd implements "proofrelay governance" and "proofrelay light-client".
//
// A governance action passes through files. "propose" queries the ledger and writes a proposal, each validator
// signs it with "approve", which needs no network, and "submit" submits it with the approvals. "submit" compares the
// proposal with the ledger's current state, so that repeating it reports an action that is already in effect.
package governancecmd
