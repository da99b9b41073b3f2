// Package authoritytest changes a generated network as its operator would, for tests.
package authoritytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
)

// Generate writes the minimal topology without starting it.
func Generate(tb testing.TB) *cluster.Manifest {
	tb.Helper()
	host, err := cluster.ResolveHost(tb.Context(), "127.0.0.1")
	require.NoError(tb, err)
	manifest, err := cluster.Generate(cluster.GenerateOptions{Topology: "minimal", Hosts: []cluster.Host{host}, OutputDirectory: tb.TempDir()})
	require.NoError(tb, err)
	return manifest
}

// Change edits the authority or the parameters of the publication that follows.
type Change func(*authority.Authority, *authority.Publication) error

// Publish applies changes and signs the network's topology file, which leaves an update in every
// router's directory.
func Publish(tb testing.TB, manifest *cluster.Manifest, changes ...Change) {
	tb.Helper()
	spec, err := topologyfile.LoadSpec(manifest.GetTopologyPath())
	require.NoError(tb, err)
	publication := authority.Publication{Spec: spec, OutputDirectory: manifest.Path, Now: time.Now(), CertificateLifetime: authority.DefaultCertificateLifetime, IsStaged: true}
	require.NoError(tb, authority.Update(manifest.GetAuthorityPath(), func(signer *authority.Authority) error {
		for _, change := range changes {
			if err := change(signer, &publication); err != nil {
				return err
			}
		}
		return signer.Publish(publication)
	}))
}

// SetValidity makes the publication's certificates valid from about start until end.
func SetValidity(start, end time.Time) Change {
	return func(_ *authority.Authority, publication *authority.Publication) error {
		publication.Now, publication.CertificateLifetime = start, end.Sub(start)
		return nil
	}
}

// Enroll enrolls the keys in the directories of routers, and creates those that are missing.
func Enroll(routers ...*cluster.Router) Change {
	return func(signer *authority.Authority, _ *authority.Publication) error {
		for _, router := range routers {
			encoded, err := bundle.CreateRequest(router.Directory, router.Name)
			if err != nil {
				return err
			}
			request, err := pki.ParseRequest(encoded)
			if err != nil {
				return err
			}
			if err := signer.EnrollRouter(request); err != nil {
				return err
			}
		}
		return nil
	}
}
