package explorer

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// quietPeriod is the time from the last step to the end of all faults, in which the last races play out.
const quietPeriod = 8 * time.Second

// Scenario is everything that happens in one run, before all faults end and the network must recover.
type Scenario struct {
	Parameters
	Steps []Step
}

// Parameters holds the settings that last for a whole run.
type Parameters struct {
	Seed        uint64
	Shape       topologyfile.Shape
	Homes       []simnet.HomeShape
	HandleEpoch time.Duration
	Conditions  simnet.Conditions
	// IdentityCount is small, so that faults, logins and calls keep meeting at the same binding.
	IdentityCount int
	Duration      time.Duration
	// HasLongFaults lets faults outlast NAT mappings, attachments, attempts and retransmissions.
	HasLongFaults bool
	// DistributesUpdates makes new versions spread from one router. Otherwise each router reloads a bundle.
	DistributesUpdates bool
	// HasDataLoss is set if a group may lose all its disks.
	HasDataLoss bool
	// IsCut is set if homeRegion is cut off from the end of warmUpPeriod on.
	IsCut bool
}

// Step is one action at a fixed time.
type Step struct {
	Time   time.Duration
	Action *action
	Seed   uint64
}

func (s Step) String() string { return s.Action.name }

// action is one kind of step.
type action struct {
	name string
	// perMinute is the mean rate in a scenario that uses the action.
	perMinute float64
	apply     func(actor)
}

// actions lists what users and hardware can do. Each scenario uses calls and a random share of the others, each at a
// random multiple of its rate (swarm testing): with all faults at once, few registrations would get far
// enough to race.
var actions = []*action{
	{"call", 40, actor.startRandomCall},
	{"crossed_calls", 4, actor.crossCalls},
	{"crossed_after_login", 3, actor.crossCallsAfterLogin},
	{"updates", 6, actor.exchangeUpdates},
	silence,
	{"roam", 20, actor.roam},
	{"roam_burst", 3, actor.roamRepeatedly},
	{"takeover", 6, actor.takeOver},
	{"competing_logins", 2, actor.startCompetingLogins},
	{"reboot", 4, actor.reboot},
	{"power_off", 2, actor.powerOff},
	{"logout", 3, actor.logOut},
	{"second_process", 2, actor.startSecondProcess},
	{"pause_phone", 4, actor.pausePhone},
	{"rebind_nat", 3, actor.rebindNAT},
	{"suspend", 6, actor.suspend},
	{"wake", 3, actor.wake},
	{"call_from_sleep", 5, actor.callFromSleep},
	{"interrupt_suspension", 4, actor.interruptSuspension},
	{"restore_suspension", 4, actor.restoreSuspension},
	{"suspend_after_ring", 4, actor.suspendAfterRing},
	{"kill", 6, actor.kill},
	{"take_over_suspension", 4, actor.takeOverSuspension},
	{"disturb_push_gateway", 3, actor.disturbPushGateway},
	{"interrupt_claim", 8, actor.interruptClaim},
	{"fail_leader_at_claim", 4, actor.failLeaderAtClaim},
	{"defer_acknowledgments", 4, actor.deferAcknowledgments},
	{"screen_callers", 2, actor.screenCallers},
	{"fill_inbox", 1, actor.fillInbox},
	absence,

	{"steer_messages", 12, actor.steerMessages},
	{"partition", 6, actor.partition},
	{"race_deadline", 6, actor.raceDeadline},
	{"cut_site", 3, actor.cutSite},
	{"degrade_paths", 6, actor.degradePaths},
	{"pause_router", 6, actor.pauseRouter},
	{"slew_clocks", 2, actor.slewClocks},
	{"stop_router_clock", 3, actor.stopRouterClock},
	{"stop_router", 6, actor.stopRouter},
	{"stop_each_level", 1, actor.stopEachLevel},
	{"drain_router", 2, actor.drainRouter},
	{"cut_group_power", 2, actor.cutGroupPower},
	{"save_disk", 6, actor.saveDisk},
	{"lose_disk", 4, actor.loseDisk},
	{"stall_disk", 4, actor.stallDisk},
	{"slow_disks", 3, actor.slowDownDisks},
	{"fail_disk", 1, actor.failDisk},
	keyRotation,
	moveSlots,
}

var (
	silence   = &action{"silence", 6, actor.silenceCall}
	absence   = &action{"absence", 0.5, actor.startAbsence}
	moveSlots = &action{"move_slots", 2, actor.moveSlots}
)

