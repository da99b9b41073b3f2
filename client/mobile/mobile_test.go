package mobile_test

import (
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client/mobile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

var timeoutMillis = int32(localphonetest.Timeout.Milliseconds())

type memoryStorage struct {
	records sync.Map
	lock    sync.Mutex
	readErr error
}

func (s *memoryStorage) HasRecord(name string) (bool, error) {
	_, exists := s.records.Load(name)
	return exists, s.readErr
}

func (s *memoryStorage) ReadRecord(name string) ([]byte, error) {
	contents, _ := s.records.Load(name)
	return contents.([]byte), nil
}

func (s *memoryStorage) WriteRecord(name string, contents []byte) error {
	s.records.Store(name, contents)
	return nil
}
func (s *memoryStorage) RemoveRecord(name string) error { s.records.Delete(name); return nil }
func (s *memoryStorage) AcquireLock() bool              { return s.lock.TryLock() }
func (s *memoryStorage) ReleaseLock()                   { s.lock.Unlock() }

// application uses nothing but the bound API.
type application struct {
	*mobile.Profile
	*mobile.Phone
	t       *testing.T
	options *mobile.ProfileOptions
}

func newApplication(t *testing.T) *application {
	key, err := mobile.GenerateKey()
	require.NoError(t, err)
	secret, err := mobile.WrapKey(key)
	require.NoError(t, err)
	return &application{t: t, options: &mobile.ProfileOptions{Storage: new(memoryStorage), Secret: secret}}
}

func enrollApplication(t *testing.T, network *cluster.Cluster, displayName string, options *mobile.PhoneOptions) *application {
	a := newApplication(t)
	profile, err := mobile.CreateProfile(a.options)
	require.NoError(t, err)
	installMembership(t, network, profile, displayName)
	a.startPhone(options)
	require.NoError(t, a.Login(timeoutMillis))
	return a
}

func installMembership(t *testing.T, network *cluster.Cluster, profile *mobile.Profile, displayName string) {
	request, err := profile.RequestMembership(displayName)
	require.NoError(t, err)
	reply, err := localphone.IssueMembership(network.Manifest, []byte(request))
	require.NoError(t, err)
	require.NoError(t, profile.InstallBootstrap(string(reply)))
	require.NoError(t, profile.InstallMembership(string(reply)))
}

func (a *application) startPhone(options *mobile.PhoneOptions) {
	profile, err := mobile.OpenProfile(a.options)
	require.NoError(a.t, err)
	phone, err := profile.StartPhone(options)
	require.NoError(a.t, err)
	a.t.Cleanup(func() { require.NoError(a.t, phone.Close()) })
	a.Profile, a.Phone = profile, phone
}

// expectEvent skips only status events.
func (a *application) expectEvent(kind string) *mobile.Event {
	a.t.Helper()
	for {
		event, err := a.WaitEvent(timeoutMillis)
		require.NoError(a.t, err)
		if event.Kind == kind || event.Kind != mobile.EventStatus {
			require.Equal(a.t, kind, event.Kind)
			return event
		}
	}
}

func (a *application) dialPeer(callee *application) *mobile.Call {
	call, err := a.Dial(callee.GetAddress(), "offer", false, 0)
	require.NoError(a.t, err)
	return call
}

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, expected, mobile.GetErrorCode(err.Error()), err)
}

