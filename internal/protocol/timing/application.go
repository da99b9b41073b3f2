package timing

import "time"

// The SDK and its application.
const (
	// ReportAcknowledgmentWait is how long after a report a closing phone waits for the application's acknowledgment. It covers
	// a write to a database, and is below CloseTimeout.
	ReportAcknowledgmentWait = 250 * time.Millisecond
	// ChannelPollInterval is how often that phone checks whether the application has read the report.
	ChannelPollInterval = 10 * time.Millisecond
)
