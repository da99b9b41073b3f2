package web

import (
	"os"
	"os/exec"
	"testing"

	"github.com/evanw/esbuild/pkg/api"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func TestPunctuationAfterALinkIsNoPartOfIt(t *testing.T) {
	node := localphonetest.RequireProgram(t, "node", "nodejs")
	source, err := os.ReadFile(moduletest.GetPath(t, "web/src/links.ts"))
	require.NoError(t, err)
	const statements = `globalThis.location = { href: "https://phone.example.org/" };
	for (const name of ["Amina", "Bob Jr.", "Ana (nurse)", "a_", "ليلى"]) {
		for (const template of ["LINK", "Call me (LINK).", "<LINK>", "LINK, please", '<a href="LINK">me</a>', "LINK\u060c", "LINK\u200f", "*LINK*", "#1 LINK!"]) {
			const text = template.replace("LINK", formatContactLink("mist1", name));
			const link = parseLink(text);
			if (link.name !== name || link.address !== "mist1") console.log(text, link);
		}
	}
	console.log(parseLink("Join at https://phone.example.org/#join=AB-CD.").invitation);`
	script := api.Transform(string(source)+statements, api.TransformOptions{Loader: api.LoaderTS, Format: api.FormatIIFE})
	require.Empty(t, script.Errors)
	output, err := exec.CommandContext(t.Context(), node, "--eval", string(script.Code)).Output()
	require.NoError(t, err)
	require.Equal(t, "AB-CD\n", string(output))
}
