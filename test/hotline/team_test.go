package hotline

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	labworkload "github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// The faults of a workload. Each kills the hotline when half of the callers have connected.
const (
	faultNone     = "none"
	faultRestart  = "restart"
	faultTakeover = "takeover"
)

// workload is a team whose every phone is a process of `mist phone`.
type workload struct {
	callerCount, operatorCount int
	callDuration               time.Duration
	// startInterval separates the callers that find a free operator, so that their calls end at different times.
	startInterval time.Duration
	fault         string
	// downtime precedes the restart.
	downtime time.Duration
}

// recorder holds the history of a workload.
type recorder struct {
	*fixture
	startTime time.Time
	mutex     sync.Mutex
	history   []event
}

func (r *recorder) addEvent(e event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.Time = time.Since(r.startTime)
	r.history = append(r.history, e)
}

// waitForEvents waits until count events satisfy condition.
func (r *recorder) waitForEvents(count int, timeout time.Duration, condition func(event) bool) {
	r.tb.Helper()
	nextIndex := 0
	assert.Eventually(r.tb, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for ; nextIndex < len(r.history); nextIndex++ {
			if condition(r.history[nextIndex]) {
				count--
			}
		}
		return count <= 0
	}, timeout, 10*time.Millisecond)
}

// phoneProcess is a running `mist phone`.
type phoneProcess struct {
	name  string
	input io.Writer
}

func (p *phoneProcess) sendCommand(command map[string]any) {
	_ = json.NewEncoder(p.input).Encode(command) // The history of a phone that has exited is incomplete.
}

// startPhone records the phone's events. It answers each call, and hangs up after callDuration unless that is zero.
func (r *recorder) startPhone(name string, profile *client.Profile, callDuration time.Duration) *phoneProcess {
	command := exec.CommandContext(r.tb.Context(), clustertest.BuildBinary(r.tb), "phone", "--profile", profile.GetDirectory())
	input, err := command.StdinPipe()
	require.NoError(r.tb, err)
	output, err := command.StdoutPipe()
	require.NoError(r.tb, err)
	require.NoError(r.tb, command.Start())
	r.tb.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	p := &phoneProcess{name, input}
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			e := event{Phone: name}
			if json.Unmarshal(lines.Bytes(), &e) != nil {
				e.Event = "error"
			}
			if r.addEvent(e); e.Event == "incoming" {
				p.sendCommand(map[string]any{"command": "answer", "description": name})
			} else if e.Event == "connected" && callDuration > 0 {
				time.AfterFunc(callDuration, func() {
					r.addEvent(event{Phone: name, Event: eventHangUp})
					p.sendCommand(map[string]any{"command": "hangup"})
				})
			}
		}
	}()
	return p
}

func (w workload) startPhones(r *recorder) (operators, callers []*phoneProcess) {
	var profiles []*client.Profile
	for index := range w.operatorCount {
		name := fmt.Sprint("operator ", index)
		profiles = append(profiles, localphonetest.NewProfile(r.tb, r.network, name))
		operators = append(operators, r.startPhone(name, profiles[index], 0))
	}
	r.listOperators(profiles...)
	for index := range w.callerCount {
		name := fmt.Sprint("caller ", index)
		callers = append(callers, r.startPhone(name, localphonetest.NewProfile(r.tb, r.network, name), w.callDuration))
	}
	r.waitForEvents(w.operatorCount+w.callerCount, localphonetest.Timeout, func(e event) bool { return e.State == "online" })
	return operators, callers
}

