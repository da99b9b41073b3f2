package registry

// Release 569f4cb stores no historyID, so the data of a member that it has rebuilt looks like a disk from before a loss of
// data. Only its peers know which release it ran. See journal/bug-second-upgrade-refuses-data.md.

// restoreHistoryID must be called after each hello, before compareHistories. It gives data without an ID that of sender,
// if sender has accepted this member's previous run without one.
func (j *rejoin) restoreHistoryID(sender *peer) {
	switch status := sender.status; {
	case status == nil:
		sender.lacksHistoryID = true
	case status.History == j.store.history:
		sender.lacksHistoryID = false
	case j.store.history == 0 && status.ReceiverLacksHistoryID && status.HasData && status.HasJoined:
		j.store.saveHistory(status.History)
		j.helloTime = distantPast
	}
}
