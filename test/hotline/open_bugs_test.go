package hotline

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	protocol "github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestReferralsToAPhoneThatIsOffCountAsNoDroppedCalls(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the phone reports dropped calls", func(t *testing.T) {
		t.Helper()
		const referralCount = 24 // An inbox keeps 16 records.
		f := newFixture(t, clustertest.Start(t, cluster.Options{}))
		mock, operator, ctx := f.startMockHotline(), f.logIn("Operator"), localphonetest.NewContext(t)
		result := make(chan error, 1)
		go func() { result <- operator.SetOperatorState(ctx, f.address, client.OperatorAvailable) }()
		_ = localphonetest.Receive(t, mock.Incoming()).Answer(ctx, protocol.Message{Kind: protocol.KindVerdict}.Encode()) // The operator hangs up at once.
		require.NoError(t, localphonetest.Receive(t, result))
		require.NoError(t, operator.Close())
		var calls []*client.Call
		for serial := range uint64(referralCount) {
			f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
			call := localphonetest.Receive(t, mock.Incoming())
			for protocol.IsMessage(call.GetPeerDescription()) { // The operator's closing report.
				call = localphonetest.Receive(t, mock.Incoming())
			}
			referral, err := mock.CreateReferral(operator.GetAddress(), protocol.Note{Serial: serial + 1}.Encode())
			require.NoError(t, err)
			status := protocol.Message{Kind: protocol.KindStatus, Position: 1, Serial: serial + 1, RingTimeout: 2 * time.Second, Data: referral}
			require.NoError(t, call.Answer(ctx, status.Encode()))
			calls = append(calls, call)
		}
		for _, call := range calls {
			for range 2 { // KindDialing and KindResult.
				_, err := call.ReceiveMessage(ctx)
				require.NoError(t, err)
			}
		}
		restarted := localphonetest.StartPhone(t, operator.Profile, client.Options{})
		require.NoError(t, restarted.Login(ctx))
		require.Never(t, func() bool {
			status, _ := restarted.GetStatus()
			return status.DroppedCallCount > 0
		}, 30*time.Second, 50*time.Millisecond, "the phone reports dropped calls")
	})
}

func TestBurstOfCallersWithLargeOffersIsAdmitted(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "a caller has no position", func(t *testing.T) {
		t.Helper()
		f := newFixture(t, clustertest.Start(t, cluster.Options{}))
		operators, callers, offer := f.addOperators(1), f.logInMany("caller", 120), make([]byte, 6000)
		f.serve()
		f.setState(client.OperatorPaused, operators...)
		rand.Read(offer)
		// The hotline admits callers who are 80 ms apart, so a slow machine must not add its delays up.
		var dialing errgroup.Group
		calls := make([]*client.Call, len(callers))
		for index, caller := range callers {
			dialing.Go(func() (err error) {
				<-time.After(time.Duration(index) * 5 * time.Millisecond)
				calls[index], err = caller.Dial(t.Context(), f.address, offer, client.DialOptions{Timeout: 20 * time.Second})
				return err
			})
		}
		require.NoError(t, dialing.Wait())
		for _, call := range calls {
			require.Positive(t, waitForFirstStatus(call).Position, "a caller has no position")
		}
	})
}
