// Package byzantineload measures latency and memory while two of each ledger's seven validators are Byzantine.
//
// Its test binary acts as proofrelay-bench, which starts every role as a copy of itself. An honest role then limits
// its memory and executes the released program. A Byzantine validator stays in the test binary.
package byzantineload
