package turnclient

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/reachability"
)

// discardPort completes a peer's address. A permission ignores the port.
const discardPort = 9

// NewEndpoint checks a URL of a TURN server. Without a credential, it checks only that the server answers. With one,
// it makes an allocation, and requests the permission for each of peers.
func NewEndpoint(server client.ICEServer, peers []netip.Addr) reachability.Endpoint {
	return reachability.Endpoint{Kind: reachability.KindTURN, Address: server.URL, Check: func(ctx context.Context) (cause, detail string) {
		if err := checkBinding(ctx, server.URL); err != nil {
			return reachability.CauseNoAnswer, err.Error()
		}
		if server.Credential == "" {
			return "", ""
		}
		a, err := Allocate(ctx, server, Dialer{})
		if err != nil {
			return reachability.CauseRefused, fmt.Sprintf("it gives no allocation; check its secret, its clock and its relay ports: %v", err)
		}
		defer a.Close()
		defer context.AfterFunc(ctx, a.Close)()
		for _, peer := range peers {
			if err := a.CreatePermission(netip.AddrPortFrom(peer, discardPort)); IsForbiddenPeer(err) {
				return reachability.CauseForbidden, fmt.Sprintf("it does not relay to %s; check allowed-peer-ip and external-ip", peer)
			} else if err != nil {
				return reachability.CauseNoAnswer, err.Error()
			}
		}
		return "", ""
	}}
}
