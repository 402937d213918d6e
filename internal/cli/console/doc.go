// Package console holds what every command shares: the network file, the common flags, the output and the exit codes.
//
// A command prints through a [Printer], which keeps these invariants:
//
//   - Results go to standard output, as text or, with --json, as one JSON object per line. Progress and errors go to
//     standard error.
//   - Progress and error text is escaped before it reaches a terminal. A [Report] must escape the text of users and
//     validators itself.
//
// A command fails by returning an error, which [GetExitCode] classifies. Scripts decide from the exit code whether they
// may sign a payment again. A command therefore marks [Application].Payment before signed bytes leave the process, and
// from then on no failure or crash has an exit code that would wrongly permit a second payment.
package console
