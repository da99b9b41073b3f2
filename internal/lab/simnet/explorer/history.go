package explorer

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// historyActions are what an operator does to a group, and historyUserActions names the other actions of a long history.
var (
	historyActions = []*action{
		{"move_between_losses", 0.4, actor.moveBetweenLosses},
		{"rolling_restart", 0.3, actor.restartMembersInTurn},
		{"takeover_burst", 0.3, actor.takeOverRepeatedly},
	}
	historyUserActions = []string{"call", "roam", "takeover", "reboot", "logout", "suspend", "wake", "kill"}

	lossBetweenMoves = &action{"lose_all_disks_between_moves", 0, actor.loseAllDisksBetweenMoves}
	leaderChange     = &action{"change_leaders", 0, actor.changeLeaders}
)

// NewHistoryScenario returns a scenario of several minutes, in which a group loses all its disks among moves of slots, rolling restarts, bursts of
// takeovers, and elections every 20 to 130 s.
func NewHistoryScenario(seed uint64) *Scenario {
	r := newRandom(seed)
	s := &Scenario{Parameters: Parameters{
		Seed:        seed,
		Shape:       topologyfile.Shape{LighthouseGroups: 2 + r.IntN(2), SpineGroups: 1, SpinesPerGroup: 2, Regions: 1, RelaysPerRegion: 2, PortalsPerRegion: 2},
		HandleEpoch: topologyfile.DefaultHandleEpoch, Conditions: simnet.DefaultConditions, IdentityCount: 2 + r.IntN(3),
		Duration: r.drawUniform(2*timing.InboxIDRetention, 4*timing.InboxIDRetention), HasDataLoss: true,
	}}
	end := s.Duration - quietPeriod
	addSteps := func(kind *action, perMinute float64) {
		for range r.IntN(int(2*perMinute*s.Duration.Minutes()) + 2) {
			s.Steps = append(s.Steps, Step{r.drawUniform(0, end), kind, r.Uint64()})
		}
	}
	for _, kind := range historyActions {
		addSteps(kind, kind.perMinute)
	}
	for _, kind := range actions {
		if slices.Contains(historyUserActions, kind.name) {
			addSteps(kind, kind.perMinute/8)
		}
	}
	s.Steps = append(s.Steps, Step{r.drawUniform(20*time.Second, end), lossBetweenMoves, r.Uint64()})
	period := r.drawUniform(20*time.Second, timing.InboxIDRetention)
	for stepTime := period; stepTime < end; stepTime += period {
		s.Steps = append(s.Steps, Step{stepTime, leaderChange, r.Uint64()})
	}
	return s
}

// runWhenSteady calls run once every router is ready and has the latest slots. Network.WipeGroup could otherwise not tell which
// group has a binding.
func (a actor) runWhenSteady(run func()) {
	isStopped := func(router *simnet.Router) bool { return !router.IsRunning() || router.IsPaused() }
	if a.network.IsReady() && a.network.HasFinishedMoves() && !slices.ContainsFunc(a.network.Routers, isStopped) {
		run()
	} else {
		a.schedule(time.Second, func() { a.runWhenSteady(run) })
	}
}

func (a actor) loseAllDisksBetweenMoves() {
	a.runWhenSteady(func() { a.wipeGroup(a.drawIdentity().Group) })
}

func (a actor) moveBetweenLosses() {
	member := a.drawIdentity()
	a.counts["moves"]++
	a.network.MoveIdentities(a.drawGroupOfHome(member.Home), member)
	a.reloadRouters(a.drawLogUniform(time.Millisecond, 3*time.Second))
}

// restartMembersInTurn restarts each member of a group, with a current, old or empty disk.
func (a actor) restartMembersInTurn() {
	var restartNext func(members []*simnet.Router)
	restartNext = func(members []*simnet.Router) {
		if len(members) > 0 {
			a.runWhenSteady(func() {
				a.restartWithAnyDisk(members[0])
				restartNext(members[1:])
			})
		}
	}
	restartNext(a.network.GetGroup(topology.Lighthouse, a.drawIdentity().Group))
}

func (a actor) takeOverRepeatedly() {
	member, interval := a.drawIdentity(), a.drawUniform(200*time.Millisecond, time.Second)
	for index := range 10 + a.IntN(30) {
		a.schedule(time.Duration(index)*interval, func() { a.takeOverIdentity(member) })
	}
}

// changeLeaders pauses the leader of every group until the others have elected another.
func (a actor) changeLeaders() {
	for _, router := range a.network.GetLevel(topology.Lighthouse) {
		if router == a.network.GetLeader(router.Group) {
			a.pauseMachine(&router.Machine, 4*time.Second)
		}
	}
}