func TestCallWithMessagesAndUpdates(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	alice, bob := enrollApplication(t, network, "Alice", nil), enrollApplication(t, network, "Bob", nil)
	servers, err := alice.GetICEServers(timeoutMillis)
	require.NoError(t, err)
	require.Contains(t, servers, `"urls":"turn:`+network.TURNAddress.String())
	_, err = alice.Dial(bob.GetAddress(), "a=candidate:1 1 udp 9 198.51.100.7 5000 typ host", false, 0)
	requireCode(t, mobile.ErrorRevealsAddress, err)

	outgoing, event := alice.dialPeer(bob), bob.expectEvent(mobile.EventIncoming)
	incoming := event.Call
	require.Equal(t, &mobile.Peer{Address: alice.GetAddress(), DisplayName: "Alice"}, event.Peer)
	require.Equal(t, outgoing.GetNumber(), alice.expectEvent(mobile.EventRinging).Call.GetNumber())
	const messageCount = 40 // More than the event queue holds.
	for index := range byte(messageCount) {
		require.NoError(t, outgoing.SendMessage([]byte{index}))
	}
	for index := range byte(messageCount) {
		require.Equal(t, []byte{index}, bob.expectEvent(mobile.EventMessage).Message)
	}
	require.NoError(t, incoming.SendMessage([]byte("a=candidate:1 1 udp 9 "+network.TURNAddress.Addr().String()+" 5000 typ relay")))
	require.NoError(t, incoming.Answer("answer", timeoutMillis))
	bob.expectEvent(mobile.EventConnected)
	require.Equal(t, "answer", alice.expectEvent(mobile.EventConnected).Call.GetPeerDescription())
	require.Contains(t, string(alice.expectEvent(mobile.EventMessage).Message), "typ relay")

	var rejected, accepted errgroup.Group
	var answer string
	rejected.Go(func() error { _, err := outgoing.Update("first"); return err })
	require.Equal(t, "first", bob.expectEvent(mobile.EventOffer).Offer)
	require.NoError(t, incoming.RejectUpdate())
	requireCode(t, mobile.ErrorUpdateRejected, rejected.Wait())
	accepted.Go(func() (err error) { answer, err = outgoing.Update("second"); return err })
	require.Equal(t, "second", bob.expectEvent(mobile.EventOffer).Offer)
	require.NoError(t, incoming.AnswerUpdate("new answer"))
	require.NoError(t, accepted.Wait())
	require.Equal(t, "new answer", answer)

	require.NoError(t, alice.Close())
	require.Equal(t, mobile.ReasonPeerHangup, bob.expectEvent(mobile.EventEnded).Call.GetEndReason())
	alice.expectEvent(mobile.EventEnded)
	for _, err = alice.WaitEvent(0); err == nil; {
		_, err = alice.WaitEvent(0)
	}
	requireCode(t, mobile.ErrorClosed, err)
}

type rejectingScreener struct{}

func (rejectingScreener) ScreenCall(*mobile.Peer) int32 { return mobile.VerdictReject }

func TestBlockedCallerNeverReachesTheScreener(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	alice := enrollApplication(t, network, "Alice", nil)
	bob := enrollApplication(t, network, "Bob", &mobile.PhoneOptions{Screener: rejectingScreener{}})
	alice.dialPeer(bob)
	require.Equal(t, mobile.OutcomeRejected, alice.expectEvent(mobile.EventEnded).Call.GetOutcome())

	contacts, err := bob.OpenContacts()
	require.NoError(t, err)
	require.NoError(t, contacts.SetBlocked(alice.GetAddress(), true))
	for _, withholdCallerID := range []bool{false, true} {
		_, err = alice.Dial(bob.GetAddress(), "", withholdCallerID, 1000)
		require.NoError(t, err)
		require.Equal(t, mobile.OutcomeTimedOut, alice.expectEvent(mobile.EventEnded).Call.GetOutcome())
	}
}

// startWithPushService returns two online applications, and a subscription for the second.
func startWithPushService(t *testing.T) (alice, bob *application, subscription *pushtest.Subscription) {
	service := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	alice, bob = enrollApplication(t, network, "Alice", nil), enrollApplication(t, network, "Bob", nil)
	key, err := bob.GetVAPIDKey()
	require.NoError(t, err)
	return alice, bob, service.Subscribe(key)
}

func TestPushStartsAnApplicationThatNeverSuspended(t *testing.T) {
	t.Parallel()
	alice, bob, subscription := startWithPushService(t)
	require.NoError(t, bob.SetPushSubscription(subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret, timeoutMillis))
	require.NoError(t, bob.Close())
	alice.dialPeer(bob)
	localphonetest.Receive(t, subscription.Messages)
	bob.startPhone(nil)
	require.NoError(t, bob.Resume(timeoutMillis))
	require.Equal(t, alice.GetAddress(), bob.expectEvent(mobile.EventIncoming).Peer.Address)
	require.False(t, bob.GetStatus().IsSubscriptionGone)
}

