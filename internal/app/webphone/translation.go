package webphone

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"github.com/vanterra/mist/internal/config/textfile"
)

// englishPath has every string, by its key.
const englishPath = applicationDirectory + "/locales/en.json"

var placeholderPattern = regexp.MustCompile(`\{\w+\}`)

// Translations maps a language tag to its strings. A string that a language lacks stays English.
type Translations map[string]map[string]string

func (t Translations) getNonNil() Translations {
	if t == nil {
		return Translations{}
	}
	return t
}

// ReadTranslations reads files that are named after their language, such as ar.json or pt-BR.json.
func (s Source) ReadTranslations(paths []string) (Translations, error) {
	contents, err := fs.ReadFile(s.getFiles("."), englishPath)
	if err != nil {
		return nil, err
	}
	var english map[string]string
	if err := json.Unmarshal(contents, &english); err != nil {
		return nil, fmt.Errorf("%s: %w", englishPath, err)
	}
	translations := Translations{}
	for _, path := range paths {
		tag, err := language.Parse(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
		if err != nil {
			return nil, fmt.Errorf("%s: the file's name is no language tag, as in ar.json or pt-BR.json", path)
		}
		if translations[tag.String()] != nil {
			return nil, fmt.Errorf("%s: language %s has two files", path, tag)
		}
		translations[tag.String()], err = textfile.ReadAndParse(path, func(contents []byte) (map[string]string, error) { return parseTranslation(contents, english) })
		if err != nil {
			return nil, err
		}
	}
	return translations, nil
}

func parseTranslation(contents []byte, english map[string]string) (translation map[string]string, _ error) {
	if err := json.Unmarshal(contents, &translation); err != nil {
		return nil, fmt.Errorf("expected a JSON object of strings: %w", err)
	}
	maps.DeleteFunc(translation, func(_, text string) bool { return text == "" }) // Translation tools export an untranslated string so.
	for _, key := range slices.Sorted(maps.Keys(translation)) {
		if english[key] == "" {
			return nil, fmt.Errorf("key %q is not in %s", key, englishPath)
		}
		if actual, expected := listPlaceholders(translation[key]), listPlaceholders(english[key]); !slices.Equal(actual, expected) {
			return nil, fmt.Errorf("key %q has the placeholders %q, expected %q", key, actual, expected)
		}
	}
	return translation, nil
}

func listPlaceholders(text string) []string {
	return slices.Compact(slices.Sorted(slices.Values(placeholderPattern.FindAllString(text, -1))))
}
