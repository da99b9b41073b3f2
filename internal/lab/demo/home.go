package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
)

// homeTopology gives the first of two regions a home.
const homeTopology = `[generate]
lighthouse_groups = 2
spine_groups = 1
spines_per_group = 2
regions = 2
relays_per_region = 2
portals_per_region = 2
regional_spine_groups = 1
regional_lighthouse_groups = 1
`

// startHomeCluster replaces the cluster, because the audit's result holds for the global home.
func (d *demo) startHomeCluster(ctx context.Context) error {
	startTime := time.Now()
	if err := d.close(); err != nil {
		return err
	}
	topologyDirectory, err := os.MkdirTemp("", "mist-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(topologyDirectory)
	topologyPath := filepath.Join(topologyDirectory, cluster.TopologyFile)
	if err := os.WriteFile(topologyPath, []byte(homeTopology), 0o600); err != nil {
		return err
	}
	if err := d.launchCluster(ctx, cluster.Options{Topology: topologyPath, Partitionable: true}); err != nil {
		return err
	}
	home, abroad := &d.regions[0], &d.regions[1]
	d.printResult(startTime, "%d routers are up; %s has all four levels", len(d.cluster.Routers), shortenName(home.Name))
	d.printNote("Alice and Bob choose that home. The price: their addresses show it, and")
	d.printNote("a state that seizes all four levels there can locate them.")
	if d.alice, err = d.addUser("Alice", home, true); err != nil {
		return err
	}
	if d.bob, err = d.addUser("Bob", home, true); err != nil {
		return err
	}
	if d.carol, err = d.addUser("Carol", abroad, false); err != nil {
		return err
	}
	return d.logInUsers(ctx)
}

func (d *demo) cutRegion(ctx context.Context) error {
	healLinks, err := d.cluster.IsolateRegion(d.alice.region.ID)
	if err != nil {
		return err
	}
	d.printLine("   " + d.emphasize(red, "✗") + " every link that leaves " + shortenName(d.alice.region.Name) + " drops all packets")
	startTime := time.Now()
	if err := d.alice.waitForCut(ctx, client.CutFromOtherHomes); err != nil {
		return err
	}
	d.printResult(startTime, "Alice's phone says that it reaches only its own home")
	if err := d.connectCall(ctx); err != nil {
		return err
	}
	if err := d.alice.call.HangUp(ctx); err != nil {
		return err
	}

	startTime = time.Now()
	call, err := d.alice.phone.Dial(ctx, d.carol.address, d.alice.getDescription(), client.DialOptions{})
	if err != nil {
		return err
	}
	if result, err := call.WaitOutcome(ctx); err != nil {
		return err
	} else if !call.IsCutOff() {
		return fmt.Errorf("the call across the cut has the result %v, expected %q because of the cut", result, client.ReasonUnavailable)
	}
	d.printResult(startTime, "Her call to Carol fails, and her phone names the cut as the cause")

	startTime = time.Now()
	healLinks()
	if err := d.alice.waitForCut(ctx, client.CutNone); err != nil {
		return err
	}
	if _, err := d.alice.phone.Dial(ctx, d.carol.address, d.alice.getDescription(), client.DialOptions{}); err != nil {
		return err
	}
	if call, err = receive(ctx, d.carol.phone.Incoming()); err != nil {
		return fmt.Errorf("wait for the ring after the repair: %w", err)
	}
	d.printResult(startTime, "The links are repaired, and Alice reaches Carol")
	return call.HangUp(ctx)
}

func (u *user) waitForCut(ctx context.Context, expected client.Cut) error {
	for {
		status, changed := u.phone.GetStatus()
		if status.State == client.StateOnline && status.Cut == expected {
			return nil
		}
		if _, err := receive(ctx, changed); err != nil {
			return fmt.Errorf("%s is %s with the cut %q, expected online with %q: %w", u.name, status.State, status.Cut, expected, err)
		}
	}
}
