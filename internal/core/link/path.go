package link

import "github.com/vanterra/mist/internal/protocol/timing"

const (
	// lossAveragingCount is about the number of packets over which a lossMeter averages.
	lossAveragingCount = 32
	// suspiciousRepeatCount is the number of repairs of one long packet that cause a size probe.
	suspiciousRepeatCount = 3
	// maxLostSizeProbes is the number of consecutive lost size probes that show a narrow path. Random loss of
	// 20% loses as many once in 3,000 tests.
	maxLostSizeProbes = 5
)

// lossMeter estimates the share of the sent packets that the path loses. A lost acknowledgment does not count.
type lossMeter struct {
	lossRate float64
	// hasRecentLoss reports a loss since the last refresh.
	hasRecentLoss bool
}

func (l *lossMeter) getLossRate() float64 { return l.lossRate }

func (l *lossMeter) addLossSample(isLost bool) {
	l.lossRate -= l.lossRate / lossAveragingCount
	if isLost {
		l.lossRate, l.hasRecentLoss = l.lossRate+1.0/lossAveragingCount, true
	}
}

// startLossPeriod erases the estimate after a period without loss, because its decay counts the packets since.
func (l *lossMeter) startLossPeriod() {
	if !l.hasRecentLoss {
		l.lossRate = 0
	}
	l.hasRecentLoss = false
}

// sizeProber detects a path that delivers short packets but not those of MaxPacketSize, as in RFC 8899, section 4.3.
// A size probe is padded only in its first transmission, so a path that is cut gives no result.
type sizeProber struct {
	isSizeProbeDue     bool
	lostSizeProbeCount int
	// refreshCount counts the refreshes since the last periodic size probe.
	refreshCount int
}

// countRefresh schedules a size probe in each timing.LinkSizeProbeInterval, and reports whether it has. An idle link would
// otherwise find a narrower path only by losing a call's frame on it.
func (s *sizeProber) countRefresh() (isDue bool) {
	s.refreshCount = (s.refreshCount + 1) % int(timing.LinkSizeProbeInterval/timing.LinkRefreshInterval)
	s.isSizeProbeDue = s.isSizeProbeDue || s.refreshCount == 0
	return s.refreshCount == 0
}

func (s *sizeProber) isTooNarrow() bool { return s.lostSizeProbeCount == maxLostSizeProbes }

// recordSizeProbe records whether the padded transmission of an acknowledged size probe has arrived.
func (s *sizeProber) recordSizeProbe(hasArrived bool) {
	if hasArrived {
		s.lostSizeProbeCount = 0
		return
	}
	s.lostSizeProbeCount = min(s.lostSizeProbeCount+1, maxLostSizeProbes)
	s.isSizeProbeDue = !s.isTooNarrow()
}
