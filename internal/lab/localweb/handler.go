package localweb

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// NewFileHandler serves files as deploy/Caddyfile does.
func NewFileHandler(files webphone.Files) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := cmp.Or(strings.TrimPrefix(request.URL.Path, "/"), webphone.PageFile)
		contents, exists := files[name]
		if !exists {
			http.NotFound(writer, request)
			return
		}
		header := writer.Header()
		header.Set("Content-Security-Policy", webphone.ContentSecurityPolicy+"; frame-ancestors 'none'")
		header.Set("Cache-Control", "no-cache")
		if strings.HasPrefix(name, webphone.AssetDirectory+"/") {
			header.Set("Cache-Control", "max-age=31536000, immutable")
		}
		if compressed := files[name+".br"]; compressed != nil && strings.Contains(request.Header.Get("Accept-Encoding"), "br") {
			contents = compressed
			header.Set("Content-Encoding", "br")
		}
		http.ServeContent(writer, request, name, time.Time{}, bytes.NewReader(contents))
	})
}

// newPortalProxy serves webphone.PortalProxyPath. It connects only to the portals in directory.
func newPortalProxy(directory *topology.Directory) (http.Handler, error) {
	// As for a native phone, the Noise handshake authenticates the portal.
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} //nolint:gosec // See above.
	proxies := map[string]http.Handler{}
	for _, region := range directory.Regions {
		for _, portal := range region.Portals {
			target, err := url.Parse(strings.Replace(portal.WebSocketURL, "wss:", "https:", 1))
			if err != nil {
				return nil, err
			}
			proxies[portal.WebSocketURL] = &httputil.ReverseProxy{
				Rewrite:   func(request *httputil.ProxyRequest) { request.Out.URL, request.Out.Host = target, "" },
				Transport: transport, ErrorLog: log.New(io.Discard, "", 0), // Phones abandon connections.
			}
		}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if proxy := proxies[request.URL.Query().Get("url")]; proxy != nil {
			proxy.ServeHTTP(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	}), nil
}
