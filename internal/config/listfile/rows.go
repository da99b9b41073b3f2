// Package listfile reads the lists of invitees, codes and addresses that operators type, or save from a spreadsheet.
// It refuses a file that has more than one plausible reading, and names the line and the fix.
package listfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/vanterra/mist/internal/config/textfile"
)

const (
	// MaxSize bounds a file, in bytes. It admits a roster with as many members as the revocation list can hold.
	MaxSize = 1 << 30
	// separators is ordered by how rarely each occurs inside a cell.
	separators = "\t;|,"
	// maxTitleRowCount bounds the rows above the first item.
	maxTitleRowCount = 8
	// sampleSize is the length of the prefix that selects the separator.
	sampleSize = 64 << 10
)

// List is the result of reading a file.
type List[T any] struct {
	Items []T
	// Notices names each row and column that has text and is not part of an item.
	Notices []string
}

// row is a record that has at least one non-blank cell.
type row struct {
	lineNumber int
	// source is the text of the row in the file, without blank lines around it.
	source string
	// cells have no white space around them.
	cells []string
	// hasInvalidQuotes is set if a cell starts with a quote and the row violates RFC 4180. The row is then one line, split at every separator.
	hasInvalidQuotes bool
	// isConfidential keeps source out of errors and notices.
	isConfidential bool
}

func (r *row) getCell(index int) string {
	if index < 0 || index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

func (r *row) countValues() (count int) {
	for _, cell := range r.cells {
		if cell != "" {
			count++
		}
	}
	return count
}

func (r *row) newError(format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", r.lineNumber, fmt.Errorf(format, arguments...))
}

func (r *row) quoteSource() string {
	if r.isConfidential {
		return "this row"
	}
	return fmt.Sprintf("%.80q", r.source)
}

func (r *row) describeAsTitle() string {
	notice := fmt.Sprintf("line %d is a title or a header, and was skipped", r.lineNumber)
	if r.isConfidential {
		return notice
	}
	return notice + ": " + r.quoteSource()
}

// table is a decoded file.
type table struct {
	// text has only LF line endings.
	text      string
	separator rune
}

// directivePattern matches the first line with which a file tells Excel its separator.
var directivePattern = regexp.MustCompile(`^"?sep=([` + separators + `])"?\n`)

func readTable(input io.Reader) (table, error) {
	contents, err := io.ReadAll(io.LimitReader(input, MaxSize+1))
	if err != nil {
		return table{}, err
	}
	if len(contents) > MaxSize {
		return table{}, fmt.Errorf("file is larger than the limit of %d bytes", MaxSize)
	}
	text := string(textfile.Normalize(contents))
	if strings.ContainsRune(text, 0) {
		return table{}, errors.New(`file is a workbook, or UTF-16 without a byte order mark; save it as "CSV UTF-8"`)
	}
	text = strings.ReplaceAll(strings.ReplaceAll(text, "\r\n", "\n"), "\r", "\n")
	if match := directivePattern.FindStringSubmatch(text); match != nil {
		return table{text[len(match[0])-1:], rune(match[1][0])}, nil
	}
	return table{text, selectSeparator(text[:min(len(text), sampleSize)])}, nil
}

// selectSeparator returns the separator that splits the most rows of sample.
func selectSeparator(sample string) (selected rune) {
	maxRowCount := -1
	for _, separator := range separators {
		rowCount := 0
		for r := range (table{sample, separator}).iterateRows() {
			if len(r.cells) > 1 && !r.hasInvalidQuotes {
				rowCount++
			}
		}
		if rowCount > maxRowCount {
			selected, maxRowCount = separator, rowCount
		}
	}
	return selected
}

// iterateRows does not use csv.Reader.LazyQuotes, with which an unclosed quote silently absorbs the rows after it.
func (t table) iterateRows() iter.Seq[row] {
	return func(yield func(row) bool) {
		reader, readerOffset := t.newReader(0), 0
		for offset, lineNumber := 0, 1; offset < len(t.text); {
			cells, err := reader.Read()
			rest := strings.TrimLeft(t.text[offset:], "\n")
			start, end := len(t.text)-len(rest), readerOffset+int(reader.InputOffset())
			r := row{lineNumber: lineNumber + start - offset, cells: cells}
			if err != nil {
				line, _, _ := strings.Cut(rest, "\n")
				r.cells, end = strings.Split(line, string(t.separator)), start+len(line)
				r.hasInvalidQuotes = slices.ContainsFunc(r.cells, func(cell string) bool { return strings.HasPrefix(trimCell(cell), `"`) })
				reader, readerOffset = t.newReader(end), end
			}
			r.source = strings.TrimRight(t.text[start:end], "\n")
			offset, lineNumber = end, r.lineNumber+strings.Count(t.text[start:end], "\n")
			for index, cell := range r.cells {
				r.cells[index] = trimCell(cell)
			}
			if r.countValues() > 0 && !yield(r) {
				return
			}
		}
	}
}

func (t table) newReader(offset int) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(t.text[offset:]))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = t.separator, -1, t.separator != '\t'
	return reader
}

// trimCell also removes zero-width spaces and the byte order marks of concatenated files.
func trimCell(cell string) string {
	return strings.TrimFunc(cell, func(character rune) bool {
		return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
	})
}
