package hotline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func openContacts(t *testing.T, profile *client.Profile) *contacts.Store {
	t.Helper()
	store, err := contacts.Open(profile)
	require.NoError(t, err)
	return store
}

func setBlocked(t *testing.T, store *contacts.Store, address client.Address, isBlocked bool) {
	t.Helper()
	require.NoError(t, store.Edit(func(book *contacts.Book) error { return book.SetBlocked(address, isBlocked) }))
}

func TestBlockEndsWaitsAndCallbacks(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, store := f.addOperators(1)[0], openContacts(t, f.profile)
	server, requesting := f.serve(), f.logIn("Requesting")
	f.setState(client.OperatorPaused, operator)
	require.NoError(t, requesting.RequestCallback(localphonetest.NewContext(t), f.address))
	waiting, blockedCall := f.enqueue("blocked", 2)
	_, other := f.enqueue("other", 3)
	setBlocked(t, store, requesting.GetAddress(), true)
	setBlocked(t, store, waiting.GetAddress(), true)
	requireResult(t, blockedCall, client.OutcomeTimedOut, client.ReasonQueueTimeout)
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.CallbackCount == 0 })
	requireResult(t, f.dial(waiting, "", client.DialOptions{WithholdCallerID: true, Timeout: 3 * time.Second}), client.OutcomeTimedOut, client.ReasonTimeout)
	f.setState(client.OperatorAvailable, operator)
	answerNext(t, operator, other, "other")
	require.Empty(t, requesting.Incoming())
}

func TestBlocksReachTheOtherInstance(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	members, imported := f.addOperators(2), f.importProfile()
	first, second, kept, lifted := openContacts(t, f.profile), openContacts(t, imported), members[0].GetAddress(), members[1].GetAddress()
	setBlocked(t, first, lifted, true)
	setBlocked(t, second, kept, true)
	active := f.serve()
	standby := f.startStandby(active, imported, f.newStandbyProfile())
	require.NoError(t, first.Edit(func(book *contacts.Book) error { book.RefuseWithheld = true; return nil }))
	waitUntil(t, "the exchange", func() bool {
		return first.GetBook().IsBlocked(kept) && second.GetBook().IsBlocked(lifted) && second.GetBook().RefuseWithheld
	})
	standby.Kill()
	setBlocked(t, second, lifted, false)
	standby.start()
	waitUntil(t, "the end of the block", func() bool { return !first.GetBook().IsBlocked(lifted) })
	expected := &contacts.Book{Version: 1, Blocked: []client.Address{kept}, RefuseWithheld: true}
	require.Equal(t, []*contacts.Book{expected, expected}, []*contacts.Book{first.GetBook(), second.GetBook()})
}
