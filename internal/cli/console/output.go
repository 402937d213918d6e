package console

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

// Report is a command's result. Its JSON form is that of encoding/json.
type Report interface {
	// WriteText writes lines whose tab-separated cells are then aligned in columns.
	WriteText(output io.Writer)
}

// Printer writes results, progress and errors in the selected format.
type Printer struct {
	Stdout, Stderr io.Writer
	UseJSON        bool
}

// PrintReport writes result to standard output.
func (p *Printer) PrintReport(result Report) error {
	if p.UseJSON {
		return json.NewEncoder(p.Stdout).Encode(result)
	}
	// A tabwriter writes each cell separately.
	buffered := bufio.NewWriter(p.Stdout)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	result.WriteText(table)
	return cmp.Or(table.Flush(), buffered.Flush())
}

// PrintProgress writes a line for a person to read, and nothing with --json.
func (p *Printer) PrintProgress(format string, arguments ...any) {
	if !p.UseJSON {
		fmt.Fprintln(p.Stderr, EscapeMultiline(fmt.Sprintf(format, arguments...)))
	}
}

type errorReport struct {
	Error    string        `json:"error"`
	ExitCode int           `json:"exit_code"`
	Code     protocol.Code `json:"code,omitempty"`
	Field    string        `json:"field,omitempty"`
	Value    string        `json:"value,omitempty"`
}

// PrintError writes err to standard error.
func (p *Printer) PrintError(err error) {
	if !p.UseJSON {
		p.PrintProgress("Error: %v", err)
		return
	}
	result := errorReport{Error: err.Error(), ExitCode: GetExitCode(err)}
	if rejection, ok := errors.AsType[*protocol.Rejection](err); ok && isRejection(err) {
		result.Code = rejection.Code
		result.Field = rejection.Field
		result.Value = rejection.Value
	}
	_ = json.NewEncoder(p.Stderr).Encode(result) // a failed write to stderr cannot be reported
}

// isRejection is false for an error that only wraps the rejection of an endpoint's answer.
func isRejection(err error) bool {
	if explicit, ok := errors.AsType[*ExitError](err); ok && explicit.Code == ExitUndetermined {
		err = explicit.error
	}
	return GetExitCode(err) == ExitRejected
}

// EscapeMultiline is protocol.EscapeText for text that may have newlines and tabs.
func EscapeMultiline(text string) string { return protocol.EscapeText(text, '\n', '\t') }

// FilesReport lists the files that a command wrote.
type FilesReport struct {
	Files []string `json:"files"`
}

// WriteText implements Report.
func (r FilesReport) WriteText(output io.Writer) {
	for _, path := range r.Files {
		fmt.Fprintln(output, "Wrote", path)
	}
}

// FormatCell shows a zero value as a dash.
func FormatCell[T comparable](value T) string {
	var zero T
	if value == zero {
		return "-"
	}
	return fmt.Sprint(value)
}
