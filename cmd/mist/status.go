package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

func newStatusCommand() *cobra.Command {
	var topologyPath, clusterDirectory string
	var printsJSON, listsRouters bool
	command := &cobra.Command{
		Use:   "status [--topology FILE | --data-dir DIR | ADMIN_ADDRESS...]",
		Short: "Summarize the health of a network",
		Long: "Ask routers for their state, and list what needs attention. The output holds counts only, never who\n" +
			"is online. With no argument it asks the router on this host. With a topology it also checks the portals' UDP\n" +
			"ports and WebSockets, and the TURN servers, from this machine. The exit code is 1 on a problem.",
		RunE: func(command *cobra.Command, addresses []string) error {
			routers, spec, err := listStatusRouters(topologyPath, clusterDirectory, addresses)
			if err != nil {
				return err
			}
			network := status.FetchNetwork(command.Context(), routers, time.Now())
			network.CheckEndpoints(command.Context(), listPublicEndpoints(spec, routers))
			switch output := command.OutOrStdout(); {
			case printsJSON:
				err = json.NewEncoder(output).Encode(network)
			case listsRouters:
				err = errors.Join(network.WriteRouters(output), network.WriteSummary(output))
			default:
				err = network.WriteSummary(output)
			}
			if network.ProblemCount > 0 {
				err = errors.Join(err, errors.New("the network has problems"))
			}
			return markFailure(err)
		},
	}
	command.Flags().StringVar(&topologyPath, "topology", "", "ask every router of this topology file at its admin_address")
	command.Flags().StringVar(&clusterDirectory, "data-dir", "", "ask every router of the cluster in this directory")
	command.Flags().BoolVar(&printsJSON, "json", false, "print every router's report as JSON")
	command.Flags().BoolVar(&listsRouters, "routers", false, "also print each router's versions")
	command.MarkFlagsMutuallyExclusive("topology", "data-dir")
	return command
}

// listPublicEndpoints omits a portal that is not ready, which ignores probes and has reported its own cause.
func listPublicEndpoints(spec *topologyfile.Spec, routers []*status.Router) (endpoints []reachability.Endpoint) {
	isReady := map[string]bool{}
	for _, router := range routers {
		isReady[router.Name] = router.Report != nil && router.Report.Ready
	}
	for _, router := range spec.Routers {
		if isReady[router.Name] && router.IsUnlisted() {
			endpoints = append(endpoints, reachability.NewUnlistedEndpoint(&topology.PortalEntry{
				WebSocketURL: router.WebSocketURL, WebSocketIP: router.GetWebSocketIP(), WebSocketKeepsTraces: router.WebSocketKeepsTraces,
			}))
		} else if isReady[router.Name] {
			entry := topology.PortalEntry{Addresses: router.UDP, WebSocketURL: router.WebSocketURL, WebSocketKeepsTraces: router.WebSocketKeepsTraces}
			endpoints = append(endpoints, reachability.ListPortalEndpoints(&entry)...)
		}
	}
	for _, server := range spec.ListTURNServers() {
		for _, url := range server.URLs {
			endpoints = append(endpoints, turnclient.NewEndpoint(client.ICEServer{URL: url}, nil))
		}
	}
	for _, server := range spec.UnlistedTURNServers {
		endpoints = append(endpoints, turnclient.NewEndpoint(client.ICEServer{URL: server.URL}, nil))
	}
	return endpoints
}

// listStatusRouters returns an empty spec unless a topology or a cluster is named.
func listStatusRouters(topologyPath, clusterDirectory string, addresses []string) (routers []*status.Router, spec *topologyfile.Spec, err error) {
	switch {
	case topologyPath != "":
		spec, err = topologyfile.LoadSpec(topologyPath)
		if err != nil {
			return nil, nil, err
		}
		if err := spec.Validate(); err != nil {
			return nil, nil, err
		}
		for _, router := range spec.Routers {
			routers = append(routers, &status.Router{
				Name: router.Name, Level: router.Level, HomeName: router.Home, GroupName: router.Group, IsRetiring: router.Retiring, AdminAddress: router.AdminAddress,
			})
		}
	case clusterDirectory != "":
		if routers, spec, err = listClusterRouters(clusterDirectory); err != nil {
			return nil, nil, err
		}
	case len(addresses) == 0:
		addresses = []string{findLocalAdminAddress()}
	}
	for _, address := range addresses {
		if err := topologyfile.ValidateAddress(address); err != nil {
			return nil, nil, fmt.Errorf("admin address: %w", err)
		}
		routers = append(routers, &status.Router{AdminAddress: address})
	}
	return routers, cmp.Or(spec, new(topologyfile.Spec)), nil
}
