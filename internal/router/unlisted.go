package router

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// checkWebSocketCertificate reports why phones refuse the certificate of an unlisted portal. They verify none on loopback. Only a client
// knows which authorities it trusts, so `mist status` checks the chain.
func (r *Router) checkWebSocketCertificate(current *configuration, now time.Time) error {
	unlisted := current.View.Unlisted
	if unlisted == nil || unlisted.WebSocketIP.IsLoopback() || unlisted.WebSocketKeepsTraces { // A proxy has its own certificate.
		return nil
	}
	switch leaf := r.selectCertificate(new(tls.ClientHelloInfo)).Leaf; {
	case leaf == nil || leaf.VerifyHostname(current.FindWebSocketHost()) != nil:
		return errors.New("it has no TLS certificate for the host of its websocket_url; set websocket_acme or websocket_tls")
	case now.After(leaf.NotAfter):
		return fmt.Errorf("its TLS certificate expired at %s", leaf.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}

func getUnlistedSet(view *topology.View) string {
	if view.Unlisted == nil {
		return ""
	}
	return view.Unlisted.Set
}
