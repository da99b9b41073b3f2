package turnclient

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pipeConnection gives a net.Pipe the remote address that turn.Client requires.
type pipeConnection struct{ net.Conn }

func (pipeConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(serverAddress))
}

func TestPermissionRequestFailsOnAConnectionThatBlocksWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe() // Once nothing reads remote, local behaves like a socket with a full send buffer.
		dialer := Dialer{dialSocket: func(context.Context, string, string) (net.Conn, error) { return pipeConnection{local}, nil }}
		go grantAllocation(remote)
		a, err := Allocate(t.Context(), client.ICEServer{URL: "turn:" + serverAddress + "?transport=tcp", Username: "user", Credential: "password"}, dialer)
		require.NoError(t, err)
		defer a.Close()
		defer remote.Close() // It ends a blocked write, whose mutex would stop the virtual clock in a.Close.
		results := make(chan error, 1)
		go func() { results <- a.CreatePermission(a.GetAddress()) }()
		select {
		case err := <-results:
			require.Error(t, err)
		case <-time.After(timing.TURNKeepaliveInterval):
			require.Fail(t, "CreatePermission is still blocked")
		}
		<-a.Done()
	})
}

// grantAllocation challenges the first request, grants the second, and then stops reading.
func grantAllocation(connection net.Conn) {
	relayed := stun.XORMappedAddress{IP: net.IPv4(192, 0, 2, 33), Port: 50000}
	for _, attributes := range [][]stun.Setter{
		{stun.NewType(stun.MethodAllocate, stun.ClassErrorResponse), stun.CodeUnauthorized, stun.NewNonce("nonce"), stun.NewRealm("realm")},
		{stun.NewType(stun.MethodAllocate, stun.ClassSuccessResponse), stun.RawAttribute{Type: stun.AttrLifetime, Value: []byte{0, 0, 2, 88}}},
	} {
		buffer := make([]byte, 1500)
		size, _ := connection.Read(buffer)
		var request stun.Message
		_ = stun.Decode(buffer[:size], &request)
		response := stun.MustBuild(append(attributes, stun.NewTransactionIDSetter(request.TransactionID))...)
		_ = relayed.AddToAs(response, stun.AttrXORRelayedAddress)
		_ = stun.NewLongTermIntegrity("user", "realm", "password").AddTo(response)
		_, _ = connection.Write(response.Raw)
	}
}
