// Package timing holds every protocol timer. timing_test.go states the ordering constraints between
// them.
package timing

import "time"

// Timers that the promises depend on.
const (
	// FrameLifetime bounds the time from a message's transmission to its delivery.
	FrameLifetime = 5 * time.Second
	// ReadLease is how long a replica may route invites after it requested a Raft read index.
	ReadLease = 3 * time.Second
	// MaxAttempt bounds a call attempt, and therefore an invite's age.
	MaxAttempt = 120 * time.Second
	// FenceMargin covers the drift of the caller's and callee's clocks over MaxAttempt.
	FenceMargin = 500 * time.Millisecond
)

// Attachments.
const (
	// KeepaliveInterval is the longest time that a phone leaves an attachment idle.
	KeepaliveInterval = 25 * time.Second
	// AttachmentSweepInterval is the resolution at which a portal tracks idle attachments.
	AttachmentSweepInterval = 30 * time.Second
	// AttachmentTimeout is how long a portal keeps an attachment that sends nothing.
	AttachmentTimeout = 120 * time.Second
	// CookieLifetime is the period of a portal's handshake cookies.
	CookieLifetime = 30 * time.Second
)

// Router links.

// Replication.

// Phone registration.

// Calls.

// Admission.
