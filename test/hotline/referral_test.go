package hotline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// The test plays the hotline, so that it can hand out the referrals that a modified caller would keep.
func TestReferralRingsOnceAndOnlyWhileItsOperatorIsAvailable(t *testing.T) {
	f, ctx := startFixture(t, cluster.Options{}), localphonetest.NewContext(t)
	server := localphonetest.StartPhone(t, f.profile, client.Options{ServesHotline: true, MaxCalls: 8})
	require.NoError(t, server.Login(ctx))
	joins := make(chan *client.Call, 1)
	go func() {
		for call := range server.Incoming() {
			if hotline.IsMessage(call.GetPeerDescription()) {
				_ = call.Answer(ctx, hotline.Message{Kind: hotline.KindVerdict}.Encode()) // The operator repeats a failed report.
			} else {
				joins <- call
			}
		}
	}()
	caller, blocked := f.logIn("Caller"), f.logIn("Blocked")
	book := contacts.Book{ContactsOnly: true, Blocked: []client.Address{blocked.GetAddress()}}
	operator := localphonetest.LogIn(t, f.network, "Operator", client.Options{ScreenCall: book.ScreenCall})
	f.setState(client.OperatorAvailable, operator)

	// refer returns the result that member reports for a referral with serial. The operator rejects the call if mayRing is set.
	refer := func(member localphonetest.Member, serial uint64, mayRing bool) hotline.Result {
		referral, err := server.CreateReferral(operator.GetAddress(), hotline.Note{Serial: serial}.Encode())
		require.NoError(t, err)
		call, join := f.dial(member, "", client.DialOptions{}), localphonetest.Receive(t, joins)
		require.NoError(t, join.Answer(ctx, hotline.Message{Kind: hotline.KindStatus, Position: 1, RingTimeout: 8 * time.Second, Data: referral}.Encode()))
		if mayRing {
			require.NoError(t, localphonetest.Receive(t, operator.Incoming()).Reject())
		}
		for {
			data, err := join.ReceiveMessage(ctx)
			require.NoError(t, err)
			if message := hotline.Parse(data); message.Kind == hotline.KindResult {
				require.NoError(t, call.HangUp(ctx))
				require.Empty(t, operator.Incoming())
				return message.Result
			}
		}
	}
	require.Equal(t, hotline.ResultDeclined, refer(caller, 5, true))
	require.NoError(t, operator.Close())
	operator.Phone = localphonetest.StartPhone(t, operator.Profile, client.Options{ScreenCall: book.ScreenCall})
	require.NoError(t, operator.Resume(ctx))
	require.Equal(t, hotline.ResultUnreachable, refer(caller, 5, false))
	require.Equal(t, hotline.ResultUnreachable, refer(caller, 4, false))
	require.Equal(t, hotline.ResultDeclined, refer(blocked, 6, false))
	f.setState(client.OperatorPaused, operator)
	require.Equal(t, hotline.ResultBusy, refer(caller, 7, false))
	require.NoError(t, operator.Close())
	require.Empty(t, operator.CallReports())
}
