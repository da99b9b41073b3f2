package listfile

import (
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// keyFormat describes a value with a checksum, which is recognizable in any column.
type keyFormat[T comparable] struct {
	name  string
	parse func(string) (T, error)
	// pattern matches a cell with a key that is mistyped, or surrounded by other text.
	pattern *regexp.Regexp
}

var (
	addressFormat = keyFormat[identity.Address]{"address", identity.ParseAddress, regexp.MustCompile(`(?i)\bmist1|[a-z2-7]{40}`)}
	codeFormat    = keyFormat[enrollment.Code]{"code", enrollment.ParseInvitationCode, regexp.MustCompile(`(?i)([a-z0-9]{4,6}\p{Pd}){5}|[a-z2-7]{40}`)}
)

// ReadAddresses reads a list that has exactly one address in each row, all in one column.
func ReadAddresses(input io.Reader) (List[identity.Address], error) {
	return addressFormat.readList(input, false)
}

// ReadConfidentialAddresses is [ReadAddresses] for a service, whose log must name no member. Its errors and notices quote no row.
func ReadConfidentialAddresses(input io.Reader) (List[identity.Address], error) {
	return addressFormat.readList(input, true)
}

// ReadCodes is [ReadAddresses] for invitation codes.
func ReadCodes(input io.Reader) (List[enrollment.Code], error) {
	return codeFormat.readList(input, false)
}

func (f keyFormat[T]) readList(input io.Reader, isConfidential bool) (List[T], error) {
	t, err := readTable(input)
	if err != nil {
		return List[T]{}, err
	}
	var list List[T]
	columnIndex := -1
	for r := range t.iterateRows() {
		r.isConfidential = isConfidential
		if columnIndex < 0 {
			columnIndex = slices.IndexFunc(r.cells, f.containsKey)
		}
		if columnIndex < 0 && len(list.Notices) < maxTitleRowCount {
			list.Notices = append(list.Notices, r.describeAsTitle())
			continue
		}
		key, err := f.parseRow(&r, columnIndex)
		if err != nil {
			return List[T]{}, err
		}
		list.Items = append(list.Items, key)
	}
	return list, nil
}

func (f keyFormat[T]) containsKey(cell string) bool {
	_, err := f.parse(cell)
	return err == nil || f.pattern.MatchString(cell)
}

func (f keyFormat[T]) parseRow(r *row, columnIndex int) (key T, err error) {
	text := r.getCell(columnIndex)
	key, err = f.parse(text)
	for index, cell := range r.cells {
		// A link may repeat the key of its row.
		if other, otherErr := f.parse(cell); err == nil && otherErr == nil && other == key {
			continue
		}
		if index != columnIndex && f.containsKey(cell) && (text == "" || f.containsKey(strings.ReplaceAll(cell, text, ""))) {
			return key, r.newError("column %d also has text in the form of the %s in column %d; keep one %[2]s in each row, all in one column", index+1, f.name, columnIndex+1)
		}
	}
	if text == "" {
		return key, r.newError("no %s in %s; complete or delete this row", f.name, r.quoteSource())
	}
	if strings.HasPrefix(r.getCell(0), "#") {
		return key, r.newError(`%s seems to be a comment; delete this row, or its "#"`, r.quoteSource())
	}
	if err != nil {
		return key, r.newError("%w, in column %d", err, columnIndex+1)
	}
	return key, nil
}
