package eventloop

import (
	"os"
	"time"

	"github.com/vanterra/mist/internal/clock"
)

var fixedPeriod, _ = time.ParseDuration(os.Getenv("MIST_PERIOD"))

type pacer struct {
	start      clock.Time
	hasBacklog bool
	level      int
}

func (p *pacer) startIteration(now clock.Time) { p.start, p.hasBacklog = now, false }

func (p *pacer) getResumeTime() clock.Time {
	if p.hasBacklog {
		return 0
	}
	if fixedPeriod == 0 {
		return 0
	}
	// Routers of one level wake together, and adjacent levels alternate.
	period := clock.Time(fixedPeriod)
	phase := period / 2 * clock.Time(p.level%2)
	return (p.start-phase)/period*period + period + phase
}
