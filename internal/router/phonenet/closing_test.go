package phonenet

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// getSocketPattern returns the local port and the peer of the only connection, as /proc/net/tcp prints them.
func (p *testPortal) getSocketPattern() (pattern string) {
	p.Call(p.t.Context(), func() {
		for c := range p.visitConnections {
			name, err := unix.Getpeername(c.descriptor)
			require.NoError(p.t, err)
			peer := name.(*unix.SockaddrInet4)
			pattern = fmt.Sprintf(":%04X %08X:%04X", netip.MustParseAddrPort(p.address).Port(), binary.NativeEndian.Uint32(peer.Addr[:]), peer.Port)
		}
	})
	return pattern
}

func TestKernelKeepsNoSocketOfAClosedConnection(t *testing.T) {
	for name, closeConnection := range map[string]func(*testPortal, *websocket.Conn){
		"end of a silent phone's lease": func(p *testPortal, _ *websocket.Conn) {
			p.sweepFor(timing.ErasureInterval)
			p.Call(p.t.Context(), func() { clear(p.attachments) })
			p.sweepFor(timing.ErasureInterval)
		},
		"protocol error": func(p *testPortal, phone *websocket.Conn) {
			require.NoError(p.t, phone.Write(p.t.Context(), websocket.MessageText, []byte("text")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPortal(t, 8)
			phone := p.connectPhone("register")
			pattern := p.getSocketPattern()
			hasSocket := func() bool {
				table, err := os.ReadFile("/proc/net/tcp")
				require.NoError(t, err)
				return strings.Contains(string(table), pattern)
			}
			require.Eventually(t, hasSocket, time.Minute, time.Millisecond)
			closeConnection(p, phone)
			require.Eventually(t, func() bool { return p.sweepFor(0) == 0 }, time.Minute, time.Millisecond)
			require.False(t, hasSocket())
		})
	}
}
