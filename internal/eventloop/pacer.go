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
}

func (p *pacer) startIteration(now clock.Time) { p.start, p.hasBacklog = now, false }

func (p *pacer) getResumeTime() clock.Time {
	if p.hasBacklog {
		return 0
	}
	return p.start.Add(fixedPeriod)
}
