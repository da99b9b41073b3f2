package registry

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A follower that gets a snapshot also gets the entries that commit meanwhile, and holds them outside Raft's log until the snapshot is complete.
// The next leader then needs only the latest entries to continue, which it has even after a restart.

const (
	// optionSnapshotProgress precedes every frame between members. It holds the sender's snapshotProgress, or nothing if that is zero.
	optionSnapshotProgress = codec.OptionBit | 0x02
	// progressInterval separates two kindSnapshotProgress messages, whose entries have at most maxProgressSize bytes unless there is only one.
	progressInterval = timing.ReplicationRetryInterval
	maxProgressSize  = uint64(4 * chunkSize)
	// progressTimeout is how long a follower holds entries that no leader extends. They may have records that the group has erased since.
	progressTimeout = 2 * time.Minute
)

// snapshotCursor is the start of the rows and of the inboxes that a follower lacks.
type snapshotCursor struct {
	RowPrefix uint64
	InboxKey  inbox.Key
}

// snapshotProgress states that a follower has durably stored everything before Cursor as of Base or later, and holds the entries from there to Last.
type snapshotProgress struct {
	Base, Last logPosition
	Cursor     snapshotCursor
}

// progressHeader precedes the raftpb.MsgApp of a kindSnapshotProgress message.
type progressHeader struct {
	Base   logPosition
	Cursor snapshotCursor
}

// snapshotReceiver is a follower's side of a snapshot. Its zero value holds none.
type snapshotReceiver struct {
	progress   snapshotProgress
	entries    []*raftpb.Entry
	size       int
	expiryTime clock.Time
}

func (s *snapshotReceiver) appendOption(buffer []byte) []byte {
	if s.progress.Base.Index == 0 {
		return codec.AppendOption(buffer, optionSnapshotProgress, nil)
	}
	return codec.AppendOption(buffer, optionSnapshotProgress, appendFixed(nil, &s.progress))
}

// findSnapshotProgress returns nil if the sender of payload takes no kindSnapshotProgress.
func findSnapshotProgress(payload []byte) *snapshotProgress {
	switch value, isFound := codec.FindOption(payload, optionSnapshotProgress); {
	case !isFound:
		return nil
	case len(value) == 0:
		return &noSnapshotProgress
	default:
		progress, _ := parseExact[snapshotProgress](value)
		return &progress
	}
}

// noSnapshotProgress is never modified.
var noSnapshotProgress snapshotProgress

func (s *snapshotReceiver) discard() {
	for _, entry := range s.entries {
		clear(entry.GetData())
	}
	*s = snapshotReceiver{}
}

// advance discards a snapshot that has expired, or whose base the log has passed. It returns when it must run again.
func (s *snapshotReceiver) advance(now clock.Time, appliedIndex uint64) clock.Time {
	if now >= s.expiryTime || appliedIndex >= s.progress.Base.Index {
		s.discard()
		return clock.Never
	}
	return s.expiryTime
}

// addEntries processes a kindSnapshotProgress message. It discards the snapshot if its entries exceed maxSize.
func (s *snapshotReceiver) addEntries(now clock.Time, header *progressHeader, message *raftpb.Message, maxSize int) {
	if header.Base != s.progress.Base {
		if message.GetIndex() != header.Base.Index {
			return
		}
		s.discard()
		s.progress.Base, s.progress.Last = header.Base, header.Base
	}
	s.progress.Cursor, s.expiryTime = header.Cursor, now.Add(progressTimeout)
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() != s.progress.Last.Index+1 {
			clear(entry.GetData())
			continue
		}
		s.entries, s.size = append(s.entries, entry), s.size+getEntrySize(entry)
		s.progress.Last = logPosition{entry.GetTerm(), entry.GetIndex()}
	}
	if s.size > maxSize {
		s.discard()
	}
}

// handleSnapshotProgress answers with a hello, whose frame reports the new progress.
func (r *Replica) handleSnapshotProgress(now clock.Time, peer *peer, body []byte) error {
	header, encoded, err := parseFixed[progressHeader](body)
	if err != nil {
		return err
	}
	message, err := parseRaftMessage(encoded)
	if err != nil || message.GetType() != raftpb.MsgApp {
		return errMalformed
	}
	if r.leadership == nil && message.GetTerm() >= r.store.state.Term {
		r.snapshot.addEntries(now, &header, message, maxLogSize+r.inboxLimits.MaxSize)
		peer.requestHello(false)
	}
	return nil
}

// installSnapshot passes a raftpb.MsgSnap to Raft, and then the entries that are held for it, as if its sender had sent them again.
func (r *Replica) installSnapshot(now clock.Time, message *raftpb.Message) error {
	held, metadata := r.snapshot, message.GetSnapshot().GetMetadata()
	if held.progress.Base != (logPosition{metadata.GetTerm(), metadata.GetIndex()}) || message.GetTerm() < r.store.state.Term {
		return r.consensus.raft.Step(message)
	}
	r.consensus.minAcknowledgedIndex = held.progress.Last.Index
	err := r.consensus.raft.Step(message)
	r.processRaftOutput(now)
	previous := held.progress.Base
	if err != nil || r.store.getPosition(previous.Index) != previous {
		r.consensus.minAcknowledgedIndex = 0
		return err
	}
	r.snapshot = snapshotReceiver{} // The log owns the entries from here on.
	for entries := held.entries; len(entries) > 0 && err == nil; {
		count := 1
		for size := getEntrySize(entries[0]); count < len(entries) && size < maxInflightSize; count++ {
			size += getEntrySize(entries[count])
		}
		last := logPosition{entries[count-1].GetTerm(), entries[count-1].GetIndex()}
		err = r.consensus.raft.Step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: message.From, To: message.To, Term: message.Term,
			LogTerm: new(previous.Term), Index: new(previous.Index), Entries: entries[:count:count], Commit: new(last.Index),
		})
		r.processRaftOutput(now)
		entries, previous = entries[count:], last
	}
	return err
}
