package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/identity"
)

func TestOnlyTheOwnerWritesTheStateAndNeverAnEmptierOne(t *testing.T) {
	profile := copyFixture(t)
	expected := readTestFile(t, profile.getPath(stateFileName))
	owner, err := acquireProfile(profile)
	require.NoError(t, err)
	defer owner.Close()
	_, err = acquireProfile(profile)
	require.ErrorIs(t, err, ErrProfileInUse)
	require.Error(t, owner.writeState(deviceState{Version: stateVersion}), "the owner has not loaded the state")
	state, err := owner.loadState()
	require.NoError(t, err)
	for _, emptier := range []deviceState{{}, {Version: stateVersion}, {Device: state.Device}, {Version: stateVersion, Device: state.Device + 1}} {
		require.Error(t, owner.writeState(emptier))
	}
	require.Error(t, profile.GetStorage().Write(stateFileName, nil))
	require.Error(t, profile.GetStorage().Remove(stateFileName))
	require.Equal(t, expected, readTestFile(t, profile.getPath(stateFileName)))
	require.NoError(t, owner.writeState(state))
}

func TestRenewalKeepsACertificateThatWasInstalledMeanwhile(t *testing.T) {
	profile := copyFixture(t)
	issueCertificate := func(lifetime time.Duration) identity.Certificate {
		certificate, err := identity.IssueCertificate(pki.GenerateKey(), profile.privateKey.GetID(), "", time.Now().Add(lifetime))
		require.NoError(t, err)
		return certificate
	}
	previous, err := profile.readCertificate()
	require.NoError(t, err)
	p, err := Start(profile, Options{})
	require.NoError(t, err)
	defer p.Close()
	renewed, installed := issueCertificate(24*time.Hour), issueCertificate(2400*time.Hour)
	require.NoError(t, profile.storage.Write(membershipFileName, membership.EncodeCertificate(&installed)))
	adopted, err := p.storeRenewal(&previous, &renewed)
	require.NoError(t, err)
	require.Equal(t, installed, adopted)
	stored, err := profile.readCertificate()
	require.NoError(t, err)
	require.Equal(t, installed, stored)
}
