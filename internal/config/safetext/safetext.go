// Package safetext makes text from other people safe to show.
package safetext

import (
	"fmt"
	"strings"
	"unicode"
)

// IsUnsafe reports whether character can move the cursor, start an escape sequence, end a line or
// reorder the text around it. The joiners that Persian, Indic scripts and emoji need are safe.
func IsUnsafe(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
}

// Escape returns text as one line of valid UTF-8, with each unsafe character written as \uXXXX. That
// notation is also valid inside a JSON string.
func Escape(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if IsUnsafe(character) {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// Quote returns text after Escape, between double quotes that text cannot close.
func Quote(text string) string { return `"` + Escape(quoteEscaper.Replace(text)) + `"` }

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
