// Package webphone builds the static files of the web phone and the package of its bindings, and formats its invitations.
//
// A build needs the go command and this module's sources. Its result depends only on those, on the version of Go and
// on its Options.
package webphone

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/evanw/esbuild/pkg/api"
)

// Directories of the module.
const (
	applicationDirectory = "web"
	bindingsDirectory    = "client/web"
)

// Source is the absolute path of the module's root directory.
type Source string

// FindSource returns the module in directory. If that is empty, it returns the one that this program was compiled
// from: a checkout, or the module cache after `go install`. A release binary, which records no path, uses the current directory.
func FindSource(directory string) (Source, error) {
	if _, file, _, _ := runtime.Caller(0); directory == "" && filepath.IsAbs(file) {
		directory = filepath.Join(file, "../../../..")
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(filepath.Join(directory, applicationDirectory, "tsconfig.json")); err != nil {
		return "", fmt.Errorf("%s does not hold the sources of mist; name a checkout with --source", directory)
	}
	return Source(directory), nil
}

func (s Source) getFiles(directory string) fs.FS {
	return os.DirFS(filepath.Join(string(s), directory))
}

// runGo overrides each setting of the user's environment that would change the module.
func (s Source) runGo(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir = string(s)
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOWASM=", "GOEXPERIMENT=", "GOWORK=off", "GOFLAGS=-buildvcs=false")
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", arguments[0], err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}

// toolchainOutput is what a build takes from Go.
type toolchainOutput struct {
	module []byte
	// loader is the script that the module imports its system calls from.
	loader string
}

func (s Source) linkModule(ctx context.Context) (*wasmModule, error) {
	directory, err := os.MkdirTemp("", "mist-wasm-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "mist.wasm")
	if _, err := s.runGo(ctx, "build", "-trimpath", "-ldflags=-w -buildid=", "-o", path, "./"+bindingsDirectory+"/internal/wasm"); err != nil {
		return nil, err
	}
	linked, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseModule(linked)
}

// ListFunctionNames maps the index of each function of the WebAssembly module to its name.
func (s Source) ListFunctionNames(ctx context.Context) (map[uint64]string, error) {
	module, err := s.linkModule(ctx)
	if err != nil {
		return nil, err
	}
	return module.functionNames, nil
}

func (s Source) compileModule(ctx context.Context) (*toolchainOutput, error) {
	module, err := s.linkModule(ctx)
	if err != nil {
		return nil, err
	}
	root, err := s.runGo(ctx, "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	startupFunctions, listErr := fs.ReadFile(s.getFiles("."), StartupFunctionsPath)
	moduleErr := errors.Join(listErr, module.mergeDataSegments(), module.addPrecompilers(strings.Fields(string(startupFunctions))))
	loader, loaderErr := os.ReadFile(filepath.Join(root, "lib", "wasm", "wasm_exec.js"))
	const notice = "/*! Includes wasm_exec.js: Copyright The Go Authors, under the license at https://go.dev/LICENSE */\n"
	return &toolchainOutput{module.encode(), notice + string(loader)}, errors.Join(moduleErr, loaderErr)
}

// bundle returns the script or style sheet that entryPath and its imports make. options supplies what differs between bundles.
func (s Source) bundle(entryPath string, toolchain *toolchainOutput, options api.BuildOptions) ([]byte, error) {
	const loaderName = "go-wasm-exec"
	options.AbsWorkingDir, options.EntryPoints, options.Outdir = string(s), []string{"./" + entryPath}, "unused"
	options.Bundle, options.Target, options.Charset = true, api.ES2022, api.CharsetUTF8
	options.MinifyWhitespace, options.MinifyIdentifiers, options.MinifySyntax = true, true, true
	options.Tsconfig = filepath.Join(string(s), applicationDirectory, "tsconfig.json")
	options.Plugins = []api.Plugin{{Name: loaderName, Setup: func(build api.PluginBuild) {
		build.OnResolve(api.OnResolveOptions{Filter: "^" + loaderName + "$"}, func(api.OnResolveArgs) (api.OnResolveResult, error) {
			return api.OnResolveResult{Path: loaderName, Namespace: loaderName}, nil
		})
		build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: loaderName}, func(api.OnLoadArgs) (api.OnLoadResult, error) {
			return api.OnLoadResult{Contents: &toolchain.loader}, nil
		})
	}}}
	result := api.Build(options)
	if len(result.Errors) > 0 {
		return nil, fmt.Errorf("bundle %s:\n%s", entryPath, strings.Join(api.FormatMessages(result.Errors, api.FormatMessagesOptions{}), ""))
	}
	return result.OutputFiles[0].Contents, nil
}
