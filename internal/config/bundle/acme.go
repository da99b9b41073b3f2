package bundle

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// ACMEDirectory is in the bundle's directory. It holds an account's key and the certificates for each certificate authority.
const ACMEDirectory = "acme"

// ACME names the certificate authority of a portal's WebSocket listener.
type ACME struct {
	// DirectoryURL is the authority's ACME directory. Setting it accepts the authority's terms.
	DirectoryURL string `toml:"directory_url,omitempty"`
	// Email is the account's optional contact.
	Email string `toml:"email,omitempty"`
}

// GetAuthorityName returns a file name that differs between authorities, so that a certificate of a staging service is
// not used after the change to the real one.
func (a ACME) GetAuthorityName() string {
	return url.QueryEscape(strings.TrimPrefix(a.DirectoryURL, "https://"))
}

func (c *Config) validateACME() error {
	switch parsed, err := url.Parse(c.WebSocketACME.DirectoryURL); {
	case c.WebSocketACME == ACME{}:
		return nil
	case err != nil || parsed.Scheme != "https" || parsed.Hostname() == "":
		return fmt.Errorf(`websocket_acme.directory_url: %q is not a URL such as "https://acme-v02.api.letsencrypt.org/directory"`, c.WebSocketACME.DirectoryURL)
	case c.WebSocketTLS != KeyPairFiles{}:
		return errors.New("websocket_acme, websocket_tls: set only one")
	case !c.Listen.WebSocket.IsValid():
		return errors.New("websocket_acme: needs a portal with listen.websocket")
	}
	return nil
}

// FindWebSocketHost returns the host of the portal's websocket_url, or the empty string.
func (b *Bundle) FindWebSocketHost() string {
	parsed, err := url.Parse(b.FindPortalEntry().WebSocketURL)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}

func (b *Bundle) checkACMEHost() error {
	host := b.FindWebSocketHost()
	if _, err := netip.ParseAddr(host); err == nil && b.Config.WebSocketACME.DirectoryURL != "" {
		return fmt.Errorf("websocket_acme: needs a DNS name, but the topology's websocket_url has the address %s", host)
	}
	return nil
}
