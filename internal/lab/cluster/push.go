package cluster

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/pushservice"
)

// SimulatedPushService is the entry of Options.PushServices that starts the services that `mist sim` needs.
const SimulatedPushService = "simulated"

// pushGatewayPrefix starts the name of each gateway, and therefore of its log and its pid file.
const pushGatewayPrefix = "push-gateway"

// PushGateway is one push gateway of a cluster.
type PushGateway struct {
	Name string `json:"name"`
	// HomeName is as for a Router.
	HomeName string `json:"home_name,omitempty"`
	// Host is as for a Router.
	Host    string         `json:"host,omitempty"`
	Address netip.AddrPort `json:"address"`
	// EmulatedAddress, if valid, is the one to which lighthouses send. See TunnelHost.
	EmulatedAddress netip.AddrPort `json:"emulated_address,omitzero"`
	// ServiceAddress, if valid, is that of a simulated push service. The gateway's supervisor runs it.
	ServiceAddress netip.AddrPort `json:"service_address,omitzero"`
}

// addPushGateway adds a gateway at address, and a service at the same port if hasService is set.
func (m *Manifest) addPushGateway(homeName, host string, address netip.AddrPort, hasService bool) {
	gateway := PushGateway{Name: pushGatewayPrefix, HomeName: homeName, Host: host, Address: address}
	if len(m.PushGateways) > 0 {
		gateway.Name = fmt.Sprintf("%s-%d", pushGatewayPrefix, len(m.PushGateways)+1)
	}
	if hasService {
		gateway.ServiceAddress = address
	}
	m.PushGateways = append(m.PushGateways, gateway)
}

// assignLocalPushGateways replaces the push gateways of each home in spec with those that services need, on that home's service
// address. Simulated services get two gateways, so that a workload can kill one.
func (m *Manifest) assignLocalPushGateways(spec *topologyfile.Spec, services []string) {
	if len(services) > 0 {
		isSimulated := slices.Contains(services, SimulatedPushService)
		for index, homeName := range spec.ListHomes() {
			address := netip.AddrPortFrom(m.getServiceAddress(index), localBasePort+pushPortOffset)
			m.addPushGateway(homeName, "", address, isSimulated)
			if isSimulated {
				m.addPushGateway(homeName, "", addPortOffset(address, 1), true)
			}
		}
		m.PushGatewayAddress, m.PushServices = m.PushGateways[0].Address, services
	}
	m.setPushSpecs(spec)
}

// setPushSpecs gives each home of spec exactly its PushGateways.
func (m *Manifest) setPushSpecs(spec *topologyfile.Spec) {
	for _, homeName := range spec.ListHomes() {
		home := spec.GetHome(homeName)
		home.Push = m.buildPushSpec(homeName)
		spec.SetHome(homeName, home)
	}
}

// buildPushSpec returns nil if the home has no gateway.
func (m *Manifest) buildPushSpec(homeName string) *topologyfile.PushSpec {
	spec := &topologyfile.PushSpec{
		Services: slices.DeleteFunc(slices.Clone(m.PushServices), func(service string) bool { return service == SimulatedPushService }),
		Contact:  "mailto:operator@example.org",
	}
	for _, gateway := range m.PushGateways {
		if gateway.HomeName != homeName {
			continue
		}
		spec.Gateways = append(spec.Gateways, topologyfile.PushGatewaySpec{Address: cmp.Or(gateway.EmulatedAddress, gateway.Address), Host: gateway.Host})
		if gateway.ServiceAddress.IsValid() {
			spec.Services = append(spec.Services, pushservice.FormatOrigin(gateway.ServiceAddress))
		}
	}
	if spec.Gateways == nil {
		return nil
	}
	return spec
}

func (m *Manifest) getGatewayConfigPath(gateway *PushGateway) string {
	return m.getSharedPath(authority.GetHomeFile(gateway.HomeName, servicefile.PushGatewayName))
}

// ListPushServiceAddresses returns nil, or the simulated push service of each of PushGateways.
func (m *Manifest) ListPushServiceAddresses() (addresses []netip.AddrPort) {
	for _, gateway := range m.PushGateways {
		if gateway.ServiceAddress.IsValid() {
			addresses = append(addresses, gateway.ServiceAddress)
		}
	}
	return addresses
}

// GetPushCredentialsPath returns the file for pushservice.ReadCredentials.
func (m *Manifest) GetPushCredentialsPath() string {
	return m.getSharedPath(pushservice.CredentialsFile)
}

func (m *Manifest) writePushCredentials() error {
	addresses := m.ListPushServiceAddresses()
	if addresses == nil {
		return nil
	}
	contents, err := pushservice.CreateCredentials(addresses)
	if err != nil {
		return err
	}
	return textfile.WritePrivate(m.GetPushCredentialsPath(), contents)
}

func (c *Cluster) startPushGateways(ctx context.Context) error {
	for _, gateway := range c.PushGateways {
		path, listenAddress := filepath.Join(c.Path, gateway.Name), getListenAddress(gateway.Address)
		gatewayProcess := &process{name: gateway.Name, logPath: path + ".log", pidPath: path + ".pid", onExit: c.options.OnExit}
		gatewayProcess.spawn = func() (*exec.Cmd, error) {
			var environment []string
			if gateway.ServiceAddress.IsValid() {
				environment = []string{"SSL_CERT_FILE=" + c.GetPushCredentialsPath()}
			}
			return c.spawner.startCommand(gatewayProcess.logPath, environment, "push-gateway", "--config", c.getGatewayConfigPath(&gateway), "--listen", listenAddress.String())
		}
		c.gatewayProcesses = append(c.gatewayProcesses, gatewayProcess)
		if err := gatewayProcess.start(); err != nil {
			return err
		}
		if gateway.ServiceAddress.IsValid() {
			if err := c.startPushService(ctx, &gateway, gatewayProcess); err != nil {
				return fmt.Errorf("start the push service of %s: %w", gateway.Name, err)
			}
		}
	}
	return nil
}

func (c *Cluster) startPushService(ctx context.Context, gateway *PushGateway, gatewayProcess *process) error {
	file, err := servicefile.ReadPushGateway(c.getGatewayConfigPath(gateway))
	if err != nil {
		return err
	}
	credentials, err := pushservice.ReadCredentials(c.GetPushCredentialsPath())
	if err != nil {
		return err
	}
	service, err := pushservice.Start(ctx, pushservice.Config{
		Address: gateway.ServiceAddress, ListenAddress: getListenAddress(gateway.ServiceAddress), TLS: credentials,
		VAPIDKey:    base64.RawURLEncoding.EncodeToString(file.GetKeys().VAPID.PublicKey().Bytes()),
		KillGateway: func() error { <-gatewayProcess.stop(syscall.SIGKILL); return nil }, RestartGateway: gatewayProcess.start,
	})
	if err == nil {
		c.resources = append(c.resources, service)
	}
	return err
}

// ReadPushGatewayCPUTime sums the CPU time of every run of the cluster's gateways.
func (c *Cluster) ReadPushGatewayCPUTime() (total time.Duration) {
	for _, gatewayProcess := range c.gatewayProcesses {
		total += gatewayProcess.readUsage().CPUTime
	}
	return total
}
