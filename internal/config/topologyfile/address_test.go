package topologyfile

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hostSetters has one function for each key that takes a host name.
var hostSetters = map[string]func(spec *Spec, hostAndPort string){
	"address":       func(s *Spec, value string) { s.Routers[spineIndex].Address = value },
	"admin_address": func(s *Spec, value string) { s.Routers[spineIndex].AdminAddress = value },
	"websocket_url": func(s *Spec, value string) { s.Routers[portalIndex].WebSocketURL = "wss://" + value + "/" },
	"urls": func(s *Spec, value string) {
		s.TURNServers = []TURNServerSpec{{URLs: []string{"turn:" + value}, RelayAddresses: []netip.Addr{netip.MustParseAddr("192.0.2.1")}}}
	},
	"push.services": func(s *Spec, value string) { s.Push = newPushSpec("https://" + value) },
}

func newPushSpec(service string) *PushSpec {
	return &PushSpec{Services: []string{service}, Contact: "mailto:operator@example.org", Gateways: []PushGatewaySpec{{Address: netip.MustParseAddrPort("192.0.2.9:7400")}}}
}

func TestEveryKeyRefusesAMistypedHostOrPort(t *testing.T) {
	for key, setHost := range hostSetters {
		for _, value := range []string{
			"192.0.2.01:7400", "192.0.2.256:7400", "192.0.21:7400", "192.0.2.1.5:7400", "192.0.2.1.:7400", "192.0.2.1O:7400", "192.0.2.l:7400", "3221225985:7400",
			"192.0.2.1:74000", "192.0.2.1:0", "224.0.0.1:7400", "255.255.255.255:7400", "[::ffff:0.0.0.0]:7400", "[fe80::1%eth0]:7400",
			"a..example.org:7400", "a-.example.org:7400", "bücher.example:7400", strings.Repeat("a", 64) + ".example:7400", " example.org:7400",
		} {
			spec := newSpec(t, "minimal")
			setHost(spec, value)
			require.ErrorContains(t, spec.Validate(), key+": ", value)
		}
		for _, value := range []string{"192.0.2.1:7400", "[2001:db8::1]:7400", "Spine-1.example.org:7400", "1.2.3.example:7400", "3f2a9c:7400", "a.xn--p1ai:7400"} {
			spec := newSpec(t, "minimal")
			setHost(spec, value)
			require.NoError(t, spec.Validate(), key)
		}
	}
}

func TestValuesAreComparedInNormalizedForm(t *testing.T) {
	for name, change := range map[string]func(*Spec){
		"address": func(s *Spec) {
			s.TestNetwork, s.Routers[0].Address, s.Routers[1].Address = true, "Example.org.:7400", "example.org:07400"
		},
		"udp":           func(s *Spec) { s.Routers[relayIndex].Address = "[::ffff:198.18.0.7]:7400" },
		"admin_address": func(s *Spec) { s.Routers[0].AdminAddress = s.Routers[0].Address },
		"host":          func(s *Spec) { s.Routers[0].Host, s.Routers[portalIndex].Host = "Zürich-1", "zu\u0308rich-1 " },
		"gateway": func(s *Spec) {
			s.Push = newPushSpec("https://example.org")
			s.Push.Gateways = append(s.Push.Gateways, PushGatewaySpec{Address: netip.MustParseAddrPort("[::ffff:192.0.2.9]:7400")})
		},
	} {
		spec := newSpec(t, "minimal")
		change(spec)
		require.Regexp(t, "already used|share host", spec.Validate(), name)
	}
}

func FuzzValidateAddress(f *testing.F) {
	f.Add("[::FFFF:192.0.2.1]:07400")
	f.Add("Example.org.:1")
	f.Fuzz(func(t *testing.T, address string) {
		if ValidateAddress(address) == nil {
			normalized := normalizeAddress(address)
			_, _, err := net.SplitHostPort(normalized)
			require.NoError(t, err)
			require.Equal(t, normalized, normalizeAddress(normalized))
		}
	})
}
