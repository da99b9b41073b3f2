package webphone

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"

	"github.com/evanw/esbuild/pkg/api"
)

const (
	// PageFile is served for the site's root.
	PageFile          = "index.html"
	serviceWorkerFile = "service-worker.js"
)

// Options configures a build of the web phone.
type Options struct {
	// Bootstrap is the network's bootstrap file.
	Bootstrap    []byte
	Translations Translations
	// HasPortalProxy makes the phone reach each portal through PortalProxyPath of its own origin, without TLS. Only a
	// test network sets it, because no browser trusts its portals' certificates.
	HasPortalProxy bool
}

// PortalProxyPath takes the portal's URL as the query parameter "url".
const PortalProxyPath = "/portal"

const portalProxyScript = `self.WebSocket = class extends WebSocket {
  constructor(url, protocols) { super("ws://" + location.host + "` + PortalProxyPath + `?url=" + encodeURIComponent(url), protocols); }
};`

// ContentSecurityPolicy allows only the site's own files, and WebSockets to any host because the directory can name
// new portals. The page states it itself. Workers get it only from a header.
const ContentSecurityPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; " +
	"manifest-src 'self'; connect-src 'self' wss:; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types mist"

// BuildSite returns the web phone's static files.
func (s Source) BuildSite(ctx context.Context, options Options) (Files, error) {
	toolchain, err := s.compileModule(ctx)
	if err != nil {
		return nil, err
	}
	files, constants := Files{}, map[string]string{}
	define := func(name string, value any) {
		encoded, _ := json.Marshal(value) // Each value holds only strings.
		constants[name] = string(encoded)
	}
	var errs []error
	bundle := func(entryPath string, runsModule bool) []byte {
		buildOptions := api.BuildOptions{Format: api.FormatIIFE, Define: constants}
		if runsModule && options.HasPortalProxy {
			buildOptions.Banner = map[string]string{"js": portalProxyScript}
		}
		contents, err := s.bundle(entryPath, toolchain, buildOptions)
		errs = append(errs, err)
		return contents
	}
	define("TRANSLATIONS", options.Translations.getNonNil())
	modulePath := files.addAsset("mist.wasm", toolchain.module)
	define("WASM_PATH", modulePath)
	define("BOOTSTRAP_PATH", files.addAsset("bootstrap.txt", options.Bootstrap))
	define("WORKER_PATH", files.addAsset("worker.js", bundle(bindingsDirectory+"/src/worker.ts", true)))
	pageValues := map[string]string{
		"Policy":     ContentSecurityPolicy,
		"ModulePath": modulePath,
		"ScriptPath": files.addAsset("page.js", bundle(applicationDirectory+"/src/page/main.ts", false)),
		"StylePath":  files.addAsset("style.css", bundle(applicationDirectory+"/src/page/style.css", false)),
	}
	errs = append(errs, files.addMatches(s.getFiles(applicationDirectory+"/static"), "*"), renderPage(files, pageValues))

	cachedPaths := files.listPaths()
	for index, path := range cachedPaths {
		if path == PageFile {
			cachedPaths[index] = "./"
		}
	}
	define("CACHED_PATHS", cachedPaths)
	define("CACHE_NAME", fmt.Sprintf("mist-%x", sha256.Sum256(files.FormatChecksums())))
	files[serviceWorkerFile] = bundle(applicationDirectory+"/src/service-worker/main.ts", true)
	return files, errors.Join(errs...)
}

// renderPage replaces the template in PageFile with its result.
func renderPage(files Files, values map[string]string) error {
	pageTemplate, err := template.New(PageFile).Parse(string(files[PageFile]))
	if err != nil {
		return err
	}
	var page bytes.Buffer
	err = pageTemplate.Execute(&page, values)
	files[PageFile] = page.Bytes()
	return err
}

// BuildPackage returns the npm package of the bindings. Its TypeScript sources supply its types.
func (s Source) BuildPackage(ctx context.Context) (Files, error) {
	toolchain, err := s.compileModule(ctx)
	if err != nil {
		return nil, err
	}
	index, indexErr := s.bundle(bindingsDirectory+"/src/index.ts", toolchain, api.BuildOptions{Format: api.FormatESModule})
	worker, workerErr := s.bundle(bindingsDirectory+"/src/worker.ts", toolchain, api.BuildOptions{Format: api.FormatIIFE})
	files, bindings := Files{"index.js": index, "worker.js": worker, "mist.wasm": toolchain.module}, s.getFiles(bindingsDirectory)
	return files, errors.Join(indexErr, workerErr, files.addMatches(bindings, "package.json"), files.addMatches(bindings, "src/*.ts"), files.addMatches(s.getFiles("."), "LICENSE"))
}
