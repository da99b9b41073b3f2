package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// handleCodeRows reports whether sealed is a message with rows that the issuer proposes.
func (l *Lighthouse) handleCodeRows(sealed []byte) bool {
	var message enrollment.RowMessage
	if l.view.Issuer == nil || !message.Open(sealed, l.view.Issuer.ChannelKey, crypt.Downlink) {
		return false
	}
	for index := range message.Rows {
		l.replica.SubmitCodeRow(&message.Rows[index])
	}
	return true
}

// advanceCodeRows makes a leader report its committed rows and poll the issuer, which knows no lighthouse's address otherwise.
// It returns when it must run again.
func (l *Lighthouse) advanceCodeRows(now clock.Time) clock.Time {
	if l.view.Issuer == nil || l.issuer.send == nil || !l.replica.IsLeader() {
		return clock.Never
	}
	for rows := range slices.Chunk(l.replica.TakeCommittedCodeRows(), enrollment.MaxCodeRowCount) {
		l.sendRowMessage(&enrollment.RowMessage{Rows: rows})
	}
	if now >= l.issuer.pollTime {
		l.issuer.pollTime = now.Add(timing.IssuerPollInterval)
		slots := new(enrollment.SlotSet)
		for slot := range topology.SlotCount {
			if l.servesSlot(slot) {
				slots.Add(slot)
			}
		}
		l.sendRowMessage(&enrollment.RowMessage{Slots: slots})
	}
	return l.issuer.pollTime
}

// sendRowMessage ignores a failure, because the next poll makes the issuer repeat its rows.
func (l *Lighthouse) sendRowMessage(message *enrollment.RowMessage) {
	l.issuer.send(l.view.Issuer.Address, message.Seal(l.view.Issuer.ChannelKey, crypt.Uplink))
}
