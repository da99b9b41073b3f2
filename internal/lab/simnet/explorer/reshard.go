package explorer

import (
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// moveSlots moves only the slot of one identity, because empty slots would add traffic and no race.
func (a actor) moveSlots() { a.moveIdentity(drawElement(a.random, a.network.Identities)) }

func (a actor) moveIdentity(member *simnet.Identity) {
	if a.HasDataLoss {
		return // Network.WipeGroup could not tell which group has the binding.
	}
	a.counts["moves"]++
	a.network.MoveIdentities(a.drawGroupOfHome(member.Home), member)
	a.reloadRouters(a.drawLogUniform(time.Millisecond, 3*time.Second))
}

func (r *run) finishMoves() {
	if r.counts["moves"] == 0 {
		return
	}
	r.network.Heal()
	if !r.network.RunUntil(r.network.HasFinishedMoves, simnet.WaitTimeout) {
		r.network.AddViolation(simnet.RuleNoRecovery, "a move of slots has not finished %s after the last fault", simnet.WaitTimeout)
	}
}
