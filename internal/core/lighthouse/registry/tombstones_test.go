package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTombstonesOfRapidTakeoversDoNotRefuseALaterLogin(t *testing.T) {
	g := startTestGroup(t)
	leader, _, _ := g.getRoles()
	id, wallTime := makeID(1), leader.buildEnvironment().ReadWallClock()
	for index := range uint64(61) {
		binding := Binding{Version: getVersionFloor(wallTime) + index*DeviceVersionGap, Device: 1 + index%2, Incarnation: 1 + index}
		binding.Tenure = binding.Version
		if index == 0 {
			binding.Device = 3 // Only its version is not ahead of the clock.
		}
		leader.mergeChunk(0, appendRow(nil, &id, &binding))
	}
	evaluateRoam := func(device, version uint64) Outcome {
		request := Request{Identity: id, Device: device, Incarnation: 1, HeldVersion: version, ExpectedVersion: version, RequestID: 1}
		return leader.leadership.registrar.findRefusalOrDisplacement(&request, &Binding{Version: version, Device: device, Incarnation: 1})
	}
	require.Equal(t, Superseded, evaluateRoam(3, getVersionFloor(wallTime)))
	require.Zero(t, evaluateRoam(2, getVersionFloor(wallTime.Add(time.Second))), "a login at a later version floor was refused")
}
