package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/app/pushgateway"
	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/tuning"
)

func newPushGatewayCommand() *cobra.Command {
	var (
		path                          string
		listenAddress, metricsAddress netip.AddrPort
	)
	command := &cobra.Command{
		Use:   "push-gateway",
		Short: "Wake suspended phones by Web Push",
		Long: "Wake suspended phones by Web Push, at the request of lighthouses. The authority writes the configuration\n" +
			"if the topology has a [push] table. Run the gateway on a host that has no router.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ignoreTerminalSignals()
			if err := tuning.RelaxTimers(erasure.ConfigureRuntime); err != nil {
				return markFailure(err)
			}
			file, err := servicefile.ReadPushGateway(path)
			if err != nil {
				return err
			}
			if listenAddress.IsValid() {
				file.Gateways = []netip.AddrPort{listenAddress}
			}
			socket, err := listenOnAny(file.Gateways)
			if err != nil {
				return markFailure(fmt.Errorf("%w\nno address of a gateway is free on this host; select one with --listen", err))
			}
			defer tuning.Start(command.Context(), runtime.GOMAXPROCS(0))()
			gateway := pushgateway.New(file, openLog(command.ErrOrStderr()))
			servers, ctx := errgroup.WithContext(command.Context())
			servers.Go(func() error {
				return gateway.Serve(ctx, reachability.AnswerPings(socket, file.GetKeys().Request, time.Now, gateway.HasFailingService))
			})
			if metricsAddress.IsValid() {
				servers.Go(func() error { return serveMetrics(ctx, metricsAddress, gateway.Requests) })
			}
			return markFailure(servers.Wait())
		},
	}
	flags := command.Flags()
	flags.StringVar(&path, "config", servicefile.PushGatewayName, "the `file` from the authority")
	flags.TextVar(&listenAddress, "listen", netip.AddrPort{}, "UDP `address` (default: the one in the topology that this host has)")
	flags.TextVar(&metricsAddress, "metrics", netip.AddrPort{}, "serve Prometheus metrics at this TCP `address`")
	return command
}

func listenOnAny(addresses []netip.AddrPort) (net.PacketConn, error) {
	var errs []error
	for _, address := range addresses {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		if err == nil {
			return pushgateway.NewSocket(socket)
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}
