package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/pushservice"
)

// workerCount bounds the routers whose files are written, or whose status is fetched, at once.
const workerCount = 32

// generatedEntries is everything that a cluster creates in its directory.
var generatedEntries = []string{
	authority.RoutersDirectory, authority.HomesDirectory, authority.BootstrapFile, authority.DirectoryFile, authority.TURNSecretFile, authority.PortalLinksFile,
	servicefile.PushGatewayName, pushservice.CredentialsFile, servicefile.IssuerName, issuerDirectory,
	pushGatewayPrefix + ".log", pushGatewayPrefix + ".pid", pushGatewayPrefix + "-2.log", pushGatewayPrefix + "-2.pid",
	AuthorityDirectory, TopologyFile, savedDisksDirectory, ManifestFile,
}

// runForEach calls action for the indexes 0 to count-1, workerCount at a time.
func runForEach(count int, action func(index int) error) error {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for index := range count {
		workers.Go(func() error { return action(index) })
	}
	return workers.Wait()
}

// createFiles runs create in a directory that holds none of generatedEntries, and then writes the
// manifest. It leaves nothing behind if it fails.
func (m *Manifest) createFiles(create func() error) error {
	for _, name := range generatedEntries {
		if _, err := os.Lstat(filepath.Join(m.Path, name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s already holds %s; remove it or choose another directory", m.Path, name)
		}
	}
	err := create()
	if err == nil {
		m.Format = manifestFormat
		err = m.writeFile()
	}
	if err != nil {
		return errors.Join(err, m.removeFiles())
	}
	return nil
}

func (m *Manifest) removeFiles() error {
	names := slices.Clone(generatedEntries)
	for _, gateway := range m.PushGateways {
		names = append(names, gateway.Name+".log", gateway.Name+".pid")
	}
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(m.Path, name)); err != nil {
			return err
		}
	}
	return nil
}

// generateNetwork does what the operators of a real network do with `mist authority`. configs is
// parallel to spec.Routers.
func (m *Manifest) generateNetwork(spec *topologyfile.Spec, configs []bundle.Config) error {
	if err := spec.Validate(); err != nil {
		return err
	}
	signer, err := authority.Create(m.GetAuthorityPath())
	if err != nil {
		return err
	}
	m.Routers, err = m.publishRouters(signer, spec, configs)
	if err != nil {
		return err
	}
	sortRouters(m.Routers)
	m.RouterCount = len(spec.Routers)
	return m.writePushCredentials()
}

func sortRouters(routers []*Router) {
	slices.SortStableFunc(routers, func(a, b *Router) int { return cmp.Compare(b.Level, a.Level) })
}

// publishRouters creates the last len(configs) routers of spec, signs spec and returns those routers.
func (m *Manifest) publishRouters(signer *authority.Authority, spec *topologyfile.Spec, configs []bundle.Config) (added []*Router, _ error) {
	requests, first := make([]pki.Request, len(configs)), len(spec.Routers)-len(configs)
	if err := runForEach(len(configs), func(index int) error {
		name := spec.Routers[first+index].Name
		encoded, err := bundle.CreateRequest(m.getRouterDirectory(name), name)
		if err != nil {
			return err
		}
		requests[index], err = pki.ParseRequest(encoded)
		if err != nil {
			return err
		}
		return tomlfile.Write(filepath.Join(m.getRouterDirectory(name), bundle.ConfigFile), &configs[index])
	}); err != nil {
		return nil, err
	}
	for _, request := range requests {
		if err := signer.EnrollRouter(request); err != nil {
			return nil, err
		}
	}
	publication := authority.Publication{Spec: spec, OutputDirectory: m.Path, Now: time.Now(), CertificateLifetime: authority.DefaultCertificateLifetime}
	publication.IsDistributed = first > 0
	if err := signer.Publish(publication); err != nil {
		return nil, err
	}
	for index, node := range signer.GetNetwork().Nodes[first:] {
		router := &Router{
			ID: node.ID, Name: node.Name, Level: node.Level, Group: node.Group, GroupName: node.Spec.Group, Home: node.Home, HomeName: node.Spec.Home, Host: node.Spec.Host,
			Address: getEndpoint(&node.Spec), AdminAddress: node.Spec.AdminAddress, Directory: m.getRouterDirectory(node.Name),
		}
		if source := configs[index].SourceAddress; source != router.Address.Addr() {
			router.SourceAddress = source
		}
		added = append(added, router)
	}
	return added, tomlfile.Write(m.GetTopologyPath(), spec)
}
