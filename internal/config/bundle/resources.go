package bundle

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// LoadCertificate reads the chain and its key.
func (f KeyPairFiles) LoadCertificate() (*tls.Certificate, error) {
	chain, chainErr := readCanonicalPEM("websocket_tls.certificate_file", f.CertificateFile)
	key, keyErr := readCanonicalPEM("websocket_tls.key_file", f.KeyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("websocket_tls: %s and %s: %w", f.CertificateFile, f.KeyFile, err)
	}
	return &certificate, nil
}

// readCanonicalPEM returns the blocks of a file in the form that crypto/tls reads. key names the file
// in the configuration.
func readCanonicalPEM(key, path string) (encoded []byte, err error) {
	contents, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	blocks, err := textfile.DecodeBlocks(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %s: %w", key, path, err)
	}
	for _, block := range blocks {
		encoded = append(encoded, pem.EncodeToMemory(&block)...)
	}
	return encoded, nil
}

// checkResources reports the files and local addresses that the router needs and this host lacks.
func (b *Bundle) checkResources() error {
	config := &b.Config
	errs := []error{checkLocalAddress("source_address", config.SourceAddress)}
	for _, listener := range config.Listen.listListeners() {
		errs = append(errs, checkLocalAddress(listener.key, listener.address.Addr()))
	}
	for _, published := range b.FindPortalEntry().Addresses {
		errs = append(errs, checkLocalEndpoint("listen.udp", config.Listen.UDP, published))
	}
	if published, err := netip.ParseAddrPort(b.View.Self.Address); err == nil {
		errs = append(errs, checkLocalEndpoint("listen.link", []netip.AddrPort{config.Listen.Link}, published))
	}
	if config.WebSocketTLS.CertificateFile != "" {
		_, err := config.WebSocketTLS.LoadCertificate()
		errs = append(errs, err)
	}
	if b.View.Self.Level >= topology.Spine {
		errs = append(errs, checkWritableDirectory("data_directory", config.DataDirectory))
	}
	return errors.Join(append(errs, b.checkACMEHost(), checkWritableDirectory("bundle_directory", config.BundleDirectory))...)
}

// checkLocalAddress binds an ephemeral port, because the running router may hold the configured one.
func checkLocalAddress(key string, address netip.Addr) error {
	if !address.IsValid() {
		return nil
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		return fmt.Errorf("%s: %s is not an address of this host: %w", key, address, err)
	}
	return socket.Close()
}

// checkLocalEndpoint requires a listener for a published address that this host owns, since no NAT
// lies in between.
func checkLocalEndpoint(key string, listeners []netip.AddrPort, published netip.AddrPort) error {
	if checkLocalAddress(key, published.Addr()) == nil && !slices.ContainsFunc(listeners, func(local netip.AddrPort) bool {
		return local == published || local.Addr().IsUnspecified() && local.Port() == published.Port()
	}) {
		return newListenerError(key, listeners, published)
	}
	return nil
}

// checkWritableDirectory accepts a missing directory that the router can create.
func checkWritableDirectory(key, path string) error {
	err := unix.Access(path+"/.", unix.W_OK|unix.X_OK)
	if _, linkErr := os.Lstat(path); errors.Is(linkErr, fs.ErrNotExist) && filepath.Dir(path) != path {
		return checkWritableDirectory(key, filepath.Dir(path))
	} else if err != nil {
		return fmt.Errorf("%s: %s is not a writable directory: %w", key, path, err)
	}
	return nil
}
