package signaling

import (
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

// Refresh states a phone's acknowledged binding, so that a group which has lost it can restore it. Only a
// superseded phone gets a reply, so no portal can tell whether the group was up, down or empty.
type Refresh struct {
	Version, Tenure, Device, Incarnation uint64
	// Key is the binding's phone-lighthouse key.
	Key crypt.LayerKey
}

func (r *Refresh) transcode(c *codec.Codec) {
	codec.Uint64(c, &r.Version)
	codec.Uint64(c, &r.Tenure)
	codec.Uint64(c, &r.Device)
	codec.Uint64(c, &r.Incarnation)
	c.Array(r.Key[:])
	c.Require(r.Tenure != 0 && r.Tenure <= r.Version && r.Device != 0 && r.Incarnation != 0)
}

// Append appends the encoding to destination.
func (r *Refresh) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Refresh) Parse(source []byte) bool {
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}

// DeriveRefreshKey returns the key that seals a Refresh, from the secret of DeriveResumeSecret.
func DeriveRefreshKey(secret *crypt.LayerKey) crypt.LayerKey {
	return secret.Derive("refresh key", nil)
}
