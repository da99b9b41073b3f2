package registry

// memberStatus describes the sender of a frame between members.
type memberStatus struct {
	History historyID
	// VersionFloor is group.versionFloor.
	VersionFloor uint64
	// WallTime is the sender's floorClock, in Unix seconds.
	WallTime uint32
	// RecoveryTime is durableState.RecoveryTime.
	RecoveryTime uint32
	// HasData is false for an empty store, HasJoined is set once Raft runs, and IsForced is durableState.IsForced.
	HasData, HasJoined, IsForced bool
	// IsClockContradicted is node.ClockDispute.IsContradicted.
	IsClockContradicted bool
	// IsReceiverSpare is a leader's peer.isSpare.
	IsReceiverSpare bool
	// IsReceiverDemoted is demotion.isDemotedByThird for the receiver.
	IsReceiverDemoted bool
	// ExpectedDelay is the mean wait of the sender's input if it leads. See starvation.go.
	ExpectedDelay delayMilliseconds
	IdlePercent   idlePercent
}

func (g *group) buildStatus() memberStatus {
	return memberStatus{
		History:             g.store.history,
		VersionFloor:        g.versionFloor,
		WallTime:            uint32(g.floorClock.readTime().Unix()),
		RecoveryTime:        g.store.state.RecoveryTime,
		HasData:             !g.store.isEmpty(),
		HasJoined:           g.hasJoined,
		IsForced:            g.store.state.IsForced,
		IsClockContradicted: g.isClockContradicted(),
		ExpectedDelay:       g.expectedDelay,
		IdlePercent:         g.readIdlePercent(),
	}
}

func (g *group) isClockContradicted() bool {
	return g.environment.Network.GetClockDispute().IsContradicted
}
