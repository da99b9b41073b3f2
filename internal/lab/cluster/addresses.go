package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/phonenet"
)

// A cluster on one machine gives each router its own address in one block between 127.1.0.0 and
// 127.31.255.255. Simulated phones use the addresses above. The ports are fixed and below the
// ephemeral range, so a restarted router finds them free.
const (
	blockPrefixLength = 19 // More addresses than topologyfile.MaxRouters.
	firstBlockAddress = 127<<24 | 1<<16
	blockCount        = 31 << (blockPrefixLength - 16)

	localBasePort = 17400
)

// Offsets from a router's base port, after those of package bundle.
const (
	// proxiedPortOffset is where a router listens when a proxy has its base port.
	proxiedPortOffset = 3
	// reservationPortOffset is bound on a block's first address for as long as a cluster uses it.
	reservationPortOffset = 4
	// turnPortOffset is that of the TURN server, on the service address of its home.
	turnPortOffset = 5
	// pushPortOffset is that of the first push gateway, on the same address. The second has the next port.
	pushPortOffset = 6
)

// getServiceAddress returns the address of the services of the home with homeIndex in topologyfile.Spec.ListHomes: the block's first for
// the global home, and its last ones, which no router has, for the others.
func (m *Manifest) getServiceAddress(homeIndex int) netip.Addr {
	const blockSize = 1 << (32 - blockPrefixLength)
	first := binary.BigEndian.Uint32(m.AddressBlock.Addr().AsSlice())
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, first+uint32(blockSize-homeIndex)%blockSize)))
}

func addPortOffset(base netip.AddrPort, offset uint16) netip.AddrPort {
	return netip.AddrPortFrom(base.Addr(), base.Port()+offset)
}

// getListenAddress returns the address to bind in order to be reachable at endpoint, which may be behind a NAT.
func getListenAddress(endpoint netip.AddrPort) netip.AddrPort {
	switch {
	case endpoint.Addr().IsLoopback():
		return endpoint
	case endpoint.Addr().Is6():
		return netip.AddrPortFrom(netip.IPv6Unspecified(), endpoint.Port())
	default:
		return netip.AddrPortFrom(netip.IPv4Unspecified(), endpoint.Port())
	}
}

func reserveBlock(ctx context.Context, block netip.Prefix) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", netip.AddrPortFrom(block.Addr(), localBasePort+reservationPortOffset).String())
	if err != nil {
		return nil, fmt.Errorf("reserve the cluster's addresses %s: %w", block, err)
	}
	return listener, nil
}

// orderBlocks returns the index of every block, in the order in which a new cluster tries them. A stopped
// cluster can resume only in its own block, so the order is random, and disposable clusters try the lower
// half, which resumable ones prefer, last.
func orderBlocks(isResumable bool) []int {
	lower, upper := rand.Perm(blockCount/2), rand.Perm(blockCount/2)
	for index := range upper {
		upper[index] += blockCount / 2
	}
	if isResumable {
		return append(lower, upper...)
	}
	return append(upper, lower...)
}

func reserveFreeBlock(ctx context.Context, isResumable bool) (block netip.Prefix, listener net.Listener, err error) {
	for _, index := range orderBlocks(isResumable) {
		address := binary.BigEndian.AppendUint32(nil, uint32(firstBlockAddress+index<<(32-blockPrefixLength)))
		block = netip.PrefixFrom(netip.AddrFrom4([4]byte(address)), blockPrefixLength)
		listener, err = reserveBlock(ctx, block)
		if err == nil {
			break
		}
	}
	return block, listener, err
}

// assignEndpoint makes router reachable at endpoint, and returns the configuration with which it
// listens on listenAddress. Its admin listener is on adminAddress.
func assignEndpoint(router *topologyfile.RouterSpec, endpoint netip.AddrPort, listenAddress, adminAddress netip.Addr) bundle.Config {
	config := bundle.NewDefaultConfig()
	config.SetListeners(router.Level, netip.AddrPortFrom(listenAddress, endpoint.Port()), adminAddress)
	*router = topologyfile.RouterSpec{
		Name: router.Name, Level: router.Level, Group: router.Group, Home: router.Home, UnlistedSet: router.UnlistedSet,
		AdminAddress: config.Listen.Admin.String(),
	}
	if router.Level == topology.Portal {
		if !router.IsUnlisted() {
			router.UDP = []netip.AddrPort{endpoint}
		}
		router.WebSocketURL = fmt.Sprintf("wss://%s/", addPortOffset(endpoint, bundle.WebSocketPortOffset))
		router.WebSocketKeepsTraces = phonenet.CheckSocketRenewal() != nil
	} else {
		router.Address = endpoint.String()
	}
	return config
}

// getEndpoint returns the endpoint that assignEndpoint gave to router.
func getEndpoint(router *topologyfile.RouterSpec) netip.AddrPort {
	if router.IsUnlisted() {
		address := netip.MustParseAddrPort(strings.Trim(strings.TrimPrefix(router.WebSocketURL, "wss:"), "/"))
		return netip.AddrPortFrom(address.Addr(), address.Port()-bundle.WebSocketPortOffset)
	}
	if router.Level == topology.Portal {
		return router.UDP[0]
	}
	return netip.MustParseAddrPort(router.Address)
}

// assignLocalAddresses replaces the addresses in spec with those of block.
func assignLocalAddresses(spec *topologyfile.Spec, block netip.Prefix, options *Options) []bundle.Config {
	spec.TestNetwork = true
	configs, address := make([]bundle.Config, len(spec.Routers)), block.Addr()
	for index := range spec.Routers {
		address = address.Next()
		config := assignEndpoint(&spec.Routers[index], netip.AddrPortFrom(address, localBasePort), address, address)
		config.SourceAddress, config.LogLevel = address, options.LogLevel
		if options.needsProxy(spec.Routers[index].Level) {
			config.Listen.Link = addPortOffset(config.Listen.Link, proxiedPortOffset)
		}
		configs[index] = config
	}
	return configs
}
