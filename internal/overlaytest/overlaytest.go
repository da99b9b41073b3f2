// Package overlaytest builds variants of the production code with go's -overlay flag, so that tests can
// plant faults and the routers need no hooks.
package overlaytest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Patch inserts a statement at the start of a function.
type Patch struct {
	// Package is a directory under internal. It must declare exactly one function or method Function.
	Package, Function string
	Statement         string
	// Import is the path of a package that Statement needs, if the function's file does not import it.
	Import string
}

// Write returns the path of a file for go's -overlay flag that applies patches.
func Write(tb testing.TB, patches []Patch) string {
	tb.Helper()
	module, err := exec.CommandContext(tb.Context(), "go", "env", "GOMOD").Output()
	require.NoError(tb, err)
	root, directory, replacements := filepath.Dir(strings.TrimSpace(string(module))), tb.TempDir(), map[string]string{}
	for index, patch := range patches {
		paths, err := filepath.Glob(filepath.Join(root, "internal", patch.Package, "*.go"))
		require.NoError(tb, err)
		matchCount := 0
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			source, count := patch.applyToFile(tb, cmp.Or(replacements[path], path))
			if matchCount += count; count > 0 {
				replacements[path] = filepath.Join(directory, fmt.Sprintf("%d_%s", index, filepath.Base(path)))
				require.NoError(tb, os.WriteFile(replacements[path], source, 0o600))
			}
		}
		require.Equal(tb, 1, matchCount, "package %s must have exactly one function %s; update the patch", patch.Package, patch.Function)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(tb, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(tb, os.WriteFile(path, overlay, 0o600))
	return path
}

// applyToFile returns the patched source of a file, and the number of its functions that match.
func (p *Patch) applyToFile(tb testing.TB, path string) (source []byte, matchCount int) {
	tb.Helper()
	source, err := os.ReadFile(path)
	require.NoError(tb, err)
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	require.NoError(tb, err)
	insert := func(position token.Pos, text string) {
		source = slices.Insert(source, int(position-file.FileStart), []byte(text)...)
	}
	for _, declaration := range slices.Backward(file.Decls) {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == p.Function {
			insert(function.Body.Lbrace+1, p.Statement+";")
			matchCount++
		}
	}
	if quoted := strconv.Quote(p.Import); p.Import != "" && !bytes.Contains(source, []byte(quoted)) {
		insert(file.Name.End(), "; import "+quoted)
	}
	return source, matchCount
}

// BuildBinary returns the path of a mist binary with patches.
func BuildBinary(tb testing.TB, patches []Patch) string {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "mist")
	arguments := []string{"build", "-buildvcs=false", "-overlay", Write(tb, patches), "-o", path, "github.com/vanterra/mist/cmd/mist"}
	output, err := exec.CommandContext(tb.Context(), "go", arguments...).CombinedOutput()
	require.NoError(tb, err, "%s", output)
	return path
}