// run returns the checked history. The environment variable MIST_HOTLINE_HISTORY names a file for it.
func (w workload) run(f *fixture) summary {
	r := &recorder{fixture: f, startTime: time.Now()}
	operators, callers := w.startPhones(r)
	var server *instance
	if w.fault == faultTakeover {
		server, _ = f.servePair()
	} else {
		server = f.serve()
	}
	for _, operator := range operators {
		operator.sendCommand(map[string]any{"command": "sign-in", "peer": f.address})
	}
	r.waitForEvents(w.operatorCount, localphonetest.Timeout, func(e event) bool { return e.IsConfirmed })
	for index, caller := range callers {
		isWithheld := index%5 == 4
		r.addEvent(event{Phone: caller.name, Event: eventDial, IsWithheld: isWithheld})
		caller.sendCommand(map[string]any{"command": "call", "peer": f.address, "description": caller.name, "withhold": isWithheld})
		r.waitForEvents(1, localphonetest.Timeout, func(e event) bool { return e.Phone == caller.name && (e.Event == "queue" || e.Event == "connected") })
		if index < w.operatorCount {
			<-time.After(w.startInterval)
		}
	}
	timeout := localphonetest.Timeout + time.Duration(w.callerCount/w.operatorCount+1)*w.callDuration
	if w.fault != faultNone {
		r.waitForEvents(w.callerCount, timeout, func(e event) bool { return e.Event == "connected" })
		r.addEvent(event{Event: eventKill})
		if server.Kill(); w.fault == faultRestart {
			<-time.After(w.downtime)
			server.start()
		}
	}
	r.waitForEvents(2*w.callerCount, timeout, func(e event) bool { return e.Event == "ended" })
	if w.fault == faultNone {
		server.waitForStatus(func(s hotline.Status) bool { return s.Counters.AnsweredCount == uint64(w.callerCount) })
	}
	r.mutex.Lock()
	history := slices.Clone(r.history)
	r.mutex.Unlock()
	if path := os.Getenv("MIST_HOTLINE_HISTORY"); path != "" {
		encoded, err := json.Marshal(history)
		require.NoError(f.tb, err)
		require.NoError(f.tb, os.WriteFile(path, encoded, 0o600))
	}
	return checkHistory(history, w.operatorCount)
}

func TestEveryCallerConnectsOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{faultNone, faultRestart, faultTakeover} {
		t.Run(fault, func(t *testing.T) {
			w := workload{callerCount: 12, operatorCount: 2, callDuration: 2 * time.Second, startInterval: time.Second, fault: fault}
			require.Empty(t, w.run(startFixture(t, cluster.Options{})).violations)
		})
	}
}

// BenchmarkWideAreaRing has the links of workloads/field-wan.toml.
func BenchmarkWideAreaRing(b *testing.B) {
	links, err := labworkload.Load("../../workloads/field-wan.toml")
	require.NoError(b, err)
	w := workload{callerCount: 60, operatorCount: 10, callDuration: 20 * time.Second, startInterval: time.Second, fault: faultNone}
	result := w.run(newFixture(b, clustertest.Start(b, cluster.Options{Topology: "small", Backbone: links.Backbone})))
	require.Empty(b, result.violations)
	b.ReportMetric(result.maxRingDelay.Seconds(), "max-ring-s")
}

// BenchmarkTeam takes 17 minutes for each fault.
func BenchmarkTeam(b *testing.B) {
	for _, fault := range []string{faultNone, faultRestart, faultTakeover} {
		b.Run(fault, func(b *testing.B) {
			w := workload{callerCount: 200, operatorCount: 30, callDuration: 130 * time.Second, startInterval: 2 * time.Second, fault: fault, downtime: 10 * time.Second}
			result := w.run(newFixture(b, clustertest.Start(b, cluster.Options{Topology: "small"})))
			b.Logf("%+v", result)
			require.Empty(b, result.violations)
			require.Less(b, result.maxRingDelay, 2*time.Second)
			b.ReportMetric(result.maxRingDelay.Seconds(), "max-ring-s")
			b.ReportMetric(result.maxRecoveryRingDelay.Seconds(), "max-recovery-ring-s")
			b.ReportMetric(result.maxInversion.Seconds(), "max-inversion-s")
			b.ReportMetric(result.maxHangUpDelay.Seconds(), "max-hangup-s")
		})
	}
}
