// Package platforms runs the SDK as other platforms and languages use it, against real routers.
package platforms

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
	require.NoError(t, err, "%q\n%s", arguments, output)
	return strings.TrimSpace(string(output))
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the SDK for another platform, or downloads gobind")
	}
}

// requireCall runs a program that imports the export on its standard input, and calls its last argument.
func requireCall(t *testing.T, transport string, arguments ...string) {
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	callee := localphonetest.LogIn(t, network, "Callee", client.Options{})
	exported, err := localphonetest.NewProfile(t, network, "Caller").Export()
	require.NoError(t, err)
	command := exec.CommandContext(ctx, arguments[0], append(arguments[1:], callee.GetAddress().String())...)
	command.Stdin, command.Dir = bytes.NewReader(exported), t.TempDir()
	endReasons := make(chan client.Reason, 1)
	go func() {
		if call := <-callee.Incoming(); call != nil {
			_ = call.Answer(ctx, append([]byte("answer to "), call.GetPeerDescription()...)) // The output shows a failure.
			<-call.Done()
			endReasons <- call.GetEndReason()
		}
	}()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "answer to offer over "+transport)
	require.Equal(t, client.ReasonPeerHangup, localphonetest.Receive(t, endReasons))
}

func TestJavaScriptPlacesACall(t *testing.T) {
	skipIfShort(t)
	node, binary := localphonetest.RequireProgram(t, "node", "nodejs"), filepath.Join(t.TempDir(), "caller.wasm")
	if exec.Command(node, "--experimental-websocket", "-e", "WebSocket").Run() != nil {
		localphonetest.SkipUnlessCI(t, "Node.js before 20.10 has no WebSocket")
	}
	loader := filepath.Join(runCommand(t, "go", "env", "GOROOT"), "lib", "wasm", "wasm_exec_node.js")
	runCommand(t, "env", "GOOS=js", "GOARCH=wasm", "go", "test", "-exec", "env -i "+node+" "+loader, "-run", "WallClock", moduletest.GetPath(t, "internal/protocol/clock"))
	runCommand(t, "env", "GOOS=js", "GOARCH=wasm", "go", "build", "-o", binary, "./testdata/caller")
	// The portals of a local cluster have self-signed certificates.
	requireCall(t, "websocket", "env", "-i", "NODE_TLS_REJECT_UNAUTHORIZED=0", node, "--experimental-websocket", loader, binary)
}

// generateBindings returns gobind's output directory, which must be in the module for its Go to compile.
func generateBindings(t *testing.T, languages string) string {
	parent := moduletest.GetPath(t, "bin")
	require.NoError(t, os.MkdirAll(parent, 0o700))
	directory, err := os.MkdirTemp(parent, "_gobind") //nolint:usetesting // See above.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	runCommand(t, "go", "tool", "gobind", "-lang", languages, "-outdir", directory, "github.com/vanterra/mist/client/mobile")
	return directory
}

func listFiles(t *testing.T, directory, suffix string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	}))
	require.NotEmpty(t, paths, suffix)
	return paths
}

func TestGobindSkipsNothing(t *testing.T) {
	skipIfShort(t)
	directory := generateBindings(t, "go,java,objc")
	for _, suffix := range []string{".java", ".h", ".m", ".c", "main.go"} {
		for _, path := range listFiles(t, directory, suffix) {
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			for line := range strings.Lines(string(contents)) {
				require.NotContains(t, line, "skipped", path)
			}
		}
	}
}

// TestJavaPlacesACall builds the JNI library for the host's JVM. testdata/android declares what the generated
// code uses of Android.
func TestJavaPlacesACall(t *testing.T) {
	skipIfShort(t)
	compiler, err := filepath.EvalSymlinks(localphonetest.RequireProgram(t, "javac", "default-jdk-headless"))
	require.NoError(t, err)
	localphonetest.RequireProgram(t, "gcc", "gcc")
	directory, testdata := generateBindings(t, "go,java"), moduletest.GetPath(t, "test/platforms/testdata")
	runCommand(t, slices.Concat([]string{compiler, "-encoding", "UTF-8", "-d", directory}, listFiles(t, directory, ".java"), listFiles(t, testdata, ".java"))...)

	home := filepath.Dir(filepath.Dir(compiler))
	source := filepath.Join(directory, "src", "gobind")
	flags := fmt.Sprintf("package main\n\n// #cgo CFLAGS: -D__GOBIND_ANDROID__ -I%[1]s/include -I%[1]s/include/linux -I%[2]s -Wno-incompatible-pointer-types\nimport \"C\"\n", home, testdata)
	require.NoError(t, os.WriteFile(filepath.Join(source, "flags.go"), []byte(flags), 0o600))
	for _, path := range slices.Concat(listFiles(t, source, "_android.c"), listFiles(t, source, "_android.go")) {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		hostPath := filepath.Join(source, strings.Replace(filepath.Base(path), "_android", "_host", 1))
		require.NoError(t, os.WriteFile(hostPath, bytes.ReplaceAll(contents, []byte("#cgo LDFLAGS: -llog"), nil), 0o600))
	}
	runCommand(t, "env", "CGO_ENABLED=1", "go", "build", "-buildmode=c-shared", "-o", filepath.Join(directory, "libgojni.so"), source)
	requireCall(t, "udp", filepath.Join(home, "bin", "java"), "-cp", directory, "-Djava.library.path="+directory, "Caller")
}
