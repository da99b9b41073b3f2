package listfile

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const missingHeaderHint = `put a header row with the columns "name" and "note" above the first invitee`

var (
	nameHeadingPattern = regexp.MustCompile(`(?i)^((display|full|member)[ _-]?)?names?:?$|^(member|invitee|nom|nombre|nome|naam|имя|фио|ім'я|姓名|名前|الاسم|نام)$`)
	noteHeadingPattern = regexp.MustCompile(`(?i)^((private[ _-]?)?note|comment|remark|nota|notiz|bemerkung|remarque|заметка|примечание|备注)s?:?$`)
	// homeHeadingPattern does not match "home", which may be the heading of a postal address or a telephone number.
	homeHeadingPattern = regexp.MustCompile(`(?i)^offered[ _-]?homes?:?$`)
	// otherHeadingPattern matches headings that do not identify the column of the display name.
	otherHeadingPattern = regexp.MustCompile(`(?i)^((first|last|given|family|sur|user|nick|vor|nach)[ _-]?name|e-?mail|[\w']+ name|(name|note)s? ?\(.*\)|name of .*)$`)
	// joinedCellsPattern matches a separator inside a name. People type a space after a comma, and spreadsheets do not.
	// Arabic, Chinese and Japanese keyboards have their own separators, and a typed list may align its columns with spaces.
	joinedCellsPattern = regexp.MustCompile(`[;|،؛，；｜、]|,\S|\pZ{3}`)
	// typedCommaPattern matches a row such as `Testov, Amara`.
	typedCommaPattern = regexp.MustCompile(`^[^",]*,\s+\S`)
	// nonNamePattern matches a comment, a code fence, a spreadsheet's error value or formula, and a row of sums.
	nonNamePattern = regexp.MustCompile(`(?i)^[#=\x60]|^(grand |sub)?total\b[\s:\d]*$`)
)

// NewInvitee returns the validated record of an invitation, with its text in normalization form C and its note on one line.
func NewInvitee(name, note string) (enrollment.Record, error) {
	record := enrollment.Record{DisplayName: norm.NFC.String(trimCell(name)), Note: norm.NFC.String(strings.Join(strings.Fields(note), " "))}
	return record, record.Validate()
}

// ReadInvitees reads a list of display names and notes. A header row names their columns. A list without one may have
// only names, because either of two columns could hold the private notes. findHome resolves each row's offered home, whose name is empty if the row has none.
func ReadInvitees(input io.Reader, findHome func(name string) (topology.Home, error)) (list List[enrollment.Record], err error) {
	t, err := readTable(input)
	if err != nil {
		return list, err
	}
	if err := textfile.CheckUTF8([]byte(t.text)); err != nil {
		return list, err
	}
	rows, columns := slices.Collect(t.iterateRows()), inviteeColumns{nameIndex: 0, noteIndex: -1, homeIndex: -1, count: 1}
	if headerIndex := slices.IndexFunc(rows, isHeader); headerIndex >= 0 {
		columns, list.Notices, err = parseHeader(rows[:headerIndex], &rows[headerIndex])
		rows = rows[headerIndex+1:]
	} else {
		err = checkRowsWithoutHeader(rows, t.separator)
	}
	if err != nil {
		return List[enrollment.Record]{}, err
	}
	for _, r := range rows {
		record, err := columns.parseRow(&r)
		if err != nil {
			return List[enrollment.Record]{}, err
		}
		record.Home, err = findHome(r.getCell(columns.homeIndex))
		if err != nil {
			return List[enrollment.Record]{}, r.newError("%w", err)
		}
		list.Items = append(list.Items, record)
	}
	return list, nil
}

// isHeader does not take a note such as "member" for a heading, unless the row has only that cell or another known heading.
func isHeader(r row) bool {
	index := slices.IndexFunc(r.cells, nameHeadingPattern.MatchString)
	if index < 0 {
		return false
	}
	mayBeNote := strings.EqualFold(r.cells[index], "member") || strings.EqualFold(r.cells[index], "invitee")
	return !mayBeNote || len(r.cells) == 1 || slices.ContainsFunc(r.cells, noteHeadingPattern.MatchString) || slices.ContainsFunc(r.cells, homeHeadingPattern.MatchString)
}

// inviteeColumns is the layout of a list. The index of a column that it lacks is negative.
type inviteeColumns struct{ nameIndex, noteIndex, homeIndex, count int }

