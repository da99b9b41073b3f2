package phone

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
)

func TestInviteCarriesACertificateThatWasInstalledAfterTheRegistration(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	signer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	reissued, err := identity.IssueCertificate(signer, bob.PrivateKey.GetID(), "Bob", time.Unix(1000, 0))
	require.NoError(t, err)
	f.host.config.ReloadCertificate = func(certificate *identity.Certificate) { *certificate = reissued }
	id := f.callAlice()
	message := f.phone.calls.entries[0].outgoing.parts[0]
	_, isValid := openInvite(id, false, message, &alice.PrivateKey, []ed25519.PublicKey{signer.Public().(ed25519.PublicKey)}, f.random)
	require.True(t, isValid, "a callee that trusts only the new signer drops the invite")

	// The lighthouse has not seen the certificate, so SetCertificate must still register.
	f.phone.SetCertificate(f.now, reissued)
	f.run(0)
	require.Equal(t, reissued, f.takeRequest().Certificate)
}
