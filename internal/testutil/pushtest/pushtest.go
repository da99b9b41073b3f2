// Package pushtest is a Web Push service and its user agents, for tests.
package pushtest

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/vanterra/mist/internal/lab/pushservice"
)

// Service listens on loopback. A message that violates RFC 8030, RFC 8291 or RFC 8292 fails the test.
type Service struct {
	*httptest.Server
	// subscriptions maps a path to its *Subscription.
	subscriptions sync.Map
}

// Subscription has the fields of a client.PushSubscription.
type Subscription struct {
	Endpoint, PublicKey, AuthSecret string
	// Messages delivers the plaintexts.
	Messages chan string
	// IsGone makes the service respond with 410. Refusals has a value after the first such response.
	IsGone   atomic.Bool
	Refusals chan struct{}

	validator  *pushservice.Validator
	privateKey *ecdh.PrivateKey
	authSecret []byte
}

// Start returns a service that is closed with the test.
func Start(tb testing.TB) *Service {
	s := new(Service)
	s.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := s.deliverMessage(request)
		writer.WriteHeader(status)
		if status != http.StatusCreated && status != http.StatusGone {
			tb.Errorf("the push service responded with status %d to a request with the header %v", status, request.Header)
		}
	}))
	tb.Cleanup(s.Close)
	return s
}

// Subscribe returns a subscription that accepts only messages that are signed with vapidKey.
func (s *Service) Subscribe(vapidKey string) *Subscription {
	key, err := ecdh.P256().GenerateKey(rand.Reader)
	if err != nil {
		panic(err)
	}
	path, authSecret, encode := "/"+rand.Text(), []byte(rand.Text()[:16]), base64.RawURLEncoding.EncodeToString
	subscription := &Subscription{
		Endpoint: s.URL + path, PublicKey: encode(key.PublicKey().Bytes()), AuthSecret: encode(authSecret), Messages: make(chan string, 64),
		Refusals:  make(chan struct{}, 1),
		validator: &pushservice.Validator{Origin: s.URL, VAPIDKey: vapidKey}, privateKey: key, authSecret: authSecret,
	}
	s.subscriptions.Store(path, subscription)
	return subscription
}

func (s *Service) deliverMessage(request *http.Request) (status int) {
	value, _ := s.subscriptions.Load(request.URL.Path)
	subscription, exists := value.(*Subscription)
	if !exists {
		return http.StatusNotFound
	}
	if subscription.IsGone.Load() {
		select {
		case subscription.Refusals <- struct{}{}:
		default:
		}
		return http.StatusGone
	}
	body, status := subscription.validator.ReadMessage(request)
	if status != http.StatusCreated {
		return status
	}
	plaintext, isValid := pushservice.DecryptMessage(body, subscription.privateKey, subscription.authSecret)
	if !isValid {
		return http.StatusUnprocessableEntity
	}
	subscription.Messages <- string(plaintext)
	return http.StatusCreated
}
