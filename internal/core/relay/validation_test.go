package relay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// newValidation returns the validation of grant for a binding that names first and second.
func newValidation(relay *Relay, grant []byte, first, second wire.Token) wire.Down {
	var binding handle.Relay
	relay.keyring.SealForGeneration(0, binding[:], handle.KindRelay, append(first[:], second[:]...))
	return wire.Down{Flags: wire.FlagRefusal | wire.FlagRegistered, IsValidation: true, Payload: slices.Concat(grant, binding[:])}
}

func TestGrantsWithoutAValidationFillHalfOfTheTable(t *testing.T) {
	relay, network := newSibling(t, 0)
	for delivery := range uint64(validationThreshold - 1) {
		relay.redirects.addRedirect(wire.NewRedirect(wire.NewToken(thirdPortal.ID, boot, delivery+1<<32), &wire.Refusal{}))
	}
	requestRedirect := func(delivery uint64) wire.Reason {
		token := wire.NewToken(thirdPortal.ID, boot, delivery)
		down := wire.Down{Flags: wire.FlagRefusal | wire.FlagRegistered, Route: make([]byte, handle.RelaySize), Payload: redirectReply}
		relay.keyring.SealForGeneration(0, down.Route, handle.KindRelay, append(token[:], make([]byte, wire.TokenSize)...))
		relay.HandleFrame(0, node.Frame{From: &spineRouter, Class: wire.ClassInCall, Payload: down.Append(nil, topology.Relay)})
		sent := network.TakeSent()
		var reply wire.Refusal
		require.True(t, down.Parse(sent[len(sent)-1].Payload, topology.Portal) && reply.Parse(down.Payload))
		require.Equal(t, reply.Reason == wire.ReasonRedirected, down.Flags.Has(wire.FlagRegistered))
		return reply.Reason
	}
	require.Equal(t, wire.ReasonRedirected, requestRedirect(1<<40))
	require.Equal(t, wire.ReasonValidationRequired, requestRedirect(1<<41), "a new redirect")
	require.Equal(t, wire.ReasonValidationRequired, requestRedirect(1<<40), "the prolongation of a redirect")
	require.Equal(t, validationThreshold, relay.redirects.countRedirects())

	require.NotEmpty(t, sendDown(relay, network, newValidation(relay, redirectReply, firstToken, secondToken), movedToken, secondToken))
	require.Equal(t, []topology.RouterID{thirdPortal.ID}, sendDown(relay, network, wire.Down{}, firstToken, secondToken))
}

func TestValidationReachesOnlyARequesterThatTheBindingNames(t *testing.T) {
	relay, network := newSibling(t, 0)
	validation := newValidation(relay, new(wire.NewRedirectGrant(0, wire.NoRedirectSerial)).Append(nil), firstToken, secondToken)
	require.Equal(t, []topology.RouterID{secondPortal.ID}, sendDown(relay, network, validation, secondToken, firstToken))
	require.Empty(t, sendDown(relay, network, validation, wire.NewToken(thirdPortal.ID, boot, 1<<40), firstToken))
	validation.Payload = validation.Payload[:wire.RefusalSize]
	require.Empty(t, sendDown(relay, network, validation, secondToken, firstToken))
	require.Zero(t, relay.redirects.countRedirects())
}
