// Package overlay writes the input of `go build -overlay`, with which a test builds the product with a defect
// that is in no source file of it.
package overlay

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Edit replaces the only occurrence of Original in the file at Path. Paths are relative to the working directory,
// in which the go command must also run.
type Edit struct {
	Path, Original, Replacement string
	// AddedFile, if set, joins the package of Path.
	AddedFile string
}

// Write stores edit in directory, and returns the value for -overlay.
func Write(directory string, edit Edit) (string, error) {
	source, err := os.ReadFile(edit.Path)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), edit.Original); count != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1; update the edit", edit.Path, count, edit.Original)
	}
	replacements := map[string]string{edit.Path: filepath.Join(directory, "edited.go")}
	if edit.AddedFile != "" {
		replacements[filepath.Join(filepath.Dir(edit.Path), filepath.Base(edit.AddedFile))] = edit.AddedFile
	}
	edited := strings.Replace(string(source), edit.Original, edit.Replacement, 1)
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	path := filepath.Join(directory, "overlay.json")
	return path, errors.Join(err, os.WriteFile(replacements[edit.Path], []byte(edited), 0o600), os.WriteFile(path, encoded, 0o600))
}
