package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// endpoint is the inputs of one router's Credentials.
type endpoint struct {
	key, authority      ed25519.PrivateKey
	view                topology.View
	notBefore, notAfter time.Time
}

func newNeighbors() (client, server *endpoint) {
	authority := GenerateKey()
	newEndpoint := func(id topology.RouterID, name string) *endpoint {
		key := GenerateKey()
		self := topology.Router{ID: id, Name: name, PublicKey: [32]byte(key[ed25519.SeedSize:])}
		view := topology.View{Self: self, Authorities: []ed25519.PublicKey{topology.NewSigner(authority).GetPublicKey()}}
		return &endpoint{key, authority, view, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)}
	}
	client, server = newEndpoint(1, "client"), newEndpoint(2, "server")
	client.view.Neighbors, server.view.Neighbors = []topology.Router{server.view.Self}, []topology.Router{client.view.Self}
	return client, server
}

func (e *endpoint) newCredentials(t *testing.T) *Credentials {
	t.Helper()
	certificate, err := IssueCertificate(e.authority, &e.view.Self, e.notBefore, e.notAfter)
	require.NoError(t, err)
	credentials, err := NewCredentials(e.key, certificate, &e.view)
	require.NoError(t, err)
	return credentials
}

// verifyEachOther returns the client's certificate as the server sees it, and the errors of both sides.
func verifyEachOther(client, server *Credentials) (*x509.Certificate, error) {
	_, certificate, serverErr := server.VerifyPeer(client.GetLinkKey().Public, client.GetEncodedCertificate(), time.Now())
	_, _, clientErr := client.VerifyPeer(server.GetLinkKey().Public, server.GetEncodedCertificate(), time.Now())
	return certificate, errors.Join(serverErr, clientErr)
}

func TestCertificateIsUselessWithoutItsKey(t *testing.T) {
	client, server := newNeighbors()
	_, _, err := server.newCredentials(t).VerifyPeer(deriveLinkKey(GenerateKey()).Public, client.newCredentials(t).GetEncodedCertificate(), time.Now())
	require.ErrorIs(t, err, ErrUnknownPeer)
}

func TestVerifyPeer(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(client, server *endpoint)
		expected error
	}{
		"neighbors":      {func(_, _ *endpoint) {}, nil},
		"removed client": {func(_, server *endpoint) { server.view.Neighbors = nil }, ErrUnknownPeer},
		"revoked client": {func(_, server *endpoint) { server.view.Neighbors[0].PublicKey = [32]byte{} }, ErrUnknownPeer},
		"revoked server": {func(client, _ *endpoint) { client.view.Neighbors[0].PublicKey[0]++ }, ErrUnknownPeer},
		"retired authority": {func(client, _ *endpoint) {
			client.authority = GenerateKey()
			client.view.Authorities = append(client.view.Authorities, topology.NewSigner(client.authority).GetPublicKey())
		}, ErrUnknownAuthority},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, server := newNeighbors()
				test.change(client, server)
				credentials := server.newCredentials(t)
				certificate, err := verifyEachOther(client.newCredentials(t), credentials)
				require.ErrorIs(t, err, test.expected)
				if test.expected == nil {
					peer, err := credentials.FindPeer(certificate)
					require.NoError(t, err)
					require.Same(t, &server.view.Neighbors[0], peer)
				}
			})
		})
	}
}

func TestValidityPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The bubble's clock starts at 2000-01-01T00:00:00Z.
		client, server := newNeighbors()
		client.notBefore, client.notAfter = time.Now().Add(10*time.Minute), time.Now().Add(20*time.Minute)
		clientCredentials, serverCredentials := client.newCredentials(t), server.newCredentials(t)
		_, err := verifyEachOther(clientCredentials, serverCredentials)
		require.ErrorContains(t, err, "client is not yet valid: it starts at 2000-01-01T00:10:00Z, and the local clock reads 2000-01-01T00:00:00Z")

		time.Sleep(15 * time.Minute)
		established, err := verifyEachOther(clientCredentials, serverCredentials)
		require.NoError(t, err)

		time.Sleep(15 * time.Minute)
		_, err = verifyEachOther(clientCredentials, serverCredentials)
		require.ErrorContains(t, err, "client expired at 2000-01-01T00:20:00Z, and the local clock reads 2000-01-01T00:30:")
		_, err = serverCredentials.FindPeer(established)
		require.NoError(t, err, "expiry must not close an established link")
	})
}

func FuzzRequest(f *testing.F) {
	key := GenerateKey()
	encoded, err := CreateRequest("relay-1", key)
	require.NoError(f, err)
	expected := Request{"relay-1", [32]byte(key[ed25519.SeedSize:]), [32]byte(crypt.NewNoiseKey(DeriveStaticKey(key)).Public)}
	request, err := ParseRequest(encoded)
	require.NoError(f, err)
	require.Equal(f, expected, request)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if request, err := ParseRequest(contents); err == nil && request.PublicKey == expected.PublicKey {
			require.Equal(t, expected, request)
		}
		requests, _ := ParseRequests(contents)
		for _, request := range requests {
			require.Equal(t, request.PublicKey == expected.PublicKey, request == expected)
		}
	})
}

func TestLinksSpanMissedAuthorityRotations(t *testing.T) {
	stale, current := newNeighbors()
	signer := topology.NewSigner(stale.authority)
	for rotationCount := 1; rotationCount <= maxHistoryLength; rotationCount++ {
		signer = signer.Endorse(GenerateKey())
		forged := topology.NewSigner(GenerateKey()).Endorse(signer.PrivateKey).History
		forged[0] = signer.History[0]
		current.view.Authorities = []ed25519.PublicKey{signer.GetPublicKey()}
		for isAuthentic, history := range map[bool][]topology.AuthorityKeyRecord{true: signer.History, false: forged} {
			certificate, err := IssueCertificate(signer.PrivateKey, &current.view.Self, current.notBefore, current.notAfter, history...)
			require.NoError(t, err)
			credentials, err := NewCredentials(current.key, certificate, &current.view)
			require.NoError(t, err)
			_, err = verifyEachOther(stale.newCredentials(t), credentials)
			require.Equal(t, isAuthentic && rotationCount < maxHistoryLength, err == nil, "after %d rotations: %v", rotationCount, err)
			require.Less(t, len(certificate), 1800, "a handshake message has 2,048 bytes")
		}
	}
}

func TestCertificateSkipsUnknownExtensionsAndNames(t *testing.T) {
	first := topology.NewSigner(GenerateKey())
	second := first.Endorse(GenerateKey())
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		URIs:            append(encodeHistory(second.History, second.PrivateKey), &url.URL{Scheme: "mist", Opaque: "unknown:name"}),
		ExtraExtensions: []pkix.Extension{{Id: []int{2, 25, 1}, Value: []byte{5, 0}}},
	}, new(x509.Certificate), first.GetPublicKey(), second.PrivateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	require.NoError(t, topology.VerifyThroughHistory(decodeHistory(certificate), certificate.RawTBSCertificate, certificate.Signature, []ed25519.PublicKey{first.GetPublicKey()}))
}
