package sipgateway

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const stateFileVersion = 1

// stateRecordNames hold the same contents. The first that is intact counts.
var stateRecordNames = []string{client.SIPStateRecord, client.SIPStateCopyRecord}

var errPasswordChanged = errors.New("the password has changed")

// stateFile is what the gateway needs after a restart.
type stateFile struct {
	Version int `json:"version"`
	// PasswordHash makes a change of password revoke the bindings.
	PasswordHash string          `json:"password_hash"`
	Bindings     []storedBinding `json:"bindings"`
	storedCall
}

type storedBinding struct {
	Contact  storedURI     `json:"contact"`
	Flow     endpoint.Flow `json:"flow"`
	CallID   string        `json:"call_id"`
	Sequence uint32        `json:"cseq"`
	// Expiry is wall-clock time, because the monotonic clock restarts with the device.
	Expiry time.Time `json:"expiry"`
}

// storedURI is a URI with its header parameters, stored in the syntax of a Contact header.
type storedURI sip.ContactHeader

func (u storedURI) MarshalText() ([]byte, error) {
	return []byte((*sip.ContactHeader)(&u).Value()), nil
}

func (u *storedURI) UnmarshalText(text []byte) error {
	contact, err := endpoint.ParseContact(string(text))
	*u = storedURI(*contact)
	return err
}

// saveState continues after a failure, because a full disk must not make the user unreachable.
func (g *Gateway) saveState() {
	g.saveMutex.Lock()
	defer g.saveMutex.Unlock()
	savedCount := g.countPendingRegistrations()
	defer g.confirmRegistrations(savedCount)
	now, file := clock.Now(), stateFile{Version: stateFileVersion, PasswordHash: hashPassword(g.config.Password), storedCall: g.calls.listStoredCalls()}
	for _, b := range g.registrar.listBindings(now) {
		file.Bindings = append(file.Bindings, storedBinding{storedURI(*b.contact), b.flow, b.callID, b.sequence, time.Now().Add(b.expiry.Sub(now)).UTC()})
	}
	contents, err := json.Marshal(file)
	if err == nil {
		for _, name := range stateRecordNames {
			err = errors.Join(err, g.config.Storage.Write(name, append(contents, '\n')))
		}
	}
	if err != nil {
		g.config.Logger.Warn("the registrations will not survive a restart of the gateway", "error", err)
	}
}

// saveChanges keeps the disk out of the goroutines of the calls and the sockets.
func (g *Gateway) saveChanges(ctx context.Context) {
	for {
		select {
		case <-g.calls.dialogsChanged:
			g.saveState()
		case <-g.bindingsChanged:
			g.saveState()
		case <-ctx.Done():
			return
		}
	}
}

// loadState continues if it can read neither record, because softphones register again.
func (g *Gateway) loadState() {
	var file stateFile
	for _, name := range stateRecordNames {
		contents, err := g.config.Storage.Read(name)
		if err == nil {
			file, err = parseState(textfile.Normalize(contents), g.config.Password)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			g.config.Logger.Warn("cannot restore the registrations from this file", "file", name, "error", err)
		}
		if err == nil || errors.Is(err, errPasswordChanged) {
			break
		}
	}
	g.registrar.setBindings(file.listBindings(clock.Now()))
	g.interruptedCalls = file.storedCall
}

func parseState(contents []byte, password string) (file stateFile, err error) {
	switch err := json.Unmarshal(contents, &file); {
	case err != nil:
		return stateFile{}, err
	case file.Version != stateFileVersion:
		return stateFile{}, fmt.Errorf("format version is %d, expected %d", file.Version, stateFileVersion)
	case file.PasswordHash != hashPassword(password) && len(file.Bindings) > 0:
		return stateFile{storedCall: file.storedCall}, errPasswordChanged
	default:
		return file, nil
	}
}

func (f *stateFile) listBindings(now clock.Time) (bindings []binding) {
	for _, stored := range f.Bindings {
		if lifetime := min(time.Until(stored.Expiry), timing.SIPRegistrationLifetime); lifetime > 0 && stored.Flow.Address.IsValid() {
			bindings = append(bindings, binding{new(sip.ContactHeader(stored.Contact)), stored.Flow, stored.CallID, stored.Sequence, now.Add(lifetime), false})
		}
	}
	return bindings
}

func hashPassword(password string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("mist sip state\x00"+password)))
}
