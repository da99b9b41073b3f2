package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/moduletest"
)

var listedTestPattern = regexp.MustCompile("`(Test[A-Z]\\w*)`")

// listExpectedFailures returns the name of each function of the module that calls knownissue.ExpectFailure.
func listExpectedFailures(t *testing.T) []string {
	t.Helper()
	var functionNames []string
	require.NoError(t, filepath.WalkDir(moduletest.GetPath(t, "."), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && callsExpectFailure(function) {
				functionNames = append(functionNames, function.Name.Name)
			}
		}
		return nil
	}))
	return functionNames
}

func callsExpectFailure(function *ast.FuncDecl) bool {
	for node := range ast.Preorder(function) {
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector && selector.Sel.Name == "ExpectFailure" {
			return true
		}
	}
	return false
}

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	page, err := os.ReadFile(moduletest.GetPath(t, "docs/known-issues.md"))
	require.NoError(t, err)
	var listedNames []string
	for _, match := range listedTestPattern.FindAllStringSubmatch(string(page), -1) {
		listedNames = append(listedNames, match[1])
	}
	require.ElementsMatch(t, listExpectedFailures(t), listedNames,
		"list A has the tests that call knownissue.ExpectFailure, and list B those in docs/known-issues.md")
}
