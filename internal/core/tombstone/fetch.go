package tombstone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A lighthouse that needs all records fetches them, with one batch per link in flight. Each of these optional fields has no
// value, and is a whole control frame.
const (
	// optionFetch asks a spine for its next batch.
	optionFetch = optionType + 1 + iota
	// optionIncomplete or optionComplete follows that batch.
	optionIncomplete
	optionComplete
)

const (
	// fetchReplyTimeout ends the wait for a spine that is down or cut off.
	fetchReplyTimeout = 3 * time.Second
	// fetchTimeout ends the wait for a spine that never completes. Unrequested batches carry all records in that time.
	fetchTimeout = bucketCount * batchInterval
)

// fetchState is a lighthouse's progress with one spine.
type fetchState struct {
	retryTime, replyDeadline clock.Time
	// replyCount counts optionIncomplete, and checkedReplyCount is its value at the latest FetchRecords.
	replyCount, checkedReplyCount int
	isComplete                    bool
}

// FetchRecords reports whether every spine that replies has returned all its records to this lighthouse. The first call
// starts the transfer, and the caller must repeat it until it returns true.
func (s *Store) FetchRecords(now clock.Time) (isComplete bool) {
	isFirstCall := s.fetchDeadline == clock.Never
	if isFirstCall {
		s.fetchDeadline = now.Add(fetchTimeout)
	}
	if now >= s.fetchDeadline {
		return true
	}
	isComplete = true
	for index := range s.links {
		l := &s.links[index]
		if l.isComplete {
			continue
		}
		hasReplied := l.replyCount != l.checkedReplyCount
		if isFirstCall || hasReplied {
			l.checkedReplyCount, l.replyDeadline = l.replyCount, now.Add(fetchReplyTimeout)
		}
		if hasReplied || (isFirstCall || now >= l.retryTime) && s.sendOption(l, optionFetch) {
			l.retryTime = now.Add(batchInterval)
		}
		isComplete = isComplete && now >= l.replyDeadline
	}
	return isComplete
}

func (s *Store) sendOption(l *link, option byte) bool {
	network := s.environment.Network
	return network.GetPeer(l.neighbor).Connected && network.Send(l.neighbor, wire.ClassControl, clock.Never, []byte{option, 0})
}

// handleFetchFrame returns false unless payload is a request to a spine, or a reply to a lighthouse.
func (s *Store) handleFetchFrame(sender *link, payload []byte) bool {
	switch isSpine := s.self.Level == topology.Spine; {
	case isSpine && codec.HasOption(payload, optionFetch):
		if !s.sendBuckets(sender) {
			break // The lighthouse retries.
		}
		if sender.sentBucketCount < bucketCount {
			s.sendOption(sender, optionIncomplete)
		} else {
			s.sendOption(sender, optionComplete)
		}
	case !isSpine && codec.HasOption(payload, optionComplete):
		sender.isComplete = true
	case !isSpine && codec.HasOption(payload, optionIncomplete):
		// A transfer has at most bucketCount replies, but starts again on each new link.
		if s.fetchDeadline != clock.Never && sender.replyCount < 4*bucketCount {
			sender.replyCount, sender.receivedCount = sender.replyCount+1, 0
			s.sendOption(sender, optionFetch)
		}
	default:
		return false
	}
	return true
}
