package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// profileReader is a Phone's view of its Profile. It has no method that writes.
type profileReader interface {
	getPrivateKey() identity.PrivateKey
	readCertificate() (identity.Certificate, error)
	readBootstrap() ([]byte, error)
	readPortalLinks() ([]byte, error)
	isWiped() bool
}

// profileWriter receives all that a Phone saves.
type profileWriter interface {
	writeState(state deviceState) error
	writeDirectory(encoded []byte) error
	writeCertificate(certificate *identity.Certificate) error
	installBootstrap(contents []byte) error
	addPortalLink(text string) error
	removePortalLinks() error
	io.Closer
}

// profileOwner is the only writer of stateFileName. It holds the profile's lock, so a profile has at most one.
// See journal/profile-owner.md.
type profileOwner struct {
	io.Closer
	profile *Profile
	// device is that of the state that loadState has returned.
	device uint64
}

// acquireProfile fails with ErrProfileInUse if the profile has an owner. It completes a change of the profile's network.
func acquireProfile(profile *Profile) (*profileOwner, error) {
	lock, err := profile.storage.Lock()
	if err != nil {
		return nil, err
	}
	owner := &profileOwner{Closer: lock, profile: profile}
	if err := owner.removeFormerNetwork(); err != nil {
		return nil, errors.Join(err, owner.Close())
	}
	return owner, nil
}

// loadState creates a state if the profile has none, or that of another identity, whose resumption secret would register that identity.
func (o *profileOwner) loadState() (deviceState, error) {
	contents, err := o.profile.readFile(stateFileName, fs.ErrNotExist)
	if errors.Is(err, fs.ErrNotExist) {
		return o.createState(false)
	} else if err != nil {
		return deviceState{}, err
	}
	switch state, err := parseState(contents); {
	case errors.Is(err, errStateErased):
		return o.createState(state.Address == o.profile.privateKey.GetID().String())
	case err != nil:
		return state, addLocation(o.profile.storage, stateFileName, err)
	case state.Address != "" && state.Address != o.profile.privateKey.GetID().String():
		return o.createState(false)
	default:
		o.device = state.Device
		return state, nil
	}
}

func (o *profileOwner) createState(hasLostDevice bool) (deviceState, error) {
	o.device = crypt.NewRandom().Uint64() | 1
	state := deviceState{Version: stateVersion, Device: o.device, HasLostDevice: hasLostDevice}
	return state, o.writeState(state)
}

// writeState refuses a state that does not derive from the result of loadState.
func (o *profileOwner) writeState(state deviceState) error {
	if state.Version != stateVersion || state.Device == 0 || state.Device != o.device {
		return fmt.Errorf("refused to replace %s: the new state has another format version or device ID", stateFileName)
	}
	state.Address = o.profile.privateKey.GetID().String()
	contents, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return o.profile.storage.replaceRecord(stateFileName, append(contents, '\n'))
}

func (o *profileOwner) writeDirectory(encoded []byte) error {
	return o.profile.storage.Write(directoryFileName, encoded)
}

func (o *profileOwner) writeCertificate(certificate *identity.Certificate) error {
	return o.profile.storage.Write(membershipFileName, membership.EncodeCertificate(certificate))
}

func (o *profileOwner) installBootstrap(contents []byte) error {
	return o.profile.InstallBootstrap(contents)
}

func (o *profileOwner) addPortalLink(text string) error { return o.profile.AddPortalLink(text) }
func (o *profileOwner) removePortalLinks() error        { return o.profile.RemovePortalLinks() }

// enrollmentResult is the profileWriter of a phone that only requests a certificate. The profile's owner saves what it holds.
type enrollmentResult struct {
	// encodedDirectory is nil unless the phone has downloaded one.
	encodedDirectory []byte
	certificate      identity.Certificate
	block            savedBlock
}

func (r *enrollmentResult) writeState(state deviceState) error {
	r.block = state.Block
	return nil
}

func (*enrollmentResult) installBootstrap([]byte) error { return errors.ErrUnsupported }
func (*enrollmentResult) addPortalLink(string) error    { return errors.ErrUnsupported }
func (*enrollmentResult) removePortalLinks() error      { return errors.ErrUnsupported }

func (r *enrollmentResult) writeDirectory(encoded []byte) error {
	r.encodedDirectory = encoded
	return nil
}

func (r *enrollmentResult) writeCertificate(certificate *identity.Certificate) error {
	r.certificate = *certificate
	return nil
}

func (*enrollmentResult) Close() error { return nil }
