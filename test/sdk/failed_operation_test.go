package sdk_test

import (
	"context"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// outageFixture is a logged-in device with a push subscription, whose access link the test controls.
type outageFixture struct {
	*process
	profile      *client.Profile
	subscription client.PushSubscription
}

func startOutageFixture(t *testing.T, profile *client.Profile, service *pushtest.Service) *outageFixture {
	t.Helper()
	f, ctx := &outageFixture{process: &process{device: new(device)}, profile: profile}, localphonetest.NewContext(t)
	f.Phone = localphonetest.StartPhone(t, profile, f.getOptions())
	require.NoError(t, f.Login(ctx))
	key, err := f.GetVAPIDKey()
	require.NoError(t, err)
	issued := service.Subscribe(key)
	f.subscription = client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}
	require.NoError(t, f.SetPushSubscription(ctx, f.subscription))
	return f
}

// runSteps starts the outage at the step "outage". Each later method times out, unless it has the suffix "&":
// it then continues in the background.
func (f *outageFixture) runSteps(t *testing.T, steps string) {
	t.Helper()
	for step := range strings.FieldsSeq(steps) {
		method, isBackground := strings.CutSuffix(step, "&")
		switch {
		case step == "outage":
			f.device.outageEnd.Store(math.MaxInt64)
		case isBackground:
			_, changed := f.GetStatus()
			go func() { _ = phoneMethods[method](t.Context(), f.process, f.subscription) }()
			<-changed
		case f.device.hasOutage():
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			require.Error(t, phoneMethods[method](&activeAtStartContext{Context: ctx}, f.process, f.subscription), step)
			cancel()
		default:
			require.NoError(t, phoneMethods[method](localphonetest.NewContext(t), f.process, f.subscription), step)
		}
	}
}

func (f *outageFixture) importProfile(t *testing.T) *client.Profile {
	t.Helper()
	exported, err := f.profile.Export()
	require.NoError(t, err)
	profile, err := client.ImportProfile(t.TempDir(), exported)
	require.NoError(t, err)
	return profile
}

func (f *outageFixture) startOtherDevice(t *testing.T) *client.Phone {
	t.Helper()
	return localphonetest.StartPhone(t, f.importProfile(t), client.Options{})
}

// endOutage returns the state at which the phone has no operation left.
func (f *outageFixture) endOutage(t *testing.T) client.State {
	t.Helper()
	f.ReportNetworkChange()
	f.device.outageEnd.Store(0)
	for {
		status, changed := f.GetStatus()
		if status.State == client.StateOnline || status.State == client.StateOffline {
			return status.State
		}
		localphonetest.Receive(t, changed)
	}
}

// runOutageCases runs its subtests at once whatever the value of -parallel, because they mostly wait.
func runOutageCases(t *testing.T, cases []string, checkResult func(*testing.T, *outageFixture)) {
	service := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	var subtests sync.WaitGroup
	for _, steps := range cases {
		profile := localphonetest.NewProfile(t, network, "Bob")
		subtests.Go(func() {
			t.Run(steps, func(t *testing.T) {
				f := startOutageFixture(t, profile, service)
				f.runSteps(t, steps)
				checkResult(t, f)
			})
		})
	}
	subtests.Wait()
}

func TestFailedLoginNeverDisplacesALaterOne(t *testing.T) {
	t.Parallel()
	var cases []string
	for _, origin := range []string{"", "Suspend ", "Logout "} {
		for _, steps := range []string{"Login", "Resume& Login", "Login Resume&", "Resume& Login Suspend", "Logout Login", "Resume& Login Logout", "Logout Resume& Login"} {
			cases = append(cases, origin+"outage "+steps)
		}
	}
	runOutageCases(t, cases, func(t *testing.T, f *outageFixture) {
		other := f.startOtherDevice(t)
		require.NoError(t, other.Login(localphonetest.NewContext(t)))
		require.Equal(t, client.StateOffline, f.endOutage(t))
		require.NoError(t, other.Resume(localphonetest.NewContext(t)))
	})
}

func TestPendingLogoutSurvivesFailedOperations(t *testing.T) {
	t.Parallel()
	var cases []string
	for _, origin := range []string{"", "Suspend "} {
		for _, steps := range []string{"Logout Resume", "Logout& Resume", "Logout Suspend", "Logout Resume Resume"} {
			cases = append(cases, origin+"outage "+steps)
		}
	}
	runOutageCases(t, append(cases, "outage Logout Login"), func(t *testing.T, f *outageFixture) {
		require.Equal(t, client.StateLoggingOut, getState(f.process))
		require.Equal(t, client.StateOffline, f.endOutage(t))
		require.NoError(t, f.startOtherDevice(t).Resume(localphonetest.NewContext(t)), "the first device still holds the identity")
	})
}
