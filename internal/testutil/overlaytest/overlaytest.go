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
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/moduletest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// Patch inserts a statement at the start of a function.
type Patch struct {
	// Package is the name of a package under internal. It must declare exactly one function or method Function.
	Package, Function string
	Statement         string
	// Import is the path of a package that Statement needs, if the function's file does not import it.
	Import string
	// Replacement, if set, is the path of a file that replaces the one with Function. Statement is then unused.
	Replacement string
	// Constant, in place of Function, names a constant before whose value Statement is inserted.
	Constant string
	// Switch, if set, names an environment variable without which Statement does not run. One binary then holds many variants.
	Switch string
}

// Write returns the path of a file for go's -overlay flag that applies patches.
func Write(tb testing.TB, patches []Patch) string {
	tb.Helper()
	shorttest.SkipUnlessSelected(tb)
	directory, replacements := tb.TempDir(), map[string]string{}
	for index, patch := range patches {
		matchCount := 0
		for _, path := range listSourceFiles(tb, patch.Package) {
			source, count := patch.applyToFile(tb, cmp.Or(replacements[path], path))
			matchCount += count
			if count > 0 && patch.Replacement != "" {
				replacements[path] = patch.Replacement
			} else if count > 0 {
				replacements[path] = filepath.Join(directory, fmt.Sprintf("%d_%s", index, filepath.Base(path)))
				require.NoError(tb, os.WriteFile(replacements[path], source, 0o600))
			}
		}
		require.Equal(tb, 1, matchCount, "package %s must have exactly one %s; update the patch", patch.Package, patch.Function+patch.Constant)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(tb, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(tb, os.WriteFile(path, overlay, 0o600))
	return path
}

// listSourceFiles returns the Go files, other than tests, of the packages under internal that have name.
func listSourceFiles(tb testing.TB, name string) (paths []string) {
	tb.Helper()
	require.NoError(tb, filepath.WalkDir(moduletest.GetPath(tb, "internal"), func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(filepath.Dir(path)) == name && filepath.Ext(path) == ".go" && !strings.HasSuffix(path, "_test.go") {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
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
	statement := p.Statement
	if p.Switch != "" {
		statement = fmt.Sprintf("if is%s { %s }", p.Switch, statement)
	}
	for _, declaration := range slices.Backward(file.Decls) {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == p.Function {
			insert(function.Body.Lbrace+1, statement+";")
			matchCount++
		}
		if value := p.findConstant(declaration); value != nil {
			insert(value.Pos(), p.Statement)
			matchCount++
		}
	}
	if quoted := strconv.Quote(p.Import); p.Import != "" && !bytes.Contains(source, []byte(quoted)) {
		insert(file.Name.End(), "; import "+quoted)
	}
	if p.Switch != "" {
		insert(file.Name.End(), fmt.Sprintf(`; import os%s "os"`, p.Switch))
		source = fmt.Appendf(source, "\nvar is%[1]s = os%[1]s.Getenv(%[1]q) != \"\"\n", p.Switch)
	}
	return source, matchCount
}

// findConstant returns the value of p.Constant in declaration, or nil.
func (p *Patch) findConstant(declaration ast.Decl) ast.Expr {
	if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.CONST {
		for _, spec := range group.Specs {
			if constant := spec.(*ast.ValueSpec); constant.Names[0].Name == p.Constant {
				return constant.Values[0]
			}
		}
	}
	return nil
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
