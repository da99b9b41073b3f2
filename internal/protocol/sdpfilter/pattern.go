package sdpfilter

import (
	"regexp"
	"sync"
)

// compileLazily keeps the package's patterns out of the start of a phone in a browser, which filters nothing before its first call.
func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}