func parseHeader(titles []row, header *row) (columns inviteeColumns, notices []string, err error) {
	for index, title := range titles {
		// A title may contain the separator. A row counts as an invitee if it is as full as the header, and no blank row is between them.
		isInvitee := title.countValues() > 1 && title.countValues() == header.countValues() && title.lineNumber+len(titles)-index == header.lineNumber
		if isInvitee || index == maxTitleRowCount {
			return columns, nil, title.newError("this row may be an invitee, but is above the header in line %d; move the header up, or delete this row", header.lineNumber)
		}
		notices = append(notices, title.describeAsTitle())
	}
	columns = inviteeColumns{
		nameIndex: slices.IndexFunc(header.cells, nameHeadingPattern.MatchString),
		noteIndex: slices.IndexFunc(header.cells, noteHeadingPattern.MatchString), count: len(header.cells),
		homeIndex: slices.IndexFunc(header.cells, homeHeadingPattern.MatchString),
	}
	if columns.noteIndex < 0 && columns.homeIndex < 0 && columns.count == 2 {
		columns.noteIndex = 1 - columns.nameIndex
	}
	for index, heading := range header.cells {
		switch {
		case index != columns.nameIndex && nameHeadingPattern.MatchString(heading):
			return columns, nil, header.newError("both %q and %q may be the column of the display name; rename one", header.cells[columns.nameIndex], heading)
		case index != columns.homeIndex && homeHeadingPattern.MatchString(heading):
			return columns, nil, header.newError("both %q and %q may be the column of the offered home; rename one", header.cells[columns.homeIndex], heading)
		case index != columns.nameIndex && index != columns.noteIndex && index != columns.homeIndex && heading != "":
			notices = append(notices, fmt.Sprintf(`column %.80q is not "name", "note" or "offered home", and was skipped`, heading))
		}
	}
	return columns, notices, nil
}

// checkRowsWithoutHeader refuses rows in which the first column may be something else than a whole name.
func checkRowsWithoutHeader(rows []row, separator rune) error {
	if len(rows) > 1 && (slices.ContainsFunc(rows[0].cells, noteHeadingPattern.MatchString) || slices.ContainsFunc(rows[0].cells, otherHeadingPattern.MatchString)) {
		return rows[0].newError(`%.80q seems to be a header, but has no column "name"; give that heading to the column of the display name`, rows[0].source)
	}
	for _, r := range rows {
		isQuoted := strings.HasPrefix(strings.TrimSpace(r.source), `"`)
		if !isQuoted && (strings.Contains(r.cells[0], ",") || separator == ',' && typedCommaPattern.MatchString(r.source)) {
			return r.newError("the comma in %.80q may be part of a name, or start a note; put the name in double quotes, or %s", r.source, missingHeaderHint)
		}
		if !r.hasInvalidQuotes && strings.Join(r.cells[1:], "") != "" {
			return r.newError("this row has several columns, and no header tells the display name from a private note; %s", missingHeaderHint)
		}
	}
	if len(rows) > 1 && rows[1].lineNumber > rows[0].lineNumber+1 {
		return rows[0].newError("%.80q may be a title or a name; %s", rows[0].cells[0], missingHeaderHint)
	}
	return nil
}

func (c inviteeColumns) parseRow(r *row) (record enrollment.Record, err error) {
	name := r.getCell(c.nameIndex)
	switch {
	case r.hasInvalidQuotes:
		return record, r.newError(`a quoted cell in %.80q does not end with its quote; put the whole cell in double quotes, and write each quote inside it as ""`, r.source)
	case len(r.cells) > c.count && strings.Join(r.cells[c.count:], "") != "":
		return record, r.newError("this row has %d columns, expected at most %d; put a cell that contains the separator in double quotes, or name every column in a header row", len(r.cells), c.count)
	case len(r.cells) > c.count && c.nameIndex > 0:
		return record, r.newError("this row has %d columns and the header has %d, so its name may be in another column", len(r.cells), c.count)
	case isHeader(*r):
		return record, r.newError("this row is a second header; delete it")
	case joinedCellsPattern.MatchString(name):
		return record, r.newError("the name %.80q has a separator, so it may include a note; use one separator in the whole file, or pass this name as an argument", name)
	case nonNamePattern.MatchString(name):
		return record, r.newError("%.80q seems to be a comment, a formula or a sum; delete this row, or pass this name as an argument", name)
	}
	record, err = NewInvitee(name, r.getCell(c.noteIndex))
	if err != nil {
		return record, r.newError("%w", err)
	}
	return record, nil
}
