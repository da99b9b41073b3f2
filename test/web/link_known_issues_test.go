package web

import (
	"os"
	"os/exec"
	"testing"

	"github.com/evanw/esbuild/pkg/api"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func TestPunctuationAfterALinkIsNoPartOfIt(t *testing.T) {
	node := localphonetest.RequireProgram(t, "node", "nodejs")
	knownissue.ExpectFailure(t, `actual  : "Amina\).`, func(t *testing.T) {
		source, err := os.ReadFile(moduletest.GetPath(t, "web/src/links.ts"))
		require.NoError(t, err)
		const statement = `process.stdout.write(parseLink("Call me (https://phone.example.org/#address=mist1&name=Amina).").name);`
		script := api.Transform(string(source)+statement, api.TransformOptions{Loader: api.LoaderTS, Format: api.FormatIIFE})
		require.Empty(t, script.Errors)
		name, err := exec.CommandContext(t.Context(), node, "--eval", string(script.Code)).Output()
		require.NoError(t, err)
		require.Equal(t, "Amina", string(name))
	})
}
