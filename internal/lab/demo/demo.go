// Package demo is the tour of `mist demo`. It drives real router processes through the public SDK, and
// every figure that it prints is measured.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// stepTimeout bounds one step, on a machine that is far slower than any that the demo is meant for.
const stepTimeout = time.Minute

// Options configures the demo.
type Options struct {
	// Executable is the mist binary that runs the routers. The default is the running one.
	Executable string
	Output     io.Writer
	HasColor   bool
}

// demo is the state that the steps share.
type demo struct {
	printer
	options Options
	cluster *cluster.Cluster
	regions []topology.Region
	// secrets is everything about the users that the audit searches for.
	secrets           audit.Secrets
	alice, bob, carol *user
	// users holds those of the running cluster.
	users []*user
	// path holds the routers that carried the last exchange between the users.
	path    []*cluster.Router
	crashed []*cluster.Router
}

// Run runs every step, and fails if one does not go as it says.
func Run(ctx context.Context, options Options) (err error) {
	d := &demo{printer: printer{options.Output, options.HasColor}, options: options}
	defer func() { err = errors.Join(err, d.close()) }()
	startTime := time.Now()
	d.printLine(d.emphasize(bold, "mist") + " sets up calls so that no router knows both who a user is and where.")
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start a network", d.startCluster},
		{"Two phones log in", d.logIn},
		{"Alice calls Bob", d.placeFirstCall},
		{"Bob moves to another region, during the call", d.roam},
		{"A router crashes at every level of the call's path", d.crashPath},
		{"Alice calls Bob again, with those routers still down", d.placeSecondCall},
		{"What would a seized router reveal?", d.auditRouters},
		{"In another network, a region runs its own lighthouses", d.startHomeCluster},
		{"That region is cut off from the world", d.cutRegion},
	} {
		d.printLine("\n" + d.emphasize(bold, fmt.Sprintf("%d. %s", index+1, step.title)))
		stepCtx, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step.run(stepCtx)
		cancel()
		if err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	d.printLine(fmt.Sprintf("\nDone in %s. To place calls yourself, see docs/phone.md or \"mist phone --help\".", formatDuration(time.Since(startTime))))
	return nil
}

func (d *demo) close() (err error) {
	for _, user := range d.users {
		err = errors.Join(err, user.phone.Close())
	}
	if d.cluster != nil {
		err = errors.Join(err, d.cluster.Close())
	}
	d.users, d.cluster = nil, nil
	return err
}

func (d *demo) launchCluster(ctx context.Context, options cluster.Options) (err error) {
	options.Executable = d.options.Executable
	d.cluster, err = cluster.Start(ctx, options)
	if err != nil {
		return err
	}
	directory, _, err := d.cluster.ReadDirectory()
	if err != nil {
		return err
	}
	d.regions = directory.Regions
	return nil
}

func (d *demo) startCluster(ctx context.Context) error {
	startTime := time.Now()
	if err := d.launchCluster(ctx, cluster.Options{}); err != nil {
		return err
	}
	d.printResult(startTime, "%d routers are up, each its own process with its own keys", len(d.cluster.Routers))
	count := func(level topology.Level) int { return len(d.cluster.ListRouters(level)) }
	d.printNote("%2d lighthouses  keep the registrations, in Raft groups of three", count(topology.Lighthouse))
	d.printNote("%2d spines       join the regions to the lighthouses", count(topology.Spine))
	d.printNote("%2d relays       in %d regions", count(topology.Relay), len(d.regions))
	d.printNote("%2d portals      talk to phones", count(topology.Portal))
	return nil
}

func (d *demo) logIn(ctx context.Context) (err error) {
	d.alice, err = d.addUser("Alice", &d.regions[0], false)
	if err != nil {
		return err
	}
	d.bob, err = d.addUser("Bob", &d.regions[1], false)
	if err != nil {
		return err
	}
	return d.logInUsers(ctx)
}

func (d *demo) logInUsers(ctx context.Context) error {
	for _, user := range d.users {
		startTime := time.Now()
		if err := user.phone.Login(ctx); err != nil {
			return fmt.Errorf("log %s in: %w", user.name, err)
		}
		d.printResult(startTime, "%s is online at %s in %s", user.name, user.getIP(), shortenName(user.region.Name))
		d.printNote("%s", user.address)
	}
	return nil
}

func (d *demo) placeFirstCall(ctx context.Context) error {
	if err := d.tracePath(ctx, "invite", func() error { return d.connectCall(ctx) }); err != nil {
		return err
	}
	d.printPath("The invite went up to the lighthouses and down again, through")
	return nil
}

