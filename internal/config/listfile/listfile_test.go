package listfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func encodeUTF16(t *testing.T, text string) string {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestInviteesAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	expected := []enrollment.Record{{DisplayName: "Amara Testov", Note: "depot 7"}, {DisplayName: "Inés Ejemplo", Note: "nurse"}}
	for name, contents := range map[string]string{
		"tab":                  "name\tnote\nAmara Testov\tdepot 7\nInés Ejemplo\tnurse",
		"comma":                "\ufeffname,note\r\nAmara Testov,depot 7\r\nInés Ejemplo,nurse\r\n",
		"semicolon":            "name;note\r\nAmara Testov;depot 7\r\nInés Ejemplo;nurse\r\n;\r\n",
		"pipe":                 "name | note\nAmara Testov | depot 7\nInés Ejemplo | nurse\n",
		"CR":                   "name,note\rAmara Testov,depot 7\rInés Ejemplo,nurse\r",
		"UTF-16":               encodeUTF16(t, "Name\tNote\r\nAmara Testov\tdepot 7\r\nInés Ejemplo\tnurse\r\n"),
		"decomposed":           "name\tnote\nAmara Testov\u00a0\tdepot 7\nIne\u0301s Ejemplo\tnurse\n",
		"quotes":               "name,note\r\n\"Amara Testov\",\"depot\r\n7\"\r\n\"Inés Ejemplo\",\"nurse\"\r\n",
		"empty columns":        "name,note,,\nAmara Testov,depot 7,,\nInés Ejemplo,nurse,,\n",
		"directive":            "sep=;\nName;Note\nAmara Testov;depot 7\nInés Ejemplo;nurse\n",
		"typed with header":    "name, note\nAmara Testov, depot 7\nInés Ejemplo, \"nurse\"\n",
		"title":                "Volunteers, March;\n;\nFull Name;Comments\nAmara Testov;depot 7\nInés Ejemplo;nurse\n",
		"note before the name": "Notes,Name\ndepot 7,Amara Testov\nnurse,Inés Ejemplo\n",
		"other columns":        ",No.,Name,Phone,Note\n,1,Amara Testov,555,depot 7\n,2,Inés Ejemplo,556,nurse\n",
		"Russian header":       "Заметка;Имя\ndepot 7;Amara Testov\nnurse;Inés Ejemplo\n",
	} {
		list, err := ReadInvitees(strings.NewReader(contents), findHome)
		require.NoError(t, err, name)
		require.Equal(t, expected, list.Items, name)
	}
}

func TestNamesKeepTheirPunctuation(t *testing.T) {
	for contents, expected := range map[string][]enrollment.Record{
		"name\tnote\nTestov, Amara\tdriver, nights\nBob\n":         {{DisplayName: "Testov, Amara", Note: "driver, nights"}, {DisplayName: "Bob"}},
		"name\tnote\nBob\nInes \"Ini\" Ejemplo\tnurse\n":           {{DisplayName: "Bob"}, {DisplayName: `Ines "Ini" Ejemplo`, Note: "nurse"}},
		"\"Testov, Amara\"\n\"Ines \"\"Ini\"\" E.\"\n":             {{DisplayName: "Testov, Amara"}, {DisplayName: `Ines "Ini" E.`}},
		"name;note\nTestov, Amara;\nBob;\"a; b, c\"\n":             {{DisplayName: "Testov, Amara"}, {DisplayName: "Bob", Note: "a; b, c"}},
		"name,note\nAmara,driver; nights\nBob,member\nCarol,x|y\n": {{DisplayName: "Amara", Note: "driver; nights"}, {DisplayName: "Bob", Note: "member"}, {DisplayName: "Carol", Note: "x|y"}},
	} {
		list, err := ReadInvitees(strings.NewReader(contents), findHome)
		require.NoError(t, err, contents)
		require.Equal(t, expected, list.Items, contents)
	}
}

func TestSkippedTextIsReported(t *testing.T) {
	list, err := ReadInvitees(strings.NewReader("\nVolunteers\nname,phone,note\nAmara,555,driver\n"), findHome)
	require.NoError(t, err)
	require.Equal(t, []string{`line 2 is a title or a header, and was skipped: "Volunteers"`, `column "phone" is not "name", "note" or "offered home", and was skipped`}, list.Notices)
}

