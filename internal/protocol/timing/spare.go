package timing

// SpareSyncInterval separates the disk syncs of a follower whose acknowledgments come too late for any commit. It delays
// the commits that are in progress when the other follower fails by at most this much.
const SpareSyncInterval = 4 * ProposalInterval
