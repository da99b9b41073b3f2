package client

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/turnrest"
)

// savedCredential is the TURN credential with which the next process gathers candidates during its wake.
type savedCredential struct {
	Data []byte `json:"data"`
	// AgeSeconds counts from its arrival to savedRecord.UnixNano. Its expiry is no substitute, because the phone's clock may be wrong.
	AgeSeconds int64 `json:"age_seconds"`
}

// getSavedCredential returns nil if the network has issued none.
func (m *media) getSavedCredential(now clock.Time) *savedCredential {
	if m.credential.Expiry == 0 {
		return nil
	}
	return &savedCredential{codec.Append(nil, m.credential.Transcode), int64(now.Sub(m.credentialTime)/time.Second) + 1}
}

// restoreCredential ignores a damaged credential, and one of a record from the future, whose age is unknown.
func (m *media) restoreCredential(now clock.Time, saved *savedRecord) {
	if saved == nil || saved.TURN == nil {
		return
	}
	var credential turnrest.Credential
	if recordAge := time.Since(time.Unix(0, saved.UnixNano)); recordAge >= 0 && codec.Parse(saved.TURN.Data, credential.Transcode) {
		m.setCredential(now.Add(-recordAge-time.Duration(saved.TURN.AgeSeconds)*time.Second), credential)
	}
}
