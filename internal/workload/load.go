package workload

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"github.com/vanterra/mist/internal/textfile"
)

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	return Parse(path, text)
}

// Parse validates the text of a workload. The error has one line for each problem, which names the
// file, the key and the cause.
func Parse(fileName string, text []byte) (*Workload, error) {
	root := &table{errors: new([]error)}
	if err := toml.Unmarshal(text, &root.values); err != nil {
		if syntaxError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, column := syntaxError.Position()
			return nil, fmt.Errorf("%s:%d:%d: %w, in %q", fileName, line, column, err, getLine(text, line))
		}
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	workload := readWorkload(root)
	for index, err := range *root.errors {
		(*root.errors)[index] = fmt.Errorf("%s: %w", fileName, err)
	}
	if err := errors.Join(*root.errors...); err != nil {
		return nil, err
	}
	return workload, nil
}

// getLine returns the start of the line of text with the given number, counted from 1.
func getLine(text []byte, number int) []byte {
	const maxLength = 80
	for line := range bytes.Lines(text) {
		if number--; number == 0 {
			return bytes.TrimSpace(line[:min(len(line), maxLength)])
		}
	}
	return nil
}
