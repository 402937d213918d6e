// Package overlay writes the input of `go build -overlay`, with which a test builds the product with a defect
// that is in no source file of it.
package overlay

import (
	"cmp"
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

// Write applies edits in order, stores the results in directory, and returns the value for -overlay.
func Write(directory string, edits ...Edit) (string, error) {
	replacements := map[string]string{}
	for index, edit := range edits {
		inputPath := cmp.Or(replacements[edit.Path], edit.Path)
		replacements[edit.Path] = filepath.Join(directory, fmt.Sprintf("edited%d.go", index))
		if err := edit.writeResult(inputPath, replacements[edit.Path]); err != nil {
			return "", err
		}
		if edit.AddedFile != "" {
			replacements[filepath.Join(filepath.Dir(edit.Path), filepath.Base(edit.AddedFile))] = edit.AddedFile
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	path := filepath.Join(directory, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, encoded, 0o600))
}

func (e Edit) writeResult(inputPath, outputPath string) error {
	source, err := os.ReadFile(inputPath)
	if err != nil {
		return err
	}
	if count := strings.Count(string(source), e.Original); count != 1 {
		return fmt.Errorf("%s has %d occurrences of %q, expected 1; update the edit", e.Path, count, e.Original)
	}
	return os.WriteFile(outputPath, []byte(strings.Replace(string(source), e.Original, e.Replacement, 1)), 0o600)
}
