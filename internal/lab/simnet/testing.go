package simnet

import (
	"strings"
	"time"
)

// WaitTimeout is the virtual time after which WaitUntil fails the test.
const WaitTimeout = 5 * time.Minute

// SeedOffset is added to the seed of each network from Start. A test binary may set it before its tests run.
var SeedOffset uint64

// TestingT is the part of testing.TB that Start needs.
type TestingT interface {
	Helper()
	Cleanup(func())
	Failed() bool
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
	Fatalf(format string, arguments ...any)
}

// Start returns a network whose routers are ready. At the end of the test it calls Finish, fails the test
// on any violation, and logs the trace if the test has failed.
func Start(t TestingT, config Config) *Network {
	t.Helper()
	config.Seed += SeedOffset
	var trace strings.Builder
	if config.Trace == nil {
		config.Trace = &trace
	}
	n := New(config)
	n.test = t
	t.Cleanup(func() {
		// Package testing keeps the cleanup functions of parallel tests until all have ended, and so would keep every network.
		defer func() { n = nil; trace.Reset() }()
		violations := n.violations
		if !t.Failed() {
			violations = n.Finish()
		}
		if t.Failed() || len(violations) > 0 {
			t.Logf("trace of seed %d:\n%s", config.Seed, trace.String())
		}
		for _, violation := range violations {
			t.Errorf("%s", violation)
		}
	})
	n.WaitUntil(n.IsReady)
	return n
}

// WaitUntil runs a network from Start until each of conditions, in turn, has held.
func (n *Network) WaitUntil(conditions ...func() bool) {
	n.test.Helper()
	for index, condition := range conditions {
		if !n.RunUntil(condition, WaitTimeout) {
			n.test.Fatalf("condition %d of %d does not hold after %s of virtual time", index+1, len(conditions), WaitTimeout)
		}
	}
}

// Register logs phones in, with takeover, and waits for their acknowledgments.
func (n *Network) Register(phones ...*Phone) {
	n.test.Helper()
	for _, p := range phones {
		p.Login()
	}
	for _, p := range phones {
		n.WaitUntil(p.IsRegistered)
	}
}

// Connect starts a call, answers it, and waits until both sides are connected.
func (n *Network) Connect(caller, callee *Phone) *Call {
	n.test.Helper()
	call := caller.Call(callee)
	n.WaitUntil(call.HasRung)
	if err := call.Answer(); err != nil {
		n.test.Fatalf("%s cannot answer %s: %v", callee, call, err)
	}
	n.WaitUntil(call.IsConnected)
	return call
}
