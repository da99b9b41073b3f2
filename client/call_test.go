package client_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func drawBytes(size int) []byte {
	contents := make([]byte, size)
	_, _ = rand.Read(contents)
	return contents
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// startRinging returns both sides of a ringing call.
func startRinging(tb testing.TB, caller, callee localphonetest.Member, description []byte, options client.DialOptions) (outgoing, incoming *client.Call) {
	tb.Helper()
	outgoing, err := caller.Dial(tb.Context(), callee.GetAddress(), description, options)
	require.NoError(tb, err)
	incoming = localphonetest.Receive(tb, callee.Incoming())
	localphonetest.Receive(tb, outgoing.Ringing())
	return outgoing, incoming
}

// connectCall checks that descriptions of size arrive intact in both directions.
func connectCall(tb testing.TB, caller, callee localphonetest.Member, size int) (outgoing, incoming *client.Call) {
	tb.Helper()
	offer, answer := drawBytes(size), drawBytes(size)
	outgoing, incoming = startRinging(tb, caller, callee, offer, client.DialOptions{})
	require.NoError(tb, incoming.Answer(localphonetest.NewContext(tb), answer))
	require.Equal(tb, client.Result{Outcome: client.OutcomeConnected}, outgoing.GetResult())
	require.Equal(tb, string(offer), string(incoming.GetPeerDescription()))
	require.Equal(tb, string(answer), string(outgoing.GetPeerDescription()))
	return outgoing, incoming
}

func hangUp(tb testing.TB, own, peer *client.Call) {
	tb.Helper()
	require.NoError(tb, own.HangUp(localphonetest.NewContext(tb)))
	require.Equal(tb, client.ReasonHangup, own.GetEndReason())
	require.Equal(tb, client.ReasonPeerHangup, peer.GetEndReason())
}

func completeCall(tb testing.TB, caller, callee localphonetest.Member, size int) {
	tb.Helper()
	outgoing, incoming := connectCall(tb, caller, callee, size)
	hangUp(tb, outgoing, incoming)
}

func requireResult(t *testing.T, call *client.Call, outcome client.Outcome, reason client.Reason) {
	t.Helper()
	result, err := call.WaitOutcome(localphonetest.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, client.Result{Outcome: outcome, Reason: reason}, result)
	localphonetest.Receive(t, call.Done())
	require.Equal(t, reason, call.GetEndReason())
}

func dial(t *testing.T, caller, callee localphonetest.Member, options client.DialOptions) *client.Call {
	t.Helper()
	call, err := caller.Dial(t.Context(), callee.GetAddress(), nil, options)
	require.NoError(t, err)
	return call
}

func TestCalls(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	runCase := func(name string, calleeOptions client.Options, body func(t *testing.T, alice, bob localphonetest.Member)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			body(t, localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", calleeOptions))
		})
	}

	runCase("descriptions of every size", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		for _, size := range []int{0, 200, 9700, client.MaxDescriptionSize} {
			completeCall(t, alice, bob, size)
		}
		_, err := alice.Dial(t.Context(), bob.GetAddress(), drawBytes(client.MaxDescriptionSize+1), client.DialOptions{})
		require.ErrorIs(t, err, client.ErrDescriptionTooLarge)
		require.ErrorContains(t, err, "16385 bytes, the limit is 16384")
	})

	runCase("caller ID", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
		require.Equal(t, client.Peer{Address: alice.GetAddress(), DisplayName: "Alice"}, incoming.GetPeer())
		require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
		_, incoming = startRinging(t, alice, bob, nil, client.DialOptions{WithholdCallerID: true})
		require.Equal(t, client.Peer{IsWithheld: true}, incoming.GetPeer())
		require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
	})

	runCase("reject", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
		require.NoError(t, incoming.Reject())
		requireResult(t, outgoing, client.OutcomeRejected, client.ReasonDeclined)
		require.ErrorIs(t, incoming.Answer(t.Context(), nil), client.ErrCallEnded)
		outgoing, incoming = startRinging(t, alice, bob, nil, client.DialOptions{})
		require.NoError(t, incoming.RejectBusy())
		requireResult(t, outgoing, client.OutcomeBusy, client.ReasonCalleeBusy)
	})

	runCase("busy", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		connectCall(t, alice, bob, 0)
		carol := localphonetest.LogIn(t, network, "Carol", client.Options{})
		requireResult(t, dial(t, carol, bob, client.DialOptions{}), client.OutcomeBusy, client.ReasonCalleeBusy)
		_, err := alice.Dial(t.Context(), carol.GetAddress(), nil, client.DialOptions{})
		require.ErrorIs(t, err, client.ErrTooManyCalls)
	})

	runCase("the context cancels an attempt but not a connected call", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		ctx, cancel := context.WithCancel(t.Context())
		outgoing, err := alice.Dial(ctx, bob.GetAddress(), nil, client.DialOptions{})
		require.NoError(t, err)
		incoming := localphonetest.Receive(t, bob.Incoming())
		cancel()
		requireResult(t, outgoing, client.OutcomeRejected, client.ReasonCancelled)
		requireResult(t, incoming, client.OutcomeRejected, client.ReasonCancelled)

		ctx, cancel = context.WithCancel(t.Context())
		outgoing, err = alice.Dial(ctx, bob.GetAddress(), nil, client.DialOptions{})
		require.NoError(t, err)
		incoming = localphonetest.Receive(t, bob.Incoming())
		require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
		cancel()
		require.ErrorIs(t, outgoing.Cancel(), client.ErrCallState)
		hangUp(t, incoming, outgoing)
	})

	screenCall := func(caller client.Peer) client.Verdict {
		if caller.IsWithheld {
			return client.VerdictReject
		}
		return client.VerdictIgnore
	}
	runCase("screening", client.Options{ScreenCall: screenCall}, func(t *testing.T, alice, bob localphonetest.Member) {
		ignored := dial(t, alice, bob, client.DialOptions{Timeout: time.Second})
		requireResult(t, ignored, client.OutcomeTimedOut, client.ReasonTimeout)
		requireResult(t, dial(t, alice, bob, client.DialOptions{WithholdCallerID: true}), client.OutcomeRejected, client.ReasonWithheldRefused)
		require.Empty(t, bob.Incoming())
	})

	runCase("description update", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		outgoing, incoming := connectCall(t, alice, bob, 10)
		updateDescription(t, incoming, outgoing)
		previous, results := incoming.GetPeerDescription(), make(chan error, 1)
		go func() {
			_, err := outgoing.Update(t.Context(), []byte("unacceptable"))
			results <- err
		}()
		localphonetest.Receive(t, incoming.Offers())
		require.NoError(t, incoming.RejectUpdate())
		require.ErrorIs(t, localphonetest.Receive(t, results), client.ErrUpdateRejected)
		require.Equal(t, previous, incoming.GetPeerDescription())
	})

	for name, isRead := range map[string]bool{"an unread offer times out": false, "a read offer times out": true} {
		runCase(name, client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
			outgoing, incoming := connectCall(t, alice, bob, 10)
			results := make(chan error, 1)
			startUpdate := func(offer string) {
				go func() {
					_, err := outgoing.Update(t.Context(), []byte(offer))
					results <- err
				}()
			}
			startUpdate("expired")
			if isRead {
				localphonetest.Receive(t, incoming.Offers())
			}
			require.ErrorIs(t, <-results, client.ErrUpdateTimeout)
			startUpdate("newer")
			offer := "expired"
			if isRead {
				require.Eventually(t, func() bool { return len(incoming.Offers()) == 1 }, localphonetest.Timeout, time.Millisecond)
				require.ErrorIs(t, incoming.AnswerUpdate([]byte("too late")), client.ErrOfferWithdrawn)
			}
			for offer == "expired" { // The withdrawal may still be in flight.
				offer = string(localphonetest.Receive(t, incoming.Offers()))
			}
			require.NoError(t, incoming.AnswerUpdate([]byte("answer")))
			require.NoError(t, localphonetest.Receive(t, results))
			require.Equal(t, "newer", string(incoming.GetPeerDescription()))
			require.Equal(t, "answer", string(outgoing.GetPeerDescription()))
		})
	}

	runCase("messages", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		requireMessage := func(call *client.Call, expected string) {
			message, err := call.ReceiveMessage(localphonetest.NewContext(t))
			require.NoError(t, err)
			require.Equal(t, expected, string(message))
		}
		outgoing := dial(t, alice, bob, client.DialOptions{})
		require.NoError(t, outgoing.SendMessage([]byte("before the ring")))
		require.ErrorContains(t, outgoing.SendMessage(drawBytes(client.MaxMessageSize+1)), "801 bytes, the limit is 800")
		incoming := localphonetest.Receive(t, bob.Incoming())
		requireMessage(incoming, "before the ring")
		require.NoError(t, incoming.SendMessage([]byte("while ringing")))
		requireMessage(outgoing, "while ringing")
		require.NoError(t, incoming.Reject())
		_, err := outgoing.ReceiveMessage(localphonetest.NewContext(t))
		require.ErrorIs(t, err, client.ErrCallEnded)
	})

	runCase("deferred ringing", client.Options{DeferRinging: true}, func(t *testing.T, alice, bob localphonetest.Member) {
		ignored := dial(t, alice, bob, client.DialOptions{Timeout: 3 * time.Second})
		require.NoError(t, localphonetest.Receive(t, bob.Incoming()).Ignore())
		requireResult(t, ignored, client.OutcomeTimedOut, client.ReasonTimeout)
		require.False(t, isClosed(ignored.Ringing()), "the caller got a ringback before ConfirmRinging")
		confirmed := dial(t, alice, bob, client.DialOptions{})
		require.NoError(t, localphonetest.Receive(t, bob.Incoming()).ConfirmRinging())
		localphonetest.Receive(t, confirmed.Ringing())
	})

	for name, isDeferred := range map[string]bool{"unsupported media": false, "unsupported media before the ringback": true} {
		runCase(name, client.Options{DeferRinging: isDeferred}, func(t *testing.T, alice, bob localphonetest.Member) {
			outgoing := dial(t, alice, bob, client.DialOptions{})
			incoming := localphonetest.Receive(t, bob.Incoming())
			if !isDeferred {
				localphonetest.Receive(t, outgoing.Ringing())
			}
			require.NoError(t, incoming.RejectMedia())
			requireResult(t, outgoing, client.OutcomeRejected, client.ReasonUnsupportedMedia)
			require.Equal(t, !isDeferred, isClosed(outgoing.Ringing()))
			require.NoError(t, incoming.HangUp(localphonetest.NewContext(t)), "the caller confirms the rejection")
		})
	}

	for reason, reject := range map[client.Reason]func(*client.Call) error{client.ReasonCalleeBusy: (*client.Call).RejectBusy, client.ReasonDeclined: (*client.Call).Reject} {
		runCase(string(reason)+" before the ringback", client.Options{DeferRinging: true}, func(t *testing.T, alice, bob localphonetest.Member) {
			outgoing := dial(t, alice, bob, client.DialOptions{})
			require.NoError(t, reject(localphonetest.Receive(t, bob.Incoming())))
			localphonetest.Receive(t, outgoing.Decided())
			require.Equal(t, reason, outgoing.GetResult().Reason)
			require.False(t, isClosed(outgoing.Ringing()), "the caller got a ringback without ConfirmRinging")
		})
	}

	runCase("Close does not decline a ringing call", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
		require.NoError(t, bob.Close())
		requireResult(t, outgoing, client.OutcomeTimedOut, client.ReasonGone)
		requireResult(t, incoming, client.OutcomeRejected, client.ReasonPowerOff)
	})

	runCase("Close is the reason of an attempt that it ends", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
		require.NoError(t, alice.Close())
		requireResult(t, outgoing, client.OutcomeRejected, client.ReasonPowerOff)
		requireResult(t, incoming, client.OutcomeRejected, client.ReasonCancelled)
	})

	runCase("Close hangs up", client.Options{}, func(t *testing.T, alice, bob localphonetest.Member) {
		outgoing, incoming := connectCall(t, alice, bob, 0)
		require.NoError(t, alice.Close())
		localphonetest.Receive(t, incoming.Done())
		require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
		require.NoError(t, outgoing.HangUp(t.Context()))
		require.Nil(t, localphonetest.Receive(t, alice.Incoming()))
		require.ErrorIs(t, alice.Login(t.Context()), client.ErrClosed)
	})
}

func updateDescription(t *testing.T, offering, answering *client.Call) {
	t.Helper()
	offer, answer, results := drawBytes(client.MaxDescriptionSize), drawBytes(300), make(chan error, 1)
	var received []byte
	go func() {
		var err error
		received, err = offering.Update(t.Context(), offer)
		results <- err
	}()
	require.Equal(t, offer, localphonetest.Receive(t, answering.Offers()))
	require.NoError(t, answering.AnswerUpdate(answer))
	require.NoError(t, localphonetest.Receive(t, results))
	require.Equal(t, answer, received)
	require.Equal(t, answer, offering.GetPeerDescription())
	require.Equal(t, offer, answering.GetPeerDescription())
}
