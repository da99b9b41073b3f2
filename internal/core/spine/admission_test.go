package spine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

var idleFollower = topology.Router{ID: 5, Level: topology.Lighthouse, Group: firstLighthouse.Group}

// overloadLeader gives the first group a leader with a long queue, and idleFollower.
func (f *fixture) overloadLeader() {
	f.network.View.Neighbors = append(f.network.View.Neighbors, idleFollower)
	f.SetView(f.now, f.network.View)
	f.network.Peers[idleFollower.ID] = node.Peer{Status: node.Status{Ready: true}, Connected: true, Healthy: true}
	f.network.Peers[firstLighthouse.ID] = node.Peer{Status: node.Status{Ready: true, Leader: true}, Connected: true, Healthy: true, QueueDelay: 2 * time.Second}
}

// countRefusedLogins offers 200 logins a second to group.
func (f *fixture) countRefusedLogins(group topology.GroupID, duration time.Duration) (refusalCount int) {
	encapsulation, key, err := crypt.Encapsulate(f.publicKey, wire.SpineKeyLabel, f.Random)
	require.NoError(f.t, err)
	plaintext := (&wire.SpineUplink{LighthouseGroup: group, Payload: innerPayload}).Append(nil, wire.ClassRegister)
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(5 * time.Millisecond) {
		envelope := wire.SpineEnvelope{Encapsulation: encapsulation, Sealed: key.Seal(nil, crypt.Uplink, plaintext)}
		up := wire.Up{Tag: f.Random.Uint32(), Route: relayHandle, Payload: envelope.Append(nil, wire.ClassRegister)}
		f.HandleFrame(f.now, node.Frame{From: &relayRouter, Class: wire.ClassRegister, Deadline: f.now.Add(f.lifetime), Payload: up.Append(nil, topology.Relay)})
		if f.network.TakeOne(f.t).To == relayRouter.ID {
			refusalCount++
		}
	}
	return refusalCount
}

func TestOverloadedLeaderCostsOnlyTheWorkThatNeedsIt(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	f.overloadLeader()
	require.Greater(t, f.countRefusedLogins(firstLighthouse.Group, time.Second), 100)
	require.Zero(t, f.countRefusedLogins(secondLighthouse.Group, time.Second))
	for range 2000 {
		f.now = f.now.Add(time.Millisecond)
		require.NotEqual(t, relayRouter.ID, f.sendCall(phone, wire.ClassInvite).To, "a follower can pass an invite to another group")
	}
}

func TestLimitOutlastsAPublicationButNotAHandover(t *testing.T) {
	f := newFixture(t)
	f.overloadLeader()
	f.countRefusedLogins(firstLighthouse.Group, 2*time.Second)
	f.SetView(f.now, f.network.View)
	require.Greater(t, f.countRefusedLogins(firstLighthouse.Group, 250*time.Millisecond), 40)

	previous, next := f.network.Peers[firstLighthouse.ID], f.network.Peers[idleFollower.ID]
	previous.Leader, next.Leader = false, true
	f.network.Peers[firstLighthouse.ID], f.network.Peers[idleFollower.ID] = previous, next
	require.Zero(t, f.countRefusedLogins(firstLighthouse.Group, time.Second))
}
