package webphone

import (
	"io/fs"
	"path"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTypeScriptHasEveryConstantOfTheSDK(t *testing.T) {
	files := findTestSource(t).getFiles(".")
	for _, test := range []struct{ goPath, pattern, typeScriptPath string }{
		{"mobile/errors.go", `\tError\w+ += (".+")`, "web/src/errors.ts"},
		{"../internal/protocol/location/access/endpoint.go", `WebSocketProtocol = (".+")`, "web/src/preconnect.ts"},
		{"../internal/app/webphone/precompilation.go", `\t(precompilerCount = \d+)`, "web/src/module.ts"},
		{"result.go", `(?:Reason|Outcome) += (".+")`, "web/src/types.ts"},
	} {
		goSource, err := fs.ReadFile(files, path.Join("client", test.goPath))
		require.NoError(t, err)
		typeScript, err := fs.ReadFile(files, path.Join("client", test.typeScriptPath))
		require.NoError(t, err)
		matches := regexp.MustCompile(test.pattern).FindAllSubmatch(goSource, -1)
		require.NotEmpty(t, matches, test.goPath)
		for _, match := range matches {
			assert.Contains(t, string(typeScript), string(match[1]), "add it to client/%s", test.typeScriptPath)
		}
	}
}

func TestCaddyfileHasThePagesPolicy(t *testing.T) {
	contents, err := fs.ReadFile(findTestSource(t).getFiles("deploy"), "Caddyfile")
	require.NoError(t, err)
	require.Contains(t, string(contents), `"`+ContentSecurityPolicy+`; frame-ancestors 'none'"`)
}
