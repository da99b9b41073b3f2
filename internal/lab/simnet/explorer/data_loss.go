package explorer

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// dataLossPeriod is the number of seeds among which two lose all disks of a group, one of them with applicationActions.
const dataLossPeriod = 16

var dataLoss = &action{"lose_all_disks", 0, actor.loseAllDisks}

// addDataLoss adds one loss of all disks.
func (s *Scenario) addDataLoss(r random) {
	s.HasDataLoss = true
	s.Steps = append(s.Steps, Step{r.drawUniform(5*time.Second, s.Duration-quietPeriod), dataLoss, r.Uint64()})
}

// loseAllDisks empties a group at once, around a claim, or after a ring that the caller does not know of.
func (a actor) loseAllDisks() {
	member := a.drawIdentity()
	wipeAndReplace := func() {
		if a.wipeGroup(member.Group); a.drawBool(0.7) {
			a.schedule(a.drawLogUniform(10*time.Millisecond, 5*time.Second), func() { a.replaceProcessOrWake(member) })
		}
	}
	switch a.IntN(3) {
	case 0:
		a.wipeGroup(member.Group)
	case 1:
		a.awaitClaim(member, func(*simnet.Phone) { wipeAndReplace() })
	default:
		a.callWithoutResponses(member)
		a.awaitEvent(member, phone.EventRing, wipeAndReplace)
	}
}

func (a actor) wipeGroup(group topology.GroupID) {
	a.counts["lost all disks"]++
	a.network.WipeGroup(group)
	for _, replica := range a.network.GetGroup(topology.Lighthouse, group) {
		delete(a.backups, replica) // A member with a disk of an earlier history exits.
		a.markStale(replica)
	}
}

// awaitRestoration lets the phones restore their bindings.
func (r *run) awaitRestoration() {
	if r.counts["lost all disks"] > 0 {
		r.network.Heal()
		r.network.Run(timing.BindingRecoveryTime)
	}
}
