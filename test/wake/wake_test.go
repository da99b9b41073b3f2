// Package wake tests suspension and Web Push on real processes.
package wake

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/app/pushgateway"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

var wakeCount = flag.Int("wakes", 0, "wake this many times in each condition, and require each ring within 3 s")

const (
	ringLimit = 3 * time.Second
	// wakesPerPhone stays within an identity's quota of registrations, and the gateway's burst.
	wakesPerPhone = 5
	// concurrentPhoneCount bounds the phones that are being woken at one time.
	concurrentPhoneCount = 25
	// repeatWindow covers the invite's first six transmissions, and their redelivery.
	repeatWindow = 2 * time.Second
)

type fixture struct {
	*cluster.Cluster
	service *pushtest.Service
	// injectFault runs between the first suspension and the first dial.
	injectFault func()

	mutex      sync.Mutex
	secrets    localphonetest.Secrets
	ringDelays []time.Duration
}

func startFixture(t *testing.T) *fixture {
	service := pushtest.Start(t)
	return &fixture{Cluster: clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}}), service: service, injectFault: func() {}}
}

// callee is a profile on which `mist phone` runs only between a push and the next suspension.
type callee struct {
	*localphonetest.Process
	profile      *client.Profile
	arguments    []string
	subscription *pushtest.Subscription
}

func (f *fixture) startCallee(t *testing.T) *callee {
	c := &callee{profile: localphonetest.NewProfile(t, f.Cluster, "Suspended Callee")}
	f.mutex.Lock()
	c.arguments = []string{"phone", "--profile", c.profile.GetDirectory(), "--local-address", f.secrets.AddMember(t, c.profile).String()}
	f.mutex.Unlock()
	c.startProcess(t)
	c.WriteLine(`{"command":"vapid-key"}`)
	c.subscription = f.service.Subscribe(c.WaitForLine(`"key":"([^"]+)"`)[1])
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.secrets.PushTokens = append(f.secrets.PushTokens, path.Base(c.subscription.Endpoint), c.subscription.AuthSecret)
	return c
}

func (c *callee) startProcess(t *testing.T) {
	c.Process = localphonetest.StartProcess(t, clustertest.BuildBinary(t), c.arguments...)
}

func (c *callee) suspendAndExit(t *testing.T) {
	c.WriteLine(fmt.Sprintf(`{"command":"suspend","endpoint":%q,"p256dh":%q,"auth":%q}`, c.subscription.Endpoint, c.subscription.PublicKey, c.subscription.AuthSecret))
	require.Contains(t, c.WaitForLine(`"command":"suspend"`)[0], `"event":"ok"`)
	c.Kill()
}