func (d *demo) connectCall(ctx context.Context) (err error) {
	startTime := time.Now()
	d.alice.call, err = d.alice.phone.Dial(ctx, d.bob.address, d.alice.getDescription(), client.DialOptions{})
	if err != nil {
		return err
	}
	d.bob.call, err = receive(ctx, d.bob.phone.Incoming())
	if err != nil {
		return fmt.Errorf("wait for the ring: %w", err)
	}
	if _, err := receive(ctx, d.alice.call.Ringing()); err != nil {
		return fmt.Errorf("wait for the ringback: %w", err)
	}
	if caller := d.bob.call.GetPeer().Address; caller != d.alice.address {
		return fmt.Errorf("caller is %s, expected %s", caller, d.alice.address)
	}
	d.printResult(startTime, "Bob's phone rings, and shows Alice's verified identity")
	startTime = time.Now()
	if err := d.bob.call.Answer(ctx, d.bob.getDescription()); err != nil {
		return err
	}
	if err := d.checkDescriptions(); err != nil {
		return err
	}
	d.printResult(startTime, "Bob answers; each has the other's session description")
	return nil
}

func (d *demo) roam(ctx context.Context) error {
	startTime := time.Now()
	d.bob.region = &d.regions[2]
	d.assignIP(d.bob)
	if err := d.bob.phone.SetRegion(d.bob.region.Name); err != nil {
		return err
	}
	if err := d.updateDescription(ctx); err != nil {
		return err
	}
	d.printResult(startTime, "Bob is at %s in %s, and has told Alice", d.bob.getIP(), shortenName(d.bob.region.Name))
	d.printNote("The network confirms a move once no invite for the old location can exist...")
	if err := d.bob.phone.WaitOnline(ctx); err != nil {
		return err
	}
	d.printResult(startTime, "The move is confirmed")
	if err := d.tracePath(ctx, "in_call", func() error { return d.updateDescription(ctx) }); err != nil {
		return err
	}
	d.printPath("The call's messages now go through")
	return nil
}

// updateDescription sends Bob's description to Alice, who answers with hers.
func (d *demo) updateDescription(ctx context.Context) error {
	answered := make(chan error, 1)
	go func() {
		_, err := receive(ctx, d.alice.call.Offers())
		if err == nil {
			err = d.alice.call.AnswerUpdate(d.alice.getDescription())
		}
		answered <- err
	}()
	_, err := d.bob.call.Update(ctx, d.bob.getDescription())
	if err := errors.Join(err, <-answered); err != nil {
		return err
	}
	return d.checkDescriptions()
}

func (d *demo) crashPath(ctx context.Context) (err error) {
	d.crashed, err = d.selectCrashTargets(ctx)
	if err != nil {
		return err
	}
	d.cluster.Kill(d.crashed...)
	var names []string
	for _, router := range d.crashed {
		names = append(names, shortenName(router.Name))
	}
	d.printLine("   " + d.emphasize(red, "✗") + " kill -9 " + strings.Join(names, " "))
	startTime := time.Now()
	if err := d.alice.call.HangUp(ctx); err != nil {
		return err
	}
	if reason := d.bob.call.GetEndReason(); reason != client.ReasonPeerHangup {
		return fmt.Errorf("callee's end reason is %q, expected %q", reason, client.ReasonPeerHangup)
	}
	d.printResult(startTime, "The call survives; Alice hangs up, and Bob's phone confirms it")
	return nil
}

func (d *demo) placeSecondCall(ctx context.Context) error {
	if err := d.tracePath(ctx, "invite", func() error { return d.connectCall(ctx) }); err != nil {
		return err
	}
	d.printPath("The invite went through")
	return d.bob.call.HangUp(ctx)
}

func (d *demo) auditRouters(ctx context.Context) error {
	startTime := time.Now()
	if err := d.cluster.Restart(d.crashed...); err != nil {
		return err
	}
	if err := d.cluster.WaitUntilReady(ctx, d.crashed...); err != nil {
		return err
	}
	d.printResult(startTime, "The crashed routers have rejoined")
	startTime = time.Now()
	result, err := audit.Run(ctx, audit.Options{Cluster: d.cluster.Manifest, Secrets: &d.secrets})
	if err != nil {
		return err
	}
	var byteCount int64
	for _, holdings := range result.Levels {
		byteCount += holdings.ByteCount
	}
	d.printResult(startTime, "Searched the memory, disks and logs of %d routers (%d MiB)", result.RouterCount, byteCount>>20)
	d.printHoldings(result)
	d.printNote("\"portals\" and \"regions\" count names of routers, which every portal serves to phones.")
	for _, omission := range result.Omissions {
		d.printNote("Not examined: %s", omission)
	}
	if len(result.Findings) > 0 {
		return fmt.Errorf("the audit has %d findings, such as: %s", len(result.Findings), result.Findings[0])
	}
	d.printLine("   Lighthouses know who, but not where. Portals know where, but not who.")
	return nil
}

func receive[T any](ctx context.Context, channel <-chan T) (value T, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
