package turnclient

import (
	"net"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
)

// mismatchSocket responds with 437 to the first refusalCount Allocate transactions that it selects.
type mismatchSocket struct {
	net.PacketConn
	refusesAuthenticated bool
	refusalCount         int
	refused              map[[stun.TransactionIDSize]byte]bool
}

func (s *mismatchSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, source, err := s.PacketConn.ReadFrom(buffer)
		var request stun.Message
		if err != nil || stun.Decode(buffer[:size], &request) != nil || request.Type.Method != stun.MethodAllocate ||
			request.Contains(stun.AttrUsername) != s.refusesAuthenticated || len(s.refused) == s.refusalCount && !s.refused[request.TransactionID] {
			return size, source, err
		}
		s.refused[request.TransactionID] = true
		response := stun.MustBuild(&request, stun.NewType(stun.MethodAllocate, stun.ClassErrorResponse), stun.CodeAllocMismatch)
		_, _ = s.WriteTo(response.Raw, source)
	}
}

func startServer(t *testing.T, config turn.ServerConfig) {
	t.Helper()
	config.Realm = "test"
	config.AuthHandler = func(*turn.RequestAttributes) (string, []byte, bool) {
		return "user", turn.GenerateAuthKey("user", "test", "password"), true
	}
	server, err := turn.NewServer(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
}

func TestAllocationMismatchIsRetried(t *testing.T) {
	for _, refusesAuthenticated := range []bool{false, true} {
		for refusalCount, expectedError := range map[int]string{2: "", 3: "437"} {
			socket, err := net.ListenPacket("udp", "127.0.0.1:0")
			require.NoError(t, err)
			startServer(t, turn.ServerConfig{PacketConnConfigs: []turn.PacketConnConfig{{
				PacketConn:            &mismatchSocket{socket, refusesAuthenticated, refusalCount, map[[stun.TransactionIDSize]byte]bool{}},
				RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"},
			}}})
			a, err := Allocate(t.Context(), client.ICEServer{URL: "turn:" + socket.LocalAddr().String(), Username: "user", Credential: "password"}, Dialer{})
			if expectedError != "" {
				require.ErrorContains(t, err, expectedError)
				continue
			}
			require.NoError(t, err)
			require.NoError(t, a.CreatePermission(a.GetAddress()))
			a.Close()
		}
	}
}
