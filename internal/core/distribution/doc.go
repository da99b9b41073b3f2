// Package distribution spreads signed documents from any router to all others, and tells each router when
// the next stage of a new topology is safe.
//
// Neighbors announce the versions that they hold. A holder offers a document to a few neighbors at a time,
// and each downloads it from one source, so it reaches every router about once. All state here is soft:
// a restarted router learns it again from its neighbors.
//
// # The steps of an update
//
// An update is a signed manifest of blocks. Neighbors announce their versions in control frames, and a router
// downloads it from one of them, verifying each block. Spines and lighthouses store all of it, a region only its part.
// Transfers use about 4 Mbit/s of an uplink, less under backlog. Each bundle is encrypted to its router, and its
// secrets also under a chain key that installing erases.
//
// Routers then count rounds with their neighbors. Once all have the new keys, they use them and the new directory,
// from the lighthouses down. Two minutes later they erase the old keys, even if another update has arrived. This needs half of the spines and half of the
// lighthouses, and ignores a neighbor that lags for over a minute. The core counts only its own routers. A region with a home needs
// those of either the core or the home, so it completes an update that is submitted there during a cut.
//
// The leader of each lighthouse group announces the revocation list that its group has committed. A router that holds that list
// announces it in turn once all groups have, which is how `mist router submit` learns of the commit. It separately announces the
// list that all groups on its side of a cut have committed. Each report names its list by a digest, because two lists can have one version.
package distribution
