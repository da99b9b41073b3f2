package bundle

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The files in a router's directory.
const (
	// ConfigFile is the conventional name of the configuration.
	ConfigFile = "router.toml"
	// KeyFile holds the router's private key, which never leaves its host.
	KeyFile = "router.key"
	// InstalledFile is the bundle in use. The router rewrites it to erase retired keys.
	InstalledFile = "router.bundle"
	// UpdateFile is a bundle that awaits installation.
	UpdateFile = "update.bundle"
	// AcceptedFile records the newest bundle that was installed, so that a restart notices an
	// InstalledFile that was overwritten with an older one.
	AcceptedFile = "router.accepted"
	// WebsiteDirectory holds the files that an unlisted portal serves to everyone.
	WebsiteDirectory = "website"
)

const maxRecordRetentionDays = 365

// Config is a router's configuration file: the settings that its host's operator chooses. After
// [ReadConfig], no path is relative to the file any longer.
type Config struct {
	// BundleDirectory holds KeyFile, InstalledFile and UpdateFile. The default is the file's directory.
	BundleDirectory string `toml:"bundle_directory,omitempty"`
	// DataDirectory holds a lighthouse's bindings and call records, or a spine's snapshot. The default is "data".
	DataDirectory string     `toml:"data_directory"`
	LogLevel      slog.Level `toml:"log_level"`
	// RecordRetentionDays is how long a lighthouse keeps a call record that no phone acknowledges. It is nil for the default.
	RecordRetentionDays *int `toml:"record_retention_days,omitempty"`
	// Debug enables /debug/pprof, the runtime's crash reports and core dumps, which help to find a bug.
	// It is off because all three can reveal phones' data; turn it on only in a test network. See
	// journal/router-process.md.
	Debug bool `toml:"debug,omitempty"`
	// SourceAddress is the local address of outgoing links. If it is not valid, the kernel chooses.
	SourceAddress netip.Addr `toml:"source_address,omitempty"`
	Listen        Listen     `toml:"listen"`
	// WebSocketTLS is the certificate of a portal's WebSocket listener. If it is empty, the listener
	// presents a self-signed one that names nothing.
	WebSocketTLS KeyPairFiles `toml:"websocket_tls,omitempty"`
	// WebSocketACME obtains and renews that certificate instead.
	WebSocketACME ACME `toml:"websocket_acme,omitempty"`
}

// Listen holds the local addresses of a router's listeners. An address that is not valid disables
// its listener.
type Listen struct {
	// Link accepts links from neighbors. Portals have none.
	Link netip.AddrPort `toml:"link,omitempty"`
	// UDP and WebSocket accept phones. Only portals have them.
	UDP       []netip.AddrPort `toml:"udp,omitempty"`
	WebSocket netip.AddrPort   `toml:"websocket,omitempty"`
	// Admin serves metrics, health, reload and drain without authentication.
	Admin netip.AddrPort `toml:"admin"`
}

// KeyPairFiles names a certificate chain and its key, both in PEM.
type KeyPairFiles struct {
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
}

// NewDefaultConfig returns the values of omitted keys.
func NewDefaultConfig() Config {
	return Config{DataDirectory: "data", Listen: Listen{Admin: netip.MustParseAddrPort("127.0.0.1:7402")}}
}

// ReadConfig reads a configuration file.
func ReadConfig(path string) (Config, error) {
	config := NewDefaultConfig()
	if err := tomlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	if config.DataDirectory == "" {
		return Config{}, fmt.Errorf("%s: data_directory: must not be empty", path)
	}
	if (config.WebSocketTLS.CertificateFile == "") != (config.WebSocketTLS.KeyFile == "") {
		return Config{}, fmt.Errorf("%s: websocket_tls: needs both certificate_file and key_file", path)
	}
	if err := config.validateACME(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	if days := config.RecordRetentionDays; days != nil && (*days < 1 || *days > maxRecordRetentionDays) {
		return Config{}, fmt.Errorf("%s: record_retention_days: %d is not from 1 to %d", path, *days, maxRecordRetentionDays)
	}
	if config.BundleDirectory == "" {
		config.BundleDirectory = "."
	}
	for _, value := range []*string{&config.BundleDirectory, &config.DataDirectory, &config.WebSocketTLS.CertificateFile, &config.WebSocketTLS.KeyFile} {
		if *value != "" && !filepath.IsAbs(*value) {
			*value = filepath.Join(filepath.Dir(path), *value)
		}
	}
	return config, nil
}

// GetRecordRetention returns RecordRetentionDays as a duration, or the default.
func (c *Config) GetRecordRetention() time.Duration {
	if c.RecordRetentionDays == nil {
		return timing.DefaultRecordRetention
	}
	return time.Duration(*c.RecordRetentionDays) * 24 * time.Hour
}

// validate accepts UDP addresses for an unlisted portal, which does not bind them.
func (l *Listen) validate(level topology.Level, isUnlisted bool) error {
	switch isPortal := level == topology.Portal; {
	case isUnlisted && !l.WebSocket.IsValid():
		return errors.New(`listen.websocket: an unlisted portal needs an address, such as "[::]:443"`)
	case isPortal && !isUnlisted && len(l.UDP) == 0:
		return errors.New(`listen.udp: a portal needs an address, such as ["0.0.0.0:7400"]`)
	case isPortal && l.Link.IsValid():
		return errors.New("listen.link: a portal accepts no links")
	case !isPortal && !l.Link.IsValid():
		return fmt.Errorf(`listen.link: a %s needs an address, such as "0.0.0.0:7400"`, level)
	case !isPortal && (len(l.UDP) > 0 || l.WebSocket.IsValid()):
		return fmt.Errorf("listen.udp, listen.websocket: a %s must never accept phones", level)
	}
	listeners := l.listListeners()
	for index, current := range listeners {
		if current.address.Port() == 0 {
			return fmt.Errorf("%s: %s has no port from 1 to 65535", current.key, current.address)
		}
		if current.address.Addr().IsMulticast() {
			return fmt.Errorf("%s: %s is a multicast address, expected one of this host", current.key, current.address)
		}
		if other := slices.IndexFunc(listeners[:index], current.overlaps); other >= 0 {
			return fmt.Errorf("%s: %s overlaps %s of %s", current.key, current.address, listeners[other].address, listeners[other].key)
		}
	}
	return nil
}

// listener is one enabled address of Listen, with its key in the configuration.
type listener struct {
	key, protocol string
	address       netip.AddrPort
}

func (l *Listen) listListeners() []listener {
	listeners := []listener{{"listen.link", "tcp", l.Link}, {"listen.websocket", "tcp", l.WebSocket}, {"listen.admin", "tcp", l.Admin}}
	for _, address := range l.UDP {
		listeners = append(listeners, listener{"listen.udp", "udp", address})
	}
	return slices.DeleteFunc(listeners, func(entry listener) bool { return !entry.address.IsValid() })
}

// overlaps reports whether the kernel would refuse to bind both listeners.
func (l listener) overlaps(other listener) bool {
	return l.protocol == other.protocol && l.address.Port() == other.address.Port() && (l.covers(other) || other.covers(l))
}

func (l listener) covers(other listener) bool {
	own, otherIP := l.address.Addr().Unmap(), other.address.Addr().Unmap()
	return own == otherIP || own.IsUnspecified() && (l.protocol == "tcp" || canExchangePackets(own, otherIP))
}
