package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/proofrelay/proofrelay/protocol"
)

// report is a command's result. Its JSON form is that of encoding/json.
type report interface {
	// writeText writes lines whose tab-separated cells are then aligned in columns.
	writeText(output io.Writer)
}

// printer writes results, progress and errors in the selected format.
type printer struct {
	stdout, stderr io.Writer
	useJSON        bool
}

func (p *printer) printReport(result report) error {
	if p.useJSON {
		return json.NewEncoder(p.stdout).Encode(result)
	}
	// A tabwriter writes each cell separately.
	buffered := bufio.NewWriter(p.stdout)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	result.writeText(table)
	return cmp.Or(table.Flush(), buffered.Flush())
}

// printProgress writes a line for a person to read, and nothing with --json.
func (p *printer) printProgress(format string, arguments ...any) {
	if !p.useJSON {
		fmt.Fprintln(p.stderr, escapeMultiline(fmt.Sprintf(format, arguments...)))
	}
}

type errorReport struct {
	Error    string        `json:"error"`
	ExitCode int           `json:"exit_code"`
	Code     protocol.Code `json:"code,omitempty"`
	Field    string        `json:"field,omitempty"`
	Value    string        `json:"value,omitempty"`
}

func (p *printer) printError(err error) {
	if !p.useJSON {
		p.printProgress("Error: %v", err)
		return
	}
	result := errorReport{Error: err.Error(), ExitCode: getExitCode(err)}
	if rejection, ok := errors.AsType[*protocol.Rejection](err); ok && isRejection(err) {
		result.Code = rejection.Code
		result.Field = rejection.Field
		result.Value = rejection.Value
	}
	_ = json.NewEncoder(p.stderr).Encode(result) // a failed write to stderr cannot be reported
}

// isRejection is false for an error that only wraps the rejection of an endpoint's answer.
func isRejection(err error) bool {
	if explicit, ok := errors.AsType[*exitError](err); ok && explicit.code == exitUndetermined {
		err = explicit.error
	}
	return getExitCode(err) == exitRejected
}

// escapeMultiline is protocol.EscapeText for text that may have newlines and tabs.
func escapeMultiline(text string) string { return protocol.EscapeText(text, '\n', '\t') }

// filesReport lists the files that a command wrote.
type filesReport struct {
	Files []string `json:"files"`
}

func (r filesReport) writeText(output io.Writer) {
	for _, path := range r.Files {
		fmt.Fprintln(output, "Wrote", path)
	}
}
