package pushgateway

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxSecretCount bounds each generation of a secretCache at about 40 MiB. It holds 8,000 new tokens a second.
const maxSecretCount = 1 << 17

// tokenDigest is the SHA-256 of a whole sealed token, so no other token can get its secrets.
type tokenDigest [sha256.Size]byte

// tokenSecrets holds the results of the public-key operations of a push. Neither shows the subscription without its token.
type tokenSecrets struct {
	tokenKey crypt.LayerKey
	message  messageSecret
}

// secretCache spares the repetitions of a push all public-key operations. The zero value is empty, and is safe for concurrent use.
type secretCache struct {
	mutex             sync.Mutex
	current, previous map[tokenDigest]tokenSecrets
	rotationTime      time.Time
}

// getSecrets does not extend the life of an entry, so a phone that is called without pause still gets new keys.
func (c *secretCache) getSecrets(now time.Time, digest tokenDigest) (secrets tokenSecrets, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lateness := now.Sub(c.rotationTime); lateness >= timing.PushSecretLifetime {
		c.current, c.previous, c.rotationTime = map[tokenDigest]tokenSecrets{}, nil, now.Add(timing.PushSecretLifetime)
	} else if lateness >= 0 {
		c.current, c.previous, c.rotationTime = map[tokenDigest]tokenSecrets{}, c.current, c.rotationTime.Add(timing.PushSecretLifetime)
	}
	if secrets, isFound = c.current[digest]; !isFound {
		secrets, isFound = c.previous[digest]
	}
	return secrets, isFound
}

// addSecrets must follow a getSecrets.
func (c *secretCache) addSecrets(digest tokenDigest, secrets tokenSecrets) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.current) < maxSecretCount {
		c.current[digest] = secrets
	}
}
