package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const validationRoundDuration = (validationRequestCount + 1) * timing.NoticePeriod

func TestHalfFullTableStartsAValidation(t *testing.T) {
	f := newFixture(t)
	session := f.attach().session
	for id := range validationThreshold {
		f.advanceValidation(f.now)
		require.False(t, f.validation.isActive)
		session.ID = access.AttachmentID(2 * id)
		f.attachments.insertEntry(&attachment{session: session, delivery: f.attachments.drawDelivery()})
		f.markRegistered(f.attachments.findByID(session.ID))
	}
	f.advanceValidation(f.now)
	require.InEpsilon(t, validationThreshold/noticeBatchCount, len(f.sent), 0.1)
}

func TestRoundRemovesOnlyTheRegisteredAttachmentsThatLackAValidation(t *testing.T) {
	f := newFixture(t)
	member, flooder, newcomer := f.attachAndProve(), f.attachAndProve(), f.attachAndProve()
	f.deliver(member, wire.FlagRegistered|wire.FlagBestEffort)
	f.deliver(flooder, wire.FlagRegistered|wire.FlagBestEffort)
	f.StartValidation()
	for elapsed := time.Duration(0); elapsed < validationRoundDuration; elapsed += timing.NoticeInterval {
		f.advance(timing.NoticeInterval)
		f.deliver(flooder, wire.FlagRegistered|wire.FlagBestEffort)
		if elapsed == (validationRequestCount-1)*timing.NoticePeriod {
			down := wire.Down{Flags: wire.FlagBestEffort, IsValidation: true, Route: member.handshakeResponse.Token[:]}
			f.HandleFrame(f.now, node.Frame{From: &relayRouter, Class: wire.ClassInCall, Payload: down.Append(nil, topology.Portal)})
		}
	}
	require.Nil(t, f.attachments.findByID(flooder.session.ID))
	require.NotNil(t, f.attachments.findByID(member.session.ID))
	require.NotNil(t, f.attachments.findByID(newcomer.session.ID))
	require.Zero(t, f.validation)
}
