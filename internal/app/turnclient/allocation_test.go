package turnclient

import (
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
)

func TestAllocationOverTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil) // Its certificate names 127.0.0.1.
	certified.Close()
	rootsPath := filepath.Join(t.TempDir(), "roots.pem")
	require.NoError(t, os.WriteFile(rootsPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", rootsPath)
	allocate := func(host string) (*Allocation, error) {
		listener, err := tls.Listen("tcp", host+":0", certified.TLS)
		require.NoError(t, err)
		startServer(t, turn.ServerConfig{ListenerConfigs: []turn.ListenerConfig{{
			Listener: listener, RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.ParseIP(host), Address: host},
		}}})
		return Allocate(t.Context(), client.ICEServer{URL: "turns:" + listener.Addr().String(), Username: "user", Credential: "password"}, Dialer{})
	}
	a, err := allocate("127.0.0.1")
	require.NoError(t, err)
	defer a.Close()
	require.NoError(t, a.CreatePermission(a.GetAddress()))
	_, err = allocate("127.0.0.2")
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}
