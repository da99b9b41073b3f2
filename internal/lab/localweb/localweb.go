// Package localweb runs a test network and its web phone on one machine, for `mist web local`.
package localweb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/lab/cluster"
)

const headerTimeout = 10 * time.Second

// Options configures Run.
type Options struct {
	Source       webphone.Source
	Translations webphone.Translations
	Output       io.Writer
}

// Run prints an invitation for each of two users, and serves them until ctx ends. Each user has a random port of
// localhost. A browser trusts that name without TLS, and gives each port its own storage.
func Run(ctx context.Context, options Options) (err error) {
	fmt.Fprintln(options.Output, "Starting a test network and building the web phone")
	network, err := cluster.Start(ctx, cluster.Options{Topology: "minimal", HasIssuer: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	handler, err := buildHandler(ctx, network, options)
	if err != nil {
		return err
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	server := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout}
	defer server.Close()
	for _, name := range []string{"Alice", "Bob"} {
		code, err := network.CreateInvitation(name)
		if err != nil {
			return err
		}
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		serving.Go(func() { _ = server.Serve(listener) }) // Only Close ends it.
		site := webphone.SiteURL(fmt.Sprintf("http://localhost:%d/", listener.Addr().(*net.TCPAddr).Port))
		fmt.Fprintf(options.Output, "  %-6s %s\n", name+":", site.FormatInvitation(code))
	}
	fmt.Fprintln(options.Output, "Open each link in Chrome or Chromium on this machine, and choose Join. Then copy the link under\n"+
		"\"Share my address\" in one tab into \"Add a contact\" in the other, and call. Use headphones. Interrupt to stop.")
	<-ctx.Done()
	return nil
}

func buildHandler(ctx context.Context, network *cluster.Cluster, options Options) (http.Handler, error) {
	bootstrap, bootstrapErr := os.ReadFile(network.GetBootstrapPath())
	directory, _, directoryErr := network.ReadDirectory()
	if err := errors.Join(bootstrapErr, directoryErr); err != nil {
		return nil, err
	}
	files, filesErr := options.Source.BuildSite(ctx, webphone.Options{Bootstrap: bootstrap, Translations: options.Translations, HasPortalProxy: true})
	proxy, proxyErr := newPortalProxy(directory)
	if err := errors.Join(filesErr, proxyErr); err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", NewFileHandler(files))
	mux.Handle(webphone.PortalProxyPath, proxy)
	return mux, nil
}
