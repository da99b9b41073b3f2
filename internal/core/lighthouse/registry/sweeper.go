package registry

import (
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const sweepStepInterval = timing.InboxSweepPeriod / inbox.SweepStepCount

// sweepCursor is the step that follows the last applied sweep. It is unknown after a snapshot, and in storage formats 1 to 5, until the
// next sweep is applied.
type sweepCursor struct {
	IsKnown  bool
	NextStep uint8
}

// sweeper proposes the sweeps of a leader. All leaders take the steps in one cyclic order, at least sweepStepInterval apart, so two
// sweeps of an inbox are at least timing.InboxSweepPeriod apart.
type sweeper struct {
	store     *store
	scheduler *scheduler
	losses    *lossHorizon
	limits    *inbox.Limits
	// loadTime follows every entry that this member includes without having applied it in this process.
	loadTime clock.Time

	isStarted bool
	nextStep  uint8
	stepTime  clock.Time
	// backlogStepCount is the number of steps that are proposed even if they change nothing. Short terms would otherwise never
	// move the sweepCursor up to a distant inbox.
	backlogStepCount int
	// sweep awaits its proposal, unless it is nil.
	sweep *inbox.Sweep
}

func newSweeper(r *Replica) *sweeper {
	return &sweeper{store: r.store, scheduler: r.scheduler, losses: r.losses, limits: &r.inboxLimits, loadTime: max(r.losses.joinTime, r.consensus.snapshotTime)}
}

// advance queues the next sweep that is due. The leader must have applied all entries of earlier terms.
func (s *sweeper) advance(now clock.Time) {
	if s.store.inboxes.GetTotals().InboxCount == 0 || s.sweep != nil {
		return
	}
	if !s.isStarted {
		s.start(now)
	}
	if now >= s.stepTime {
		if sweep := s.buildSweep(0); s.backlogStepCount > 0 || s.store.inboxes.NeedsSweep(&sweep) {
			s.sweep = &sweep
		}
		s.nextStep, s.backlogStepCount = (s.nextStep+1)%inbox.SweepStepCount, max(s.backlogStepCount-1, 0)
		s.scheduleStep(now)
	}
	s.scheduler.requestAdvance(now, s.stepTime)
}

// start continues from the sweepCursor. If that is unknown, any inbox may have been swept just before loadTime.
func (s *sweeper) start(now clock.Time) {
	cursor := s.store.state.SweepCursor
	s.isStarted, s.nextStep = true, cursor.NextStep%inbox.SweepStepCount
	s.scheduleStep(now)
	if !cursor.IsKnown {
		s.stepTime = max(s.stepTime, s.loadTime.Add(clock.Stretch(timing.InboxSweepPeriod)))
	}
	s.backlogStepCount = inbox.SweepStepCount
	for s.backlogStepCount > 0 && !s.store.inboxes.NeedsSweep(new(s.buildSweep(s.backlogStepCount-1))) {
		s.backlogStepCount--
	}
}

// buildSweep returns the sweep that is stepOffset steps after nextStep.
func (s *sweeper) buildSweep(stepOffset int) inbox.Sweep {
	return s.limits.BuildSweep(uint8((int(s.nextStep)+stepOffset)%inbox.SweepStepCount), s.store.inboxes.GetTotals(), s.losses.readWallClock())
}

func (s *sweeper) scheduleStep(now clock.Time) {
	s.stepTime = now.Add(clock.Stretch(sweepStepInterval))
}

// appendSection appends the queued sweep, if any, to the data of an entry that is proposed now.
func (s *sweeper) appendSection(now clock.Time, data []byte) []byte {
	if s.sweep != nil {
		data, s.sweep = appendSection(data, sectionInboxSweep, appendFixed(nil, s.sweep)), nil
		s.scheduleStep(now)
	}
	return data
}
