package push

import (
	"crypto/ecdh"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// ErrUnlistedService means that the operator has not listed the service of a subscription.
var ErrUnlistedService = errors.New("the network does not list the subscription's push service")

// Subscription is a push token (RFC 8030 and RFC 8291). It names a person, so no error quotes it.
type Subscription struct {
	Endpoint string
	// PublicKey is an uncompressed P-256 point.
	PublicKey  [65]byte
	AuthSecret [16]byte
}

// ParseSubscription decodes the fields of a PushSubscription. The keys are in either base64 alphabet.
func ParseSubscription(endpoint, publicKey, authSecret string) (*Subscription, error) {
	s := &Subscription{Endpoint: endpoint}
	if !decodeKey(s.PublicKey[:], publicKey) {
		return nil, fmt.Errorf("the subscription's p256dh key is not %d bytes in base64", len(s.PublicKey))
	}
	if !decodeKey(s.AuthSecret[:], authSecret) {
		return nil, fmt.Errorf("the subscription's auth secret is not %d bytes in base64", len(s.AuthSecret))
	}
	return s, nil
}

func decodeKey(destination []byte, text string) bool {
	decoded, err := base64.RawURLEncoding.DecodeString(strings.NewReplacer("+", "-", "/", "_").Replace(strings.TrimRight(text, "=")))
	copy(destination, decoded)
	return err == nil && len(decoded) == len(destination)
}

// FindService validates s, and returns the index of its push service in services.
func (s *Subscription) FindService(services []string) (int, error) {
	if len(s.Endpoint) > MaxEndpointSize {
		return 0, fmt.Errorf("the subscription's endpoint has %d bytes, the limit is %d", len(s.Endpoint), MaxEndpointSize)
	}
	if _, err := ecdh.P256().NewPublicKey(s.PublicKey[:]); err != nil {
		return 0, errors.New("the subscription's p256dh key is not a P-256 point")
	}
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || endpoint.User != nil || !hostPattern.MatchString(endpoint.Host) {
		return 0, errors.New("the subscription's endpoint is not a URL with a host and without user information")
	}
	origin := NormalizeOrigin(endpoint.Scheme + "://" + endpoint.Host)
	index := slices.IndexFunc(services, func(service string) bool { return matchOrigin(NormalizeOrigin(service), origin) })
	if index < 0 {
		return 0, fmt.Errorf("%w; it lists %s", ErrUnlistedService, strings.Join(services, ", "))
	}
	return index, nil
}

// hostPattern admits only ASCII, so that IDNA mapping cannot change a host after it was matched.
var hostPattern = regexp.MustCompile(`^([A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*|\[[0-9A-Fa-f:]+\])(:[0-9]{1,5})?$`)

// NormalizeOrigin returns the serialization of origin, which is in lower case and omits the default port (RFC 6454, section 6.2).
func NormalizeOrigin(origin string) string {
	return redundantPortPattern.ReplaceAllString(strings.ToLower(origin), "$1$2$3$4")
}

// redundantPortPattern captures all of an origin except its default port or the leading zeros of another port.
var redundantPortPattern = regexp.MustCompile(`^(https://.*):0*443$|^(http://.*):0*80$|^(.*:)0+([0-9]+)$`)

func matchOrigin(service, origin string) bool {
	if scheme, domain, isWildcard := strings.Cut(service, "*"); isWildcard {
		return strings.HasPrefix(origin, scheme) && strings.HasSuffix(origin, domain)
	}
	return service == origin
}

// domainPattern matches a name of two or more labels that is not the end of an IPv4 address.
var domainPattern = regexp.MustCompile(`\.[A-Za-z][A-Za-z0-9-]*(:[0-9]+)?$`)

// ValidateService checks one entry of the operator's list of push services.
func ValidateService(service string) error {
	scheme, host, _ := strings.Cut(service, "://")
	host, isWildcard := strings.CutPrefix(host, "*.")
	address, _ := netip.ParseAddr((&url.URL{Host: host}).Hostname()) // A name gives the zero Addr.
	if !hostPattern.MatchString(host) || isWildcard && !domainPattern.MatchString(host) || scheme != "https" && (scheme != "http" || !address.IsLoopback()) {
		return fmt.Errorf(`%q is not an origin such as "https://ntfy.example.org" or "https://*.push.apple.com"; only a loopback address may use http`, service)
	}
	return nil
}
