package authority

import (
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// assignTURNSecret keeps the published secret until the operator raises its generation or removes all servers.
// A phone would take a reused generation for that of the credential which it holds.
func assignTURNSecret(home, previous *topologyfile.HomeState, generation uint8) error {
	home.TURNSecret = previous.TURNSecret
	if len(home.TURNServers) == 0 && home.TURNSecret.Text != "" {
		home.TURNSecret = topology.TURNSecret{Generation: getNextGeneration(home.TURNSecret.Generation)}
	}
	if len(home.TURNServers) > 0 && generation < home.TURNSecret.Generation {
		return fmt.Errorf("turn_secret_generation: is %d, expected at least the published %d", generation, home.TURNSecret.Generation)
	}
	if len(home.TURNServers) > 0 && (home.TURNSecret.Text == "" || home.TURNSecret.Generation != generation) {
		home.TURNSecret = topology.TURNSecret{Generation: generation, Text: rand.Text()}
	}
	return nil
}

func listTURNServerChanges(previous, next *topologyfile.HomeState) (changes []string) {
	listMissing := func(verb string, servers, others []topology.TURNServer) {
		for _, server := range servers {
			if !slices.ContainsFunc(others, func(other topology.TURNServer) bool { return reflect.DeepEqual(server, other) }) {
				changes = append(changes, fmt.Sprintf("%s TURN server %v with relay addresses %v", verb, server.URLs, server.RelayAddresses))
			}
		}
	}
	listMissing("remove", previous.TURNServers, next.TURNServers)
	listMissing("add", next.TURNServers, previous.TURNServers)
	return changes
}

func listTURNChanges(previous, next *topologyfile.HomeState, region string) []string {
	changes := listTURNServerChanges(previous, next)
	if len(next.TURNServers) > 0 && next.TURNSecret != previous.TURNSecret {
		changes = append(changes, "every TURN server needs the new "+GetHomeFile(region, TURNSecretFile))
	}
	return changes
}
