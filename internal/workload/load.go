package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/pelletier/go-toml/v2"
)

const maxFileSize = 1 << 20

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	file, err := os.Open(path) //nolint:gosec // The user names the file.
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	return Parse(path, text)
}

// Parse validates the text of a workload. The error has one line for each problem, which names the
// file, the key and the cause.
func Parse(fileName string, text []byte) (*Workload, error) {
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("%s: larger than the limit of %d bytes", fileName, maxFileSize)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s: not UTF-8 text; if it is UTF-16, save it as UTF-8", fileName)
	}
	root := &table{errors: new([]error)}
	if err := toml.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &root.values); err != nil {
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
