// Package textfile reads text files as editors, shells and mail clients save them, and writes them
// atomically.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize bounds a file, in bytes.
const MaxSize = 16 << 20

// ErrLocked reports a directory that another process, or another part of this one, has locked.
var ErrLocked = errors.New("directory is in use by another process")

// Read returns the contents of a file of at most MaxSize bytes, after [Normalize].
func Read(path string) ([]byte, error) {
	contents, err := ReadBinary(path)
	return Normalize(contents), err
}

// ReadAndParse passes the result of [Read] to parse, and prefixes an error of parse with path.
func ReadAndParse[T any](path string, parse func(contents []byte) (T, error)) (T, error) {
	var zero T
	contents, err := Read(path)
	if err != nil {
		return zero, err
	}
	value, err := parse(contents)
	if err != nil {
		return zero, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// ReadBinary is [Read] without [Normalize].
func ReadBinary(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, MaxSize+1))
	if err != nil {
		return nil, err
	}
	if len(contents) > MaxSize {
		return nil, fmt.Errorf("%s: file is larger than the limit of %d bytes", path, MaxSize)
	}
	return contents, nil
}

// Normalize removes a byte order mark, and converts the UTF-16 that one announces to UTF-8.
func Normalize(contents []byte) []byte {
	if bytes.IndexAny(contents[:min(len(contents), 3)], "\ufeff\ufffd") != 0 {
		return contents
	}
	// The decoders replace invalid input, so they cannot fail.
	converted, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	return converted
}

// CheckUTF8 names the first line of contents that is not UTF-8, or has the replacement character of an earlier conversion.
func CheckUTF8(contents []byte) error {
	if index := bytes.IndexRune(contents, utf8.RuneError); index >= 0 {
		return fmt.Errorf("line %d is not UTF-8 text; save the file with the encoding UTF-8", 1+bytes.Count(contents[:index], []byte("\n")))
	}
	return nil
}

// IsTemporaryName reports whether name is that of a temporary file of WritePrivate for the file targetName.
func IsTemporaryName(name, targetName string) bool {
	suffix, hasPrefix := strings.CutPrefix(name, "."+targetName)
	return hasPrefix && suffix != "" && strings.Trim(suffix, "0123456789") == ""
}
