package cluster

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/app/issuer"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// issuerDirectory holds the issuer's database, log and pid file.
const issuerDirectory = "issuer"

// issuerPortOffset is that of the issuer, on a block's first address. No router has that address.
const issuerPortOffset = 0

// assignLocalIssuer replaces the issuer in spec, whose address is outside the cluster.
func (m *Manifest) assignLocalIssuer(spec *topologyfile.Spec, hasIssuer bool) {
	spec.Issuer = nil
	if hasIssuer {
		spec.Issuer = &topologyfile.IssuerSpec{Address: netip.AddrPortFrom(m.AddressBlock.Addr(), localBasePort+issuerPortOffset)}
	}
}

// HasIssuer reports whether the cluster runs an issuer.
func (m *Manifest) HasIssuer() bool {
	file, err := textfile.ReadAndParse(m.getSharedPath(servicefile.IssuerName), servicefile.ParseIssuer)
	return err == nil && file.Address == netip.AddrPortFrom(m.AddressBlock.Addr(), localBasePort+issuerPortOffset)
}

// GetIssuerFlags returns the flags with which `mist issuer` uses the cluster's issuer.
func (m *Manifest) GetIssuerFlags() []string {
	return []string{"--config", m.getSharedPath(servicefile.IssuerName), "--database", m.getIssuerPath("issuer.db")}
}

func (m *Manifest) getIssuerPath(name string) string {
	return filepath.Join(m.Path, issuerDirectory, name)
}

func (c *Cluster) startIssuer() error {
	if !c.HasIssuer() {
		return nil
	}
	if err := os.MkdirAll(c.getIssuerPath(""), 0o700); err != nil {
		return err
	}
	if _, err := issuer.Database(c.getIssuerPath("issuer.db")).Prepare(); err != nil {
		return err
	}
	issuerProcess := &process{name: "issuer", logPath: c.getIssuerPath("issuer.log"), pidPath: c.getIssuerPath("issuer.pid"), onExit: c.options.OnExit}
	issuerProcess.spawn = func() (*exec.Cmd, error) {
		return c.spawner.startCommand(issuerProcess.logPath, nil, append([]string{"issuer", "serve"}, c.GetIssuerFlags()...)...)
	}
	c.resources = append(c.resources, closerFunc(func() error { <-issuerProcess.close(); return nil }))
	return issuerProcess.start()
}

// CreateInvitation returns a code for displayName. It requires Options.HasIssuer.
func (c *Cluster) CreateInvitation(displayName string) (string, error) {
	return c.CreateHomeInvitation(displayName, topology.GlobalHomeName)
}

// CreateHomeInvitation is CreateInvitation for a code that offers the home of a region.
func (c *Cluster) CreateHomeInvitation(displayName, homeName string) (string, error) {
	file, err := textfile.ReadAndParse(c.getSharedPath(servicefile.IssuerName), servicefile.ParseIssuer)
	if err != nil {
		return "", err
	}
	home, err := file.FindHome(homeName)
	if err != nil {
		return "", err
	}
	service := issuer.New(file, issuer.Database(c.getIssuerPath("issuer.db")))
	codes, err := service.CreateInvitations([]enrollment.Record{{DisplayName: displayName, Home: home}}, time.Now(), time.Now().Add(timing.DefaultInvitationLifetime))
	if err != nil {
		return "", err
	}
	return codes[0].Format(), nil
}