func TestPushWakesThePhoneAndANewDeviceTakesOver(t *testing.T) {
	t.Parallel()
	alice, bob, subscription := startWithPushService(t)
	dialSuspendedPhone := func() *mobile.Call {
		require.NoError(t, bob.Suspend(subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret, timeoutMillis))
		require.Equal(t, mobile.StateSuspended, bob.GetStatus().State)
		require.NoError(t, bob.Close())
		call := alice.dialPeer(bob)
		localphonetest.Receive(t, subscription.Messages)
		return call
	}

	call := dialSuspendedPhone()
	bob.startPhone(nil)
	require.NoError(t, bob.Resume(timeoutMillis))
	bob.expectEvent(mobile.EventIncoming)
	call.HangUp()
	bob.expectEvent(mobile.EventEnded)

	exported, err := bob.ExportEncrypted(bob.options.Secret)
	require.NoError(t, err)
	newDevice := newApplication(t)
	_, err = mobile.ImportProfile(newDevice.options, exported, bob.options.Secret)
	require.NoError(t, err)
	call = dialSuspendedPhone()
	call.HangUp()
	newDevice.startPhone(nil)
	require.NoError(t, newDevice.Login(timeoutMillis))
	require.Equal(t, call.GetID(), newDevice.expectEvent(mobile.EventMissed).Report.ID)
	call = alice.dialPeer(bob)
	require.Equal(t, alice.GetAddress(), newDevice.expectEvent(mobile.EventIncoming).Peer.Address)
	call.HangUp()
	newDevice.expectEvent(mobile.EventEnded)

	// WaitEvent has acknowledged both calls.
	require.NoError(t, newDevice.Suspend(subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret, timeoutMillis))
	require.NoError(t, newDevice.Close())
	newDevice.startPhone(nil)
	require.NoError(t, newDevice.Resume(timeoutMillis))
	alice.dialPeer(bob)
	newDevice.expectEvent(mobile.EventIncoming) // It fails on any earlier EventMissed.
}

func TestCallThatWaitEventHasNotReturnedIsReportedUntilItsAcknowledgment(t *testing.T) {
	t.Parallel()
	alice, bob, _ := startWithPushService(t)
	call := alice.dialPeer(bob)
	alice.expectEvent(mobile.EventRinging)
	time.Sleep(2 * time.Second) // The bindings have read the call from the SDK by then.
	for range 2 {
		require.NoError(t, bob.Close())
		bob.startPhone(&mobile.PhoneOptions{DeferReportAcknowledgment: true})
		require.NoError(t, bob.Resume(timeoutMillis))
		report := bob.expectEvent(mobile.EventMissed).Report
		require.Equal(t, []string{call.GetID(), mobile.ReportUnconfirmed}, []string{report.ID, report.State})
		require.InDelta(t, time.Now().Unix(), report.Time, 120)
	}
	require.NoError(t, bob.AcknowledgeCallReport(call.GetID()))
	require.NoError(t, bob.Close())
	bob.startPhone(nil)
	require.NoError(t, bob.Resume(timeoutMillis))
	alice.dialPeer(bob)
	bob.expectEvent(mobile.EventIncoming) // It fails on any earlier EventMissed.
}

func TestStorageIsEncryptedLockedAndWiped(t *testing.T) {
	options := newApplication(t).options
	storage := options.Storage.(*memoryStorage)
	storage.readErr = errors.New("device is locked")
	_, err := mobile.CreateProfile(options)
	require.ErrorIs(t, err, storage.readErr)
	storage.readErr = nil

	exported, err := os.ReadFile("../testdata/v1/export.pem")
	require.NoError(t, err)
	profile, err := mobile.ImportProfile(options, string(exported), nil)
	require.NoError(t, err)
	contacts, err := profile.OpenContacts()
	require.NoError(t, err)
	requireCode(t, mobile.ErrorInvalidAddress, contacts.AddContact("Field Office", "mist1"))
	require.NoError(t, contacts.AddContact("Field Office", profile.GetAddress()))
	require.Equal(t, "Field Office", contacts.FindName(profile.GetAddress()))
	stored, _ := storage.ReadRecord("contacts.json")
	require.NotContains(t, string(stored), "Field Office")

	phone, err := profile.StartPhone(nil)
	require.NoError(t, err)
	_, err = profile.StartPhone(nil)
	requireCode(t, mobile.ErrorProfileInUse, err)
	_, err = phone.WaitEvent(1)
	requireCode(t, mobile.ErrorTimeout, err)
	require.NoError(t, phone.Close())
	require.NoError(t, mobile.WipeProfile(options))
	for name := range storage.records.Range {
		t.Errorf("record %s survived the wipe", name)
	}
}

func listValueNames(t *testing.T, directory string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if value, ok := node.(*ast.ValueSpec); ok {
				names = append(names, value.Names[0].Name)
			}
		}
	}
	require.NotEmpty(t, names)
	return names
}

func TestEveryErrorAndConstantOfTheSDKIsBound(t *testing.T) {
	bound, pattern := listValueNames(t, "."), regexp.MustCompile(`^(Err|State|Outcome|Reason|Verdict|Cut)[A-Z]`)
	for _, name := range listValueNames(t, "..") {
		if pattern.MatchString(name) {
			require.Contains(t, bound, regexp.MustCompile(`^Err`).ReplaceAllString(name, "Error"))
		}
	}
}