func TestAmbiguousInviteesAreRefusedWithTheCause(t *testing.T) {
	for contents, expected := range map[string]string{
		"Amara, informant\n":                                   "line 1: the comma",
		"Amara, informant; depot 7\n":                          "line 1: the comma",
		"Bob\t\nAmara, informant\n":                            "line 2: the comma",
		"name\tnote\nBob\tdriver\nAmara;informant\n":           "line 3: the name",
		"name\tnote\nAmara,informant\tat depot 7\n":            "line 2: the name",
		"\"Amara,informant\"\n":                                "line 1: the name",
		"name\nAmara, informant\n":                             "line 2: this row has 2 columns",
		"1,Amara,informant\n":                                  "line 1: this row has several columns",
		"note,name\ndriver, informant,\n":                      "line 2: this row has 3 columns",
		"Volunteers,\nAmara,driver\nBob,\n":                    "line 2: this row has several columns",
		"member,Amara\ninformant,Bob\n":                        "line 1: this row has several columns",
		"Amara\n\"Bob,informant\nCarol\n":                      "line 2: a quoted cell",
		"Volunteers\n\nAmara\nBob\n":                           `line 1: "Volunteers" may be a title`,
		"Volunteers\nAmara\tdriver\nBob\tnurse\n":              "line 2: this row has several columns",
		"informant\tAmara\nnurse\tBob\n":                       "line 1: this row has several columns",
		"Maelezo;Jina\ninformant;Amara\n":                      "line 1: this row has several columns",
		"First name,Last name\nAmara,Testov\n":                 `has no column "name"`,
		"Note,Volunteer\ninformant,Amara\n":                    `has no column "name"`,
		"Name,Display name\nAmara Testov,Owl\n":                "line 1: both",
		"Amara,driver\nName,Note\nZoe,nurse\n":                 "line 1: this row may be an invitee",
		"name\nAmara\n\ufeffname\nBob\n":                       "line 3: this row is a second header",
		"name,note\nAmara,\"a\nb\"\n\nBob,\"driver\nCarol,x\n": "line 5: a quoted cell",
		"name,note\nA \"B\" C,\"driver\ninformant\"\nBob,x\n":  "line 2: a quoted cell",
		"name,note\n\"Amara\ninformant\",driver\n":             "control character",
		"name,note\n,informant\n":                              "line 2: display name has 0 bytes",
		"name,note\n#N/A,driver\n":                             "line 2: \"#N/A\" seems",
		"Role,Volunteer name\ninformant,Amara\n":               `has no column "name"`,
		"Note (private)\tName (shown)\ninformant\tAmara\n":     `has no column "name"`,
		"王伟，线人\n":                                              "line 1: the name",
		"王伟；线人\n":                                              "line 1: the name",
		"أمارا، مخبر\n":                                        "line 1: the name",
		"الاسم،ملاحظة\nأمارا،مخبر\n":                           "line 1: the name",
		"Amara Testov      informant\n":                        "line 1: the name",
		"Amara\nIn\xe9s\n":                                     "line 2 is not UTF-8",
		"PK\x03\x04\x14\x00":                                   "workbook",
		strings.Repeat("Amara\n", 20) + "Name\nZoe\n":          "line 9: this row may be an invitee",
	} {
		list, err := ReadInvitees(strings.NewReader(contents), findHome)
		require.ErrorContains(t, err, expected, contents)
		require.Empty(t, list.Items)
	}
}

var firstAddress, secondAddress = identity.Address{ID: identity.ID{1}}, identity.Address{ID: identity.ID{2}, Home: 12}

// expandAddresses replaces $1 and $2 with firstAddress and secondAddress.
var expandAddresses = strings.NewReplacer("$1", firstAddress.String(), "$2", secondAddress.String()).Replace

func TestAddressesAreReadFromAnyColumn(t *testing.T) {
	for _, contents := range []string{
		"$1\n$2", " $1\t\"Ini\" E\tnote\r\n\r\n$2\t\"unclosed\n", "$1,In\xe9s\r$2,Bob\r", "Lost phones, March\n\nName;Address\nAmara;$1\nBob;$2\n;\n",
		"\"Testov, Amara\",\"$1\",\"two\nlines\"\n\"Bob\",\"$2\",\"\"\n", "$1\t$1\n$2\n",
		"#,Name,Link\n1,Amara,https://mist1.example.org/#address=$1&name=Amara+T%2C\n2,Bob,$2\n",
	} {
		list, err := ReadAddresses(strings.NewReader(expandAddresses(contents)))
		require.NoError(t, err, contents)
		require.Equal(t, []identity.Address{firstAddress, secondAddress}, list.Items, contents)
	}
}

