package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// connectIncomingCall returns the caller's session.
func (f *fixture) connectIncomingCall(request *openedRequest) (CallID, *session) {
	invite, id, caller := f.newInvite()
	f.deliver(request, invite)
	require.NoError(f, f.phone.Answer(f.now, id, nil))
	require.Contains(f, f.takeRecordKinds(request, caller), recordAnswer)
	f.deliver(request, signaling.Delivery{Kind: signaling.KindInCall, Body: caller.sealRecord(nil, nil, id, &record{kind: recordAck})})
	return id, caller
}

func TestProbesOfManyCallsFitTheQuota(t *testing.T) {
	for name, causeProbes := range map[string]func(*callTable, clock.Time){
		"roam": (*callTable).resumeCalls, "outage": (*callTable).expediteTransmissions, "loss": (*callTable).probeQuietCalls,
	} {
		f, request := newRegisteredFixture(t)
		f.phone.config.MaxCalls = 400
		for range f.phone.config.MaxCalls {
			f.connectIncomingCall(request)
		}
		f.run(timing.ClosingPeriod)
		f.frames = nil
		causeProbes(&f.phone.calls, f.now)
		f.run(timing.InCallSchedule[0] / 2)
		require.InDelta(t, maxProbeBurst, len(f.takeFrames(wire.ClassInCall)), float64(admission.SenderLimits[wire.ClassInCall])/10, name)
	}
}

func TestCheckedCallAsksForAResponseOnlyAtEveryFourthCheck(t *testing.T) {
	f, request := newRegisteredFixture(t)
	id, caller := f.connectIncomingCall(request)
	f.phone.SetCheckInterval(f.now, id, 40*time.Second)
	f.run(time.Second)
	f.phone.calls.expediteTransmissions(f.now)
	f.run(150 * time.Second)
	require.Equal(t, []recordKind{recordProbeAck, recordProbeAck, recordProbeAck}, f.takeRecordKinds(request, caller))
	f.run(10 * time.Second)
	require.Contains(t, f.takeRecordKinds(request, caller), recordProbe)
}
