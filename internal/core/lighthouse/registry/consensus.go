package registry

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vanterra/mist/internal/protocol/clock"
)

const (
	// quorumCheckTickCount is the number of heartbeat retransmissions after which a leader that has
	// heard from no quorum steps down.
	quorumCheckTickCount = 8
	maxInflightAppends   = maxUncommittedBatchCount
	maxInflightSize      = maxUncommittedSize
)

// consensus connects etcd/raft to the store and to the other members.
type consensus struct {
	group *group
	store *store
	// raft is nil until the replica has joined.
	raft *raft.RawNode
	// snapshotTime is when the latest snapshot replaced the log.
	snapshotTime clock.Time
	// minAcknowledgedIndex is the last entry that came with a snapshot. The leader's log may lack the earlier ones, so an
	// acknowledgment of only those would make it start another snapshot.
	minAcknowledgedIndex uint64
}

func (c *consensus) isStarted() bool { return c.raft != nil }

// start makes the replica a follower that has already spent its vote in term.
//
// Only a leader is ever ticked. etcd/raft draws its election timeout from crypto/rand, so an election
// decides when to campaign.
func (c *consensus) start(term uint64) error {
	c.store.state.Term = max(c.store.state.Term, term)
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        selfRaftID,
		Storage:                   raftStorage{c.store.log, c.store},
		Applied:                   c.store.state.AppliedIndex,
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckTickCount,
		PreVote:                   true,
		CheckQuorum:               true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             uint64(chunkSize),
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightSize,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return fmt.Errorf("start Raft: %w", err)
	}
	c.raft = rawNode
	return nil
}

// appendToLog stores what a MsgStorageAppend holds. Votes and acknowledgments of entries, also the
// leader's own, wait for the disk. MsgStorageAppendResp does not: it only lets Raft apply the entries
// once they commit, and they are then durable on a majority. One slow disk thus delays no commit.
func (c *consensus) appendToLog(now clock.Time, message *raftpb.Message) {
	if message.GetSnapshot().GetMetadata().GetIndex() != 0 {
		c.snapshotTime = now
	}
	c.store.saveRaftState(message.GetTerm(), message.GetSnapshot().GetMetadata(), message.GetEntries())
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			c.deliverMessages(now, response)
		} else {
			c.store.runWhenDurable(now, func(now clock.Time) { c.deliverMessages(now, response) })
		}
	}
}

func (c *consensus) deliverMessages(now clock.Time, messages ...*raftpb.Message) {
	for _, message := range messages {
		switch peer := c.group.getRaftPeer(message.GetTo()); {
		case peer == nil:
			_ = c.raft.Step(message) // Raft accepts its own messages.
		case message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() != 0 && message.GetIndex() < c.minAcknowledgedIndex:
		default:
			c.group.send(now, peer, kindRaft, func(buffer []byte) []byte { return appendRaftMessage(buffer, message) })
		}
	}
}

// resetProgress makes a leader forget which entries peer has acknowledged. etcd/raft never lowers a follower's
// Match, but starts it from zero when the follower is added. The configuration in between has a quorum that
// is also a quorum of the whole group.
func (c *consensus) resetProgress(peer *peer) {
	for _, changeType := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
		c.raft.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(peer.getRaftID())})
	}
}

// visitFollowers calls visit with a leader's progress of each peer.
func (c *consensus) visitFollowers(visit func(*peer, tracker.Progress)) {
	c.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := c.group.getRaftPeer(raftID); peer != nil {
			visit(peer, progress)
		}
	})
}

// getOldestNeededIndex returns the last entry that a leader may compact without making a healthy follower
// need another snapshot.
func (c *consensus) getOldestNeededIndex() uint64 {
	index := c.store.state.AppliedIndex
	c.visitFollowers(func(peer *peer, progress tracker.Progress) {
		switch {
		case !peer.link.isHealthy:
		case progress.State == tracker.StateReplicate:
			index = min(index, progress.Match)
		case progress.State == tracker.StateSnapshot:
			index = min(index, progress.PendingSnapshot)
		default:
			index = min(index, progress.Next-1)
		}
	})
	return index
}