func TestNoAddressIsSkipped(t *testing.T) {
	for contents, expected := range map[string]string{
		"$1\t$2\n":                           "line 1: column 2 also",
		"$1,Amara,\"see\n$2\"\n":             "line 1: column 3 also",
		"$1\t\"a\n$2\tb\"\n":                 "line 1: column 2 also",
		"$1,\n,$2\n":                         "line 2: column 2 also",
		"$1 $2\n":                            "line 1: address has",
		"Revoke $1\n$2\n":                    "line 1: address must start",
		firstAddress.String()[1:] + "\n$2\n": "line 1: address must start",
		"mist1abc\n$2\n":                     "line 1: address has 8 characters",
		"Amara,$1\n#Bob,$2\n":                "line 2: \"#Bob,",
		"https://example.org/#address=$1&name=A $2\n": "line 1: address must start",
		"Amara,$1\nBob,\n":                            "line 2: no address",
		strings.Repeat("Amara\n", 9) + "$1":           "line 9: no address",
	} {
		list, err := ReadAddresses(strings.NewReader(expandAddresses(contents)))
		require.ErrorContains(t, err, expected, contents)
		require.Empty(t, list.Items)
	}
}

func TestCodesAreReadFromTheOutputOfInvite(t *testing.T) {
	first, second := enrollment.Code{Secret: enrollment.Secret{1}}, enrollment.Code{Secret: enrollment.Secret{2}}
	list, err := ReadCodes(strings.NewReader("Code,Name,Link\n" + first.Format() + ",Amara,https://example.org/#" + first.Format() + "\n" + second.Format() + ",Bob,\n"))
	require.NoError(t, err)
	require.Equal(t, []enrollment.Code{first, second}, list.Items)
	_, err = ReadCodes(strings.NewReader(first.Format() + "\t" + second.Format()[1:]))
	require.ErrorContains(t, err, "line 1: column 2 also")
}

// FuzzReadInvitees checks that the issuer can store each invitee of an accepted file unchanged.
func FuzzReadInvitees(f *testing.F) {
	f.Add("Alice\tclinic 1\r\n\r\n Bob \n")
	f.Add("\xff\xfeA\x00\t\x00b\x00\n\x00")
	f.Add("sep=;\nTitle\nnote;name\n\"a\nb\";A \"B\"\n")
	f.Fuzz(func(t *testing.T, contents string) {
		list, _ := ReadInvitees(strings.NewReader(contents), findHome)
		for _, expected := range list.Items {
			var stored enrollment.Record
			require.True(t, stored.Parse(expected.Encode()))
			require.Equal(t, expected, stored)
		}
	})
}

// FuzzReadAddresses checks that an accepted file yields each of its addresses, whatever text surrounds them.
func FuzzReadAddresses(f *testing.F) {
	f.Add("address\n", "\tAmara\n", ",\"Bob\"")
	f.Add("\"", "\";\"a\nb\"\r", "")
	f.Fuzz(func(t *testing.T, prefix, infix, suffix string) {
		if list, err := ReadAddresses(strings.NewReader("\n" + prefix + firstAddress.String() + infix + secondAddress.String() + suffix)); err == nil {
			require.Subset(t, list.Items, []identity.Address{firstAddress, secondAddress})
		}
	})
}

func findHome(name string) (topology.Home, error) {
	home, isKnown := map[string]topology.Home{"": 0, "ke": 7}[name]
	if !isKnown {
		return 0, fmt.Errorf("home %q is unknown", name)
	}
	return home, nil
}

func TestRowsOfferHomes(t *testing.T) {
	list, err := ReadInvitees(strings.NewReader("Offered Home;Name\r\n ke ;Amara\r\n;Inés\r\n"), findHome)
	require.NoError(t, err)
	require.Equal(t, List[enrollment.Record]{Items: []enrollment.Record{{DisplayName: "Amara", Home: 7}, {DisplayName: "Inés"}}}, list)
	list, err = ReadInvitees(strings.NewReader("name,note,home\nAmara,driver,ke\n"), findHome)
	require.NoError(t, err)
	require.Zero(t, list.Items[0].Home)
	require.Equal(t, []string{`column "home" is not "name", "note" or "offered home", and was skipped`}, list.Notices)
	_, err = ReadInvitees(strings.NewReader("name,offered_home\nAmara,ke\nInés,es\n"), findHome)
	require.ErrorContains(t, err, `line 3: home "es" is unknown`)
}
