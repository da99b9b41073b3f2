package topologyfile

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxPushListLength bounds the gateways, and the services, which every phone downloads.
const maxPushListLength = 32

// PushSpec is the [push] table.
type PushSpec struct {
	// Services holds the only origins that the gateways contact.
	Services []string `toml:"services"`
	// Contact is the subject of VAPID, at which a push service can reach the operator.
	Contact string `toml:"contact"`
	// KeyGeneration replaces the gateways' keys when it rises.
	KeyGeneration uint8             `toml:"key_generation,omitempty"`
	Gateways      []PushGatewaySpec `toml:"gateway"`
}

// PushGatewaySpec is one [[push.gateway]] table.
type PushGatewaySpec struct {
	// Address is the UDP address at which lighthouses reach the gateway.
	Address netip.AddrPort `toml:"address"`
	// Host names the machine, as for a router.
	Host string `toml:"host,omitempty"`
}

// PushSecret is the seed of push.DeriveKeys. No router holds it.
type PushSecret struct {
	Generation uint8
	Seed       crypt.Key
	// Salt is topology.KeyHistory.PushSalt.
	Salt [16]byte `json:",omitzero"`
}

// ListAddresses returns the addresses of the gateways.
func (p *PushSpec) ListAddresses() (addresses []netip.AddrPort) {
	for _, gateway := range p.Gateways {
		addresses = append(addresses, gateway.Address)
	}
	return addresses
}

func (h *HomeState) getPushView() *topology.PushView {
	if h.Push == nil {
		return nil
	}
	return &topology.PushView{Gateways: h.Push.ListAddresses(), RequestKey: push.DeriveRequestKey(h.PushSecret.Seed, h.ChannelGeneration)}
}

func (h *HomeState) getPushDirectory() *topology.PushDirectory {
	if h.Push == nil {
		return nil
	}
	return push.DeriveKeys(h.PushSecret.Seed).GetDirectory(h.Push.Services)
}

var (
	contactPattern      = regexp.MustCompile(`^(mailto:[!-~]+@|https://)[!-~]+$`)
	localContactPattern = regexp.MustCompile(`(?i)^(mailto:[^?]+@|https://)([a-z0-9-]+\.)*localhost\.?([:/?#]|$)`)
)

// validatePush adds the gateways of p, whose keys start with keyPrefix, to gatewayNames, which is keyed by address.
func (s *Spec) validatePush(p *PushSpec, keyPrefix string, gatewayNames map[string]string) error {
	switch {
	case p == nil:
		return nil
	case len(p.Services) == 0 || len(p.Services) > maxPushListLength:
		return fmt.Errorf("push.services: has %d entries, expected 1 to %d", len(p.Services), maxPushListLength)
	case len(p.Gateways) == 0 || len(p.Gateways) > maxPushListLength:
		return fmt.Errorf("push.gateway: has %d tables, expected 1 to %d", len(p.Gateways), maxPushListLength)
	case !contactPattern.MatchString(p.Contact):
		return fmt.Errorf("push.contact: %q is not a mailto: or https: URL", p.Contact)
	}
	for _, service := range p.Services {
		if err := cmp.Or(push.ValidateService(service), validateURLEndpoint(service)); err != nil {
			return fmt.Errorf("push.services: %w", err)
		}
		if strings.HasSuffix(push.NormalizeOrigin(service), ".push.apple.com") && localContactPattern.MatchString(p.Contact) {
			return fmt.Errorf("push.contact: %q is at localhost, so %s would refuse every push", p.Contact, service)
		}
	}
	for index, gateway := range p.Gateways {
		address := normalizeAddress(gateway.Address.String())
		if other, found := gatewayNames[address]; found {
			return fmt.Errorf("push.gateway %d: address: %s is already used by %s", index+1, address, other)
		}
		gatewayNames[address] = fmt.Sprintf("gateway %d", index+1)
		if keyPrefix != "" {
			gatewayNames[address] = keyPrefix + "push." + gatewayNames[address]
		}
		if err := s.checkServiceHost(gateway.Address, gateway.Host, "push tokens"); err != nil {
			return fmt.Errorf("push.gateway %d: %w", index+1, err)
		}
	}
	return nil
}

// checkServiceHost keeps a service, which sees subject, off every host that sees phone addresses, regions or identities.
func (s *Spec) checkServiceHost(address netip.AddrPort, hostName, subject string) error {
	if ValidateAddress(address.String()) != nil {
		return errors.New(`address: is not an IP address and port such as "192.0.2.9:7400"`)
	}
	hosts := canonicalizeHosts([]string{address.Addr().String(), hostName})
	for _, server := range s.ListTURNServers() {
		for _, host := range server.listHosts() {
			if !s.TestNetwork && slices.Contains(hosts, host) {
				return fmt.Errorf("shares host %s with a TURN server, so one seizure could link %s to locations%s", host, subject, sharedHostHint)
			}
		}
	}
	for index := range s.Routers {
		router := &s.Routers[index]
		for _, host := range router.listHosts() {
			if !s.TestNetwork && slices.Contains(hosts, host) {
				return fmt.Errorf("shares host %s with %s %q, so one seizure could link %s to identities or locations%s",
					host, router.Level, router.Name, subject, sharedHostHint)
			}
		}
	}
	return nil
}
