// Package bridge serves package mobile over JSON messages, so that the SDK can run in a Web Worker.
//
// The host sends requests, {"id", "method", "parameters"}, which run concurrently. The bridge sends {"id", "result"} or
// {"id", "error"} for each, {"event"} for the phone's events, and {"write"} for each change of a record. The host
// confirms a write with the method "completeWrite". client/web/src/channel.ts is the other end.
package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/vanterra/mist/client/mobile"
)

// object is a JSON object.
type object = map[string]any

type request struct {
	ID         int64      `json:"id"`
	Method     string     `json:"method"`
	Parameters parameters `json:"parameters"`
}

// parameters has those of all methods. Package json matches the names without regard to case.
type parameters struct {
	Address, Name, Text, Passphrase string
	IsEnabled, UnlistedOnly         bool
	Count, TimeoutMillis            int32
	// Number identifies a call or a write.
	Number                          int64
	Records                         map[string][]byte
	Message                         []byte
	Endpoint, PublicKey, AuthSecret string
}

// Bridge holds one profile, and its phone.
type Bridge struct {
	send    func(message []byte)
	storage *storage
	profile atomic.Pointer[mobile.Profile]
	phone   atomic.Pointer[phone]
	// eventMutex keeps the events of an outgoing call from preceding the response that announces it.
	eventMutex sync.Mutex
}

// New returns a Bridge that passes its messages to send, from any goroutine.
func New(send func(message []byte)) *Bridge {
	b := &Bridge{send: send}
	b.storage = newStorage(b.sendMessage)
	return b
}

func (b *Bridge) sendMessage(message object) {
	encoded, _ := json.Marshal(message) // Every value is a string, a number or a container of them.
	b.send(encoded)
}

// HandleMessage starts a request. It does not block, as a JavaScript callback must not.
func (b *Bridge) HandleMessage(message []byte) {
	var r request
	err := json.Unmarshal(message, &r)
	go func() {
		if r.Method == "dial" || r.Method == "acceptCallback" {
			b.eventMutex.Lock()
			defer b.eventMutex.Unlock()
		}
		var result any
		if err == nil {
			result, err = b.callMethod(r.Method, &r.Parameters)
		}
		if err != nil {
			b.sendMessage(object{"id": r.ID, "error": object{"code": mobile.GetErrorCode(err.Error()), "message": err.Error()}})
		} else {
			b.sendMessage(object{"id": r.ID, "result": result})
		}
	}()
}

var (
	errNoProfile = errors.New(mobile.ErrorNoIdentity + ": no profile is open")
	errNoPhone   = errors.New(mobile.ErrorClosed + ": no phone is running")
	errNoCall    = errors.New(mobile.ErrorCallEnded + ": the call has ended")
)

func (b *Bridge) callMethod(name string, p *parameters) (any, error) {
	profile, phone := b.profile.Load(), b.phone.Load()
	switch {
	case bridgeMethods[name] != nil:
		return bridgeMethods[name](b, p)
	case profile == nil:
		return nil, errNoProfile
	case name == "startPhone":
		return nil, b.startPhone(profile, p)
	case profileMethods[name] != nil && (phoneMethods[name] == nil || phone == nil || phone.isClosed.Load()):
		return profileMethods[name](profile, p)
	case contactMethods[name] != nil:
		return callContactMethod(profile, contactMethods[name], p)
	case phone == nil:
		return nil, errNoPhone
	case phoneMethods[name] != nil:
		return phoneMethods[name](phone, p)
	case callMethods[name] == nil:
		return nil, fmt.Errorf("method %q does not exist", name)
	}
	if call, exists := phone.calls.Load(p.Number); exists {
		return callMethods[name](call.(*mobile.Call), p)
	}
	return nil, errNoCall
}