// races are actions that take a group's quorum or a phone's traffic for many seconds. Several at once
// mostly cancel each other, so each scenario starts with one, and has few others.
var races = []*action{
	{"race_invite", 2, actor.raceInviteWithMove},
	{"race_retransmission", 2, actor.raceRetransmissionWithMove},
	{"race_grant", 2, actor.raceGrantWithMove},
	{"race_retained_id", 1, actor.raceRetainedID},
	{"race_unacknowledged_takeover", 1, actor.raceUnacknowledgedTakeover},
	{"race_stale_replica", 1, actor.raceStaleReplica},
	{"race_forgotten_commit", 1, actor.raceForgottenCommit},
	{"race_demotion", 0.5, actor.raceDemotion},
	{"race_repeated_elections", 0.5, actor.raceRepeatedElections},
	{"race_stopped_lease", 0.5, actor.raceStoppedLease},
	{"race_stopped_deadline", 0.5, actor.raceStoppedDeadline},
	{"race_stopped_redelivery", 0.5, actor.raceStoppedRedelivery},
	{"race_unsynced_commit", 1, actor.raceUnsyncedCommit},
	{"race_pending_fence", 4, actor.racePendingFence},
}

// NewScenario returns the scenario of seed.
func NewScenario(seed uint64) *Scenario {
	if seed%pathScenarioPeriod == 0 {
		return newPathScenario(seed)
	}
	if seed%starvationScenarioPeriod == starvationSeed {
		return newStarvationScenario(seed)
	}
	if seed%gapScenarioPeriod == gapSeed {
		return newGapScenario(seed)
	}
	if seed%deliveryScenarioPeriod == deliverySeed {
		return newDeliveryScenario(seed)
	}
	r := newRandom(seed)
	s := &Scenario{Parameters: Parameters{
		Seed: seed,
		Shape: topologyfile.Shape{
			LighthouseGroups: 1 + r.IntN(2), SpineGroups: 1 + r.IntN(2), SpinesPerGroup: 2 + r.IntN(2),
			Regions: 1 + r.IntN(2), RelaysPerRegion: 2, PortalsPerRegion: 2 + r.IntN(2),
		},
		HandleEpoch:   topologyfile.DefaultHandleEpoch,
		Conditions:    drawConditions(r),
		IdentityCount: 2 + r.IntN(4),
		Duration:      r.drawUniform(25*time.Second, 50*time.Second),
	}}
	minuteCount := s.Duration.Minutes()
	switch r.IntN(16) {
	case 0:
		s.HandleEpoch = r.drawUniform(minHandleEpoch, 2*minHandleEpoch)
	case 1:
		s.HasLongFaults, s.Duration, minuteCount = true, 6*s.Duration, 2*minuteCount
	}
	s.Steps = []Step{{r.drawUniform(2*time.Second, 10*time.Second), drawElement(r, races), r.Uint64()}}
	share, intensity := drawElement(r, []float64{0.05, 0.15, 0.3, 0.6}), drawElement(r, []float64{0.25, 0.5, 1})
	for index, kind := range slices.Concat(actions, races) {
		if index > 0 && !r.drawBool(share) && (kind != silence || !r.drawBool(0.25)) {
			continue
		}
		meanCount := kind.perMinute * minuteCount * drawElement(r, []float64{0.5, 1, 2}) * intensity
		for range r.IntN(int(2*meanCount) + 2) {
			s.Steps = append(s.Steps, Step{r.drawUniform(0, s.Duration-quietPeriod), kind, r.Uint64()})
		}
	}
	if seed%applicationPeriod == 2 {
		s.addApplicationSteps(r)
	}
	if seed%dataLossPeriod == 6 || seed%dataLossPeriod == 7 {
		s.addDataLoss(r)
	}
	if s.hasStep(moveSlots) {
		s.Shape.LighthouseGroups += r.IntN(3) // Only a move can involve a third group.
	}
	if seed%homePeriod == homePeriod-1 {
		s.addHomes(r)
	}
	s.DistributesUpdates = s.hasStep(keyRotation)
	if s.hasStep(silence) {
		s.Duration += timing.UpdateTimeout // The silence must outlast a timeout.
	}
	return s
}

func (s *Scenario) hasStep(kind *action) bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Action == kind })
}

func drawConditions(r random) simnet.Conditions {
	drawJitter := func(limit time.Duration) time.Duration {
		return drawElement(r, []time.Duration{0, r.drawLogUniform(time.Millisecond, limit)})
	}
	return simnet.Conditions{
		AccessDelay: r.drawLogUniform(time.Millisecond, 200*time.Millisecond), AccessJitter: drawJitter(time.Second),
		Loss: drawElement(r, []float64{0, 0, 0.02, 0.1, 0.3}), Duplication: drawElement(r, []float64{0, 0, 0.05, 0.3}),
		NATTimeout: simnet.DefaultConditions.NATTimeout,
		LinkDelay:  r.drawLogUniform(100*time.Microsecond, 80*time.Millisecond), LinkJitter: drawJitter(200 * time.Millisecond),
		LinkLoss:  drawElement(r, []float64{0, 0, 0.003, 0.03}),
		SyncDelay: r.drawLogUniform(200*time.Microsecond, 20*time.Millisecond), SyncJitter: drawJitter(400 * time.Millisecond),
	}
}
