package timing

import "time"

// The timers of the rows in which lighthouse groups record revocations, and spent and canceled invitation codes.
const (
	// IssuerPollInterval separates a leader's polls of the issuer, each of which also makes the issuer retransmit its rows.
	IssuerPollInterval = time.Second
	// IssuerPollLifetime is how long the issuer sends rows to the source of a poll.
	IssuerPollLifetime = 4 * IssuerPollInterval
	// IssuerCoverageTimeout is how long a slot may lack a polling leader before the issuer reports that. It outlasts an election.
	IssuerCoverageTimeout = 10 * time.Second
	// IssuerStallTimeout is how long the issuer may wait for its database before it reports a storage error. A transaction takes milliseconds.
	IssuerStallTimeout = 15 * time.Second
	// CancellationTimeout bounds the time for which `mist issuer cancel` waits without any commit.
	CancellationTimeout = 20 * time.Second
	// CodeRowMargin is how long a row outlasts its code, so that clocks which are ahead by less erase no row of a valid code.
	CodeRowMargin = 30 * 24 * time.Hour
	// RowExpiryScanInterval separates a replica's searches for expired rows.
	RowExpiryScanInterval = time.Hour
	// RevocationImportInterval separates two steps of a leader's pass over its revocation list.
	RevocationImportInterval = 10 * time.Millisecond
	// ListCommitTimeout bounds the wait of `mist router submit` for the commit of a revocation list, with ListCommitTimePerMiB for
	// each MiB of the file. That allows 200 ms for each commit of 512 entries, and the transfer.
	ListCommitTimeout    = 30 * time.Second
	ListCommitTimePerMiB = 30 * time.Second
	// SubmissionLinkTimeout is how long a submission waits for a new router to get its first update from a neighbor.
	SubmissionLinkTimeout = 5 * time.Second
)
