package webphone

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/stretchr/testify/require"
)

func findTestSource(t *testing.T) Source {
	t.Helper()
	source, err := FindSource("../../..")
	require.NoError(t, err)
	return source
}

func TestBuildDependsOnNeitherItsDirectoryNorTheEnvironment(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the SDK for another platform")
	}
	source, copyDirectory := findTestSource(t), t.TempDir()
	for _, name := range []string{"client", "internal/app", "internal/config", "internal/core", "internal/protocol", "web/src", "web/static", "web/locales"} {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, name), source.getFiles(name)))
	}
	files := Files{}
	for _, name := range []string{"go.mod", "go.sum", "web/tsconfig.json"} {
		require.NoError(t, files.addMatches(source.getFiles("."), name))
	}
	require.NoError(t, files.Write(copyDirectory))

	options := Options{Bootstrap: []byte("bootstrap")}
	expected, err := source.BuildSite(t.Context(), options)
	require.NoError(t, err)
	t.Setenv("GOFLAGS", "-gcflags=-N")
	actual, err := Source(copyDirectory).BuildSite(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, string(expected.FormatChecksums()), string(actual.FormatChecksums()))
	for path, contents := range actual {
		require.False(t, bytes.Contains(contents, []byte(PortalProxyPath+"?")), "%s has the test network's proxy", path)
	}

	options.Bootstrap = []byte("another bootstrap")
	changed, err := source.BuildSite(t.Context(), options)
	require.NoError(t, err)
	require.NotEqual(t, expected[serviceWorkerFile], changed[serviceWorkerFile], "a browser updates only after a change of the service worker")
}

func TestSourceWithoutTheWebPhoneIsRefused(t *testing.T) {
	_, err := FindSource(t.TempDir())
	require.ErrorContains(t, err, "--source")
}

func TestCompressedCopiesHoldTheFile(t *testing.T) {
	contents := bytes.Repeat([]byte("mist "), 1000)
	files := Files{"page.js": contents, "icon.png": contents}
	require.NoError(t, files.AddCompressedCopies())
	require.Equal(t, []string{"icon.png", "page.js", "page.js.br", "page.js.gz"}, files.listPaths())
	gzipReader, err := gzip.NewReader(bytes.NewReader(files["page.js.gz"]))
	require.NoError(t, err)
	for _, reader := range []io.Reader{gzipReader, brotli.NewReader(bytes.NewReader(files["page.js.br"]))} {
		decompressed, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, contents, decompressed)
	}
}

func TestTranslationIsChecked(t *testing.T) {
	source := findTestSource(t)
	read := func(name, contents string) (Translations, error) {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		return source.ReadTranslations([]string{path})
	}
	translations, err := read("pt_br.json", "\ufeff{\r\n\"callName\": \"Ligar para {name}\", \"join\": \"\"}\r\n")
	require.NoError(t, err)
	require.Equal(t, Translations{"pt-BR": {"callName": "Ligar para {name}"}}, translations)
	for _, test := range []struct{ name, contents, expected string }{
		{"portuguese-strings.json", `{}`, "no language tag"},
		{"pt.json", `["join"]`, "JSON object of strings"},
		{"pt.json", `{"jion": "Entrar"}`, `key "jion" is not in`},
		{"pt.json", `{"callName": "Ligar para {nome}"}`, `expected ["{name}"]`},
	} {
		_, err := read(test.name, test.contents)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestSiteURLIsNormalized(t *testing.T) {
	for text, expected := range map[string]SiteURL{
		"https://phone.example.org":           "https://phone.example.org/",
		"HTTPS://example.org/mist/index.html": "https://example.org/mist/",
		"http://localhost:8080/a b":           "http://localhost:8080/a%20b/",
		"phone.example.org":                   "",
		"http://phone.example.org":            "",
		"https://phone.example.org/#join=":    "",
		"https://user@phone.example.org/":     "",
	} {
		site, err := ParseSiteURL(text)
		require.Equal(t, expected, site, text)
		require.Equal(t, expected == "", err != nil, text)
	}
}

func FuzzInvitationKeepsItsCodeInTheFragment(f *testing.F) {
	f.Add("https://phone.example.org/mist")
	f.Fuzz(func(t *testing.T, text string) {
		site, err := ParseSiteURL(text)
		if err != nil {
			return
		}
		link, err := url.Parse(site.FormatInvitation("CODE"))
		require.NoError(t, err)
		require.Equal(t, "join=CODE", link.Fragment)
		require.NoError(t, WriteSheet(io.Discard, []Invitation{{Link: link.String()}}))
	})
}

func TestSheetKeepsNamesAsText(t *testing.T) {
	var sheet strings.Builder
	require.NoError(t, WriteSheet(&sheet, []Invitation{{"<script>", "https://example.org/#join=A"}, {"Bob", "https://example.org/#join=B"}}))
	require.NotContains(t, sheet.String(), "<script>")
	require.Equal(t, 2, strings.Count(sheet.String(), `src="data:image/png;base64,`))
}
