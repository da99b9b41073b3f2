package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxMappingProbeCount transmissions without a reply end a step of a mapping test.
	maxMappingProbeCount = 3
	longestMappingIndex  = uint8(len(timing.MappingRefreshIntervals) - 1)
	// defaultMappingIndex selects timing.KeepaliveInterval.
	defaultMappingIndex = 2
	// mappingCheckCount is the number of checks between two searches.
	mappingCheckCount = uint8(timing.MappingRetestInterval / timing.MaxKeepaliveInterval)
)

// mappingSearch finds the longest of timing.MappingRefreshIntervals for which the NAT keeps an idle
// mapping, by bisection. Each test creates a mapping from a second socket, leaves it idle, and asks the
// portal to send to it (RFC 5780, section 4.6). The mappings that carry calls are never put at risk.
//
// Between searches, a check repeats the test for the interval in use about once a minute, because a NAT can shorten its
// timeout. Its packets leave with the refreshes of the other mappings, so that the radio wakes no more often.
type mappingSearch struct {
	timer clock.Time
	// port is the public port of that socket, or zero until the portal has reported it.
	port uint16
	// index selects the interval in use. The best one is between lower and upper.
	index, lower, upper uint8
	transmissionCount   uint8
	// remainingCheckCount is zero during a search. remainingRoundCount counts the keepalive rounds until the next check.
	remainingCheckCount, remainingRoundCount uint8
}

func (m *mappingSearch) getRefreshInterval() time.Duration {
	return timing.MappingRefreshIntervals[m.index]
}

func (m *mappingSearch) getCandidate() uint8 { return (m.lower + m.upper + 1) / 2 }

// restartTest starts a test at startTime.
func (m *mappingSearch) restartTest(startTime clock.Time) {
	m.timer, m.port, m.transmissionCount = startTime, 0, 0
}

// setBounds records that the best interval is between lower and upper.
func (m *mappingSearch) setBounds(now clock.Time, lower, upper uint8) {
	m.index, m.lower, m.upper = min(max(m.index, lower), upper), lower, upper
	m.restartTest(now)
	if lower != upper {
		return
	}
	m.lower, m.upper, m.timer = 0, longestMappingIndex, now.Add(timing.MappingRetestInterval)
	if m.index > 0 {
		m.timer, m.remainingCheckCount, m.remainingRoundCount = clock.Never, mappingCheckCount, 1
	}
}

// advanceCheck must be called whenever the phone refreshes its mappings. A check's mapping is then idle for as long as those.
func (m *mappingSearch) advanceCheck(now clock.Time, isKeepaliveRound bool) {
	if m.remainingCheckCount == 0 || m.timer != clock.Never {
		return
	}
	if isKeepaliveRound && m.remainingRoundCount > 0 {
		m.remainingRoundCount--
	}
	if m.port != 0 {
		m.timer = now
	} else if isKeepaliveRound {
		m.startCheckIfDue(now)
	}
}

func (m *mappingSearch) startCheckIfDue(now clock.Time) {
	if m.remainingRoundCount == 0 {
		roundInterval := max(m.getRefreshInterval(), timing.KeepaliveInterval)
		m.timer, m.remainingRoundCount = now, uint8((timing.MaxKeepaliveInterval+roundInterval-1)/roundInterval)
	}
}

// completeCheck records that the mapping has survived.
func (m *mappingSearch) completeCheck(now clock.Time) {
	if m.index < longestMappingIndex { // Otherwise a search could find nothing longer, and would interrupt the checks.
		m.remainingCheckCount--
	}
	if m.remainingCheckCount == 0 {
		m.restartTest(now)
		return
	}
	m.restartTest(clock.Never)
	m.startCheckIfDue(now)
}

// getMappingTestDelay returns the time from a handshake to the first test. Most wakes end before a test could.
func (v *portalConnections) getMappingTestDelay() time.Duration {
	if g := &v.phone.registration; g.state == StateLoggingIn && g.pushState != nil {
		return timing.KeepaliveInterval
	}
	return 0
}

// restartMappingSearch returns to the shortest interval, after the NAT has dropped a mapping sooner than it used to.
func (v *portalConnections) restartMappingSearch(now clock.Time) {
	v.mapping = mappingSearch{timer: now, upper: longestMappingIndex}
	v.mappingTimer = now.Add(v.mapping.getRefreshInterval())
}

// handleReply processes a PacketProbeReply, which has arrived at the second socket.
func (m *mappingSearch) handleReply(now clock.Time, roundTrip time.Duration, port uint16) {
	switch {
	case m.transmissionCount == 0:
	case m.port == 0 && port != 0 && m.remainingCheckCount > 0:
		m.port, m.transmissionCount, m.timer = port, 0, clock.Never
	case m.port != 0 && port == 0 && m.remainingCheckCount > 0:
		m.completeCheck(now)
	case m.port == 0 && port != 0:
		// The margin leaves time to repeat a lost keepalive.
		m.port, m.transmissionCount = port, 0
		m.timer = now.Add(timing.MappingRefreshIntervals[m.getCandidate()]*11/10 - roundTrip)
	case m.port != 0 && port == 0:
		m.setBounds(now, m.getCandidate(), m.upper)
	}
}

// advanceMappingSearch tests through the first attachment.
func (v *portalConnections) advanceMappingSearch(now clock.Time) {
	m, a := &v.mapping, &v.attachments[0]
	if now < m.timer {
		return
	}
	m.timer = now.Add(max(v.estimate.getRepairTimeout(), timing.KeepaliveSchedule[0]))
	m.transmissionCount++
	isExhausted := m.transmissionCount > maxMappingProbeCount
	switch {
	case a.unansweredCount > 1:
		// If the portal is silent, the missing reply does not show that the mapping has expired.
		m.restartTest(now.Add(timing.KeepaliveInterval))
	case m.port != 0 && isExhausted && (m.remainingCheckCount > 0 || m.getCandidate() <= m.index):
		v.restartMappingSearch(now)
		v.mappingTimer = now // The mappings that carry calls may have expired too.
	case m.port != 0 && isExhausted:
		m.setBounds(now, m.lower, m.getCandidate()-1)
	case m.port != 0:
		v.sendRequest(a, &access.Request{Kind: access.MessageMappingTest, Port: m.port})
	case isExhausted:
		m.restartTest(now.Add(timing.KeepaliveInterval))
	default:
		probe, send := access.Packet{Kind: access.PacketProbe, ID: a.session.ID}, v.phone.host.config.SendMappingProbe
		if send == nil || !send(v.phone, a.portal, probe.Append(v.phone.host.outbound[0][:0])) {
			m.setBounds(now, defaultMappingIndex, defaultMappingIndex)
		}
	}
}
