package router

import (
	"bytes"
	"os"
	"slices"
	"sync"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// issuerCheckpointFile is in a lighthouse's bundle directory. It holds an issuerKeyID and an enrollment.Checkpoint.
const issuerCheckpointFile = "issuer.checkpoint"

// issuerKeyID identifies a channel key. A new key invalidates all codes, and may belong to a new database.
type issuerKeyID [8]byte

func getIssuerKeyID(channelKey crypt.LayerKey) issuerKeyID {
	derived := channelKey.Derive("checkpoint key ID", nil)
	return issuerKeyID(derived[:])
}

// issuerCheckpoint holds the issuer's latest checkpoint.
type issuerCheckpoint struct {
	mutex      sync.Mutex
	keyID      issuerKeyID
	checkpoint enrollment.Checkpoint
	// fileMutex serializes saveFile, and guards savedContents.
	fileMutex     sync.Mutex
	savedContents []byte
}

// loadFile ignores a missing or damaged file, because the other lighthouses have a copy and the issuer verifies it.
func (c *issuerCheckpoint) loadFile(path string) {
	if contents, _ := os.ReadFile(path); len(contents) == len(c.keyID)+len(c.checkpoint) {
		c.keyID, c.checkpoint, c.savedContents = issuerKeyID(contents), enrollment.Checkpoint(contents[len(c.keyID):]), contents
	}
}

func (c *issuerCheckpoint) saveFile(path string) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.mutex.Lock()
	contents, isEmpty := slices.Concat(c.keyID[:], c.checkpoint[:]), c.checkpoint == enrollment.Checkpoint{}
	c.mutex.Unlock()
	if isEmpty || bytes.Equal(contents, c.savedContents) {
		return nil
	}
	err := textfile.WritePrivate(path, contents)
	if err == nil {
		c.savedContents = contents
	}
	return err
}

func (c *issuerCheckpoint) getCheckpoint(channelKey crypt.LayerKey) enrollment.Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keyID != getIssuerKeyID(channelKey) {
		return enrollment.Checkpoint{}
	}
	return c.checkpoint
}

// recordCheckpoint keeps the later one of received and the held checkpoint. In a reply to a ping, received replaces
// the presented checkpoint in any case, because the issuer has checked that one: it may have been damaged.
func (c *issuerCheckpoint) recordCheckpoint(channelKey crypt.LayerKey, presented, received enrollment.Checkpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keyID := getIssuerKeyID(channelKey)
	if received != (enrollment.Checkpoint{}) && (keyID != c.keyID || presented == c.checkpoint || received.GetSequence() > c.checkpoint.GetSequence()) {
		c.keyID, c.checkpoint = keyID, received
	}
}
