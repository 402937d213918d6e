// Package auditcmd implements "proofrelay audit", which checks the promises against both ledgers' history, and
// "proofrelay archive", which verifies a block archive. Packages audit and archive do the checking.
package auditcmd