// dialAndStart does what an operating system does with a push message.
func (c *callee) dialAndStart(t *testing.T, caller localphonetest.Member) *client.Call {
	require.Empty(t, c.subscription.Messages, "a push without an attempt")
	call, err := caller.Dial(t.Context(), c.profile.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	require.Equal(t, pushgateway.Payload, localphonetest.Receive(t, c.subscription.Messages))
	c.startProcess(t)
	return call
}

func (f *fixture) wakeRepeatedly(t *testing.T) {
	caller, c := localphonetest.LogIn(t, f.Cluster, "Waking Caller", client.Options{}), f.startCallee(t)
	c.suspendAndExit(t)
	f.injectFault()
	for range wakesPerPhone {
		dialTime := time.Now()
		call := c.dialAndStart(t, caller)
		c.WaitForLine(`"event":"incoming"`)
		f.mutex.Lock()
		f.ringDelays = append(f.ringDelays, time.Since(dialTime))
		f.mutex.Unlock()

		c.WriteLine(`{"command":"answer"}`)
		c.WaitForLine(`"event":"connected"`)
		c.WriteLine(`{"command":"hangup"}`)
		localphonetest.Receive(t, call.Done())
		require.Equal(t, client.OutcomeConnected, call.GetResult().Outcome)
		if *wakeCount > 0 {
			<-time.After(time.Until(dialTime.Add(repeatWindow))) // The phone is idle, so a late copy could ring.
		}
		c.suspendAndExit(t)
		require.Equal(t, 1, strings.Count(c.GetOutput(), `"event":"incoming"`))
		require.NotContains(t, c.GetOutput(), `"event":"missed"`)
	}
}

func TestInviteRingsOnceInANewProcess(t *testing.T) {
	for _, condition := range []string{"all routers up", "one router down at each level"} {
		t.Run(condition, func(t *testing.T) {
			f := startFixture(t)
			if strings.Contains(condition, "down") {
				routers, err := f.SelectRouters(t.Context(), cluster.Selection{Level: cluster.LevelEach, Count: 1, Target: cluster.TargetBusiest}, rand.New(rand.NewPCG(1, 1)))
				require.NoError(t, err)
				require.Len(t, routers, 4)
				f.injectFault = sync.OnceFunc(func() { f.Kill(routers...) })
			}
			var phones sync.WaitGroup
			slots := make(chan struct{}, concurrentPhoneCount)
			phoneCount := max((*wakeCount+wakesPerPhone-1)/wakesPerPhone, 1)
			for index := range phoneCount {
				slots <- struct{}{}
				phones.Go(func() { t.Run(fmt.Sprint(index), f.wakeRepeatedly); <-slots })
			}
			phones.Wait()
			require.Len(t, f.ringDelays, phoneCount*wakesPerPhone)
			delays := slices.Sorted(slices.Values(f.ringDelays))
			t.Logf("%d wakes, dial to ring: median %s, p99 %s, maximum %s", len(delays), delays[len(delays)/2], delays[len(delays)*99/100], slices.Max(delays))
			if *wakeCount > 0 {
				require.LessOrEqual(t, slices.Max(delays), ringLimit)
			}
			// The audit needs all relays and spines to tell which bytes every router has.
			require.NoError(t, errors.Join(f.Restart(f.Routers...), f.WaitUntilReady(localphonetest.NewContext(t))))
			f.secrets.RequireCleanAudit(t, f.Cluster)
		})
	}
}

func TestCallRingsAfterTheSavedStateWasRestored(t *testing.T) {
	f := startFixture(t)
	caller, c := localphonetest.LogIn(t, f.Cluster, "Waking Caller", client.Options{}), f.startCallee(t)
	c.suspendAndExit(t)
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(c.profile.GetDirectory())))
	c.startProcess(t)
	c.suspendAndExit(t)

	c.arguments[2] = backupDirectory
	call := c.dialAndStart(t, caller)
	require.Contains(t, c.WaitForLine(`"event":"incoming"`)[0], call.GetID().String())
	require.NoError(t, call.Cancel())
	c.WaitForLine(`"event":"ended"`)
	_, err := caller.Dial(t.Context(), c.profile.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	c.WaitForLine(`"event":"incoming"`)
	require.Equal(t, 2, strings.Count(c.GetOutput(), `"event":"incoming"`))
	require.NotContains(t, c.GetOutput(), `"event":"missed"`)
}

func TestMissedEventIsRepeatedOnlyIfItWasNotWritten(t *testing.T) {
	f := startFixture(t)
	caller, c := localphonetest.LogIn(t, f.Cluster, "Waking Caller", client.Options{}), f.startCallee(t)
	c.suspendAndExit(t)
	call, err := caller.Dial(t.Context(), c.profile.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	localphonetest.Receive(t, c.subscription.Messages)
	require.NoError(t, call.HangUp(localphonetest.NewContext(t)))

	// The output of this session fails at the report.
	store, err := contacts.Open(c.profile)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(localphonetest.NewContext(t))
	defer cancel()
	config := console.Config{Profile: c.profile, Contacts: store, Phone: localphonetest.StartPhone(t, c.profile, client.Options{}), IsJSON: true}
	config.Output = console.NewInterruptibleOutput(ctx, failingOutput{}, cancel)
	input, inputWriter := io.Pipe()
	defer inputWriter.Close()
	require.NoError(t, console.Run(ctx, config, console.NewLineReader(input)))

	c.startProcess(t)
	c.WaitForLine(`"event":"missed","state":"missed","call_id":"` + call.GetID().String() + `","time":"20[^"]+:00Z".*` + caller.GetAddress().String())
	c.suspendAndExit(t)
	c.startProcess(t)
	c.suspendAndExit(t)
	require.NotContains(t, c.GetOutput(), `"event":"missed"`)
}

type failingOutput struct{}

func (failingOutput) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(`"event":"missed"`)) {
		return 0, io.ErrClosedPipe
	}
	return len(line), nil
}
