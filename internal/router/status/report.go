// Package status defines what a router reports about itself, and summarizes a network from it. A
// report holds counts only, never who is online.
package status

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Report is the body of a router's GET /status.
type Report struct {
	Name  string           `json:"name"`
	Level topology.Level   `json:"level"`
	Group topology.GroupID `json:"group"`
	// GroupName is the ID in decimal if the router's bundle names no group.
	GroupName string `json:"group_name"`
	// Home is zero except at a regional spine or lighthouse.
	Home topology.Home `json:"home,omitempty"`
	// UnreachableHomes lists the other homes in which the router has neighbors, but no healthy link.
	UnreachableHomes []topology.Home `json:"unreachable_homes,omitempty"`
	// Version is that of the software.
	Version string `json:"version"`
	// Ready is what GET /readyz reports.
	Ready    bool `json:"ready"`
	Draining bool `json:"draining"`
	// Retiring reports that the topology announces the router's removal.
	Retiring bool `json:"retiring"`
	// Cause is a constant, such as "no_quorum", and CauseDetail explains it. Both are empty if Ready is set.
	Cause       string `json:"cause,omitempty"`
	CauseDetail string `json:"cause_detail,omitempty"`
	// Leader reports that a lighthouse accepts registrations.
	Leader            bool      `json:"leader"`
	TopologyVersion   uint64    `json:"topology_version"`
	KeyGeneration     uint8     `json:"key_generation"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	// WallClock is the router's time. It selects the epoch of handle keys.
	WallClock time.Time `json:"wall_clock"`
	// ClockOffset is how far WallClock is ahead of the clocks of most neighbors.
	ClockOffset time.Duration `json:"clock_offset_nanoseconds"`
	// ServiceFailures holds the issuer and the push gateways that fail a lighthouse's check.
	ServiceFailures []reachability.Failure `json:"service_failures,omitempty"`
	// TopologyRevision distinguishes publications that have the same TopologyVersion.
	TopologyRevision string `json:"topology_revision,omitempty"`
	// Stage is the topology.Stage of TopologyVersion. KeyGeneration and DirectoryVersion are those in use.
	Stage            string `json:"stage"`
	DirectoryVersion uint64 `json:"directory_version,omitempty"`
	// Updates holds the version of each kind of update that the router offers to its neighbors.
	Updates map[string]uint64 `json:"updates,omitempty"`
	// RevocationsVersion and RevocationsDigest identify the revocation list that the router offers, if any.
	RevocationsVersion uint64 `json:"revocations_version,omitempty"`
	RevocationsDigest  string `json:"revocations_digest,omitempty"`
	// CommittedRevocations is the version of the latest list that the router has offered and every lighthouse group has committed.
	CommittedRevocations uint64 `json:"committed_revocations,omitempty"`
	// ReachableRevocations is CommittedRevocations without the homes on the other side of a cut.
	ReachableRevocations uint64 `json:"reachable_revocations,omitempty"`
	// UpdateError tells why an update is not stored, installed or completed.
	UpdateError string `json:"update_error,omitempty"`
	// SnapshotErrors tells why the router cannot write its record of takeovers or of its key time.
	SnapshotErrors []string `json:"snapshot_errors,omitempty"`
	// Move is set at a lighthouse once the slot map has changed.
	Move *Move `json:"move,omitempty"`
	// AddressError tells which of the topology's addresses the router cannot serve or dial.
	AddressError string `json:"address_error,omitempty"`
	// CertificateError tells why the router's own certificate is not valid now.
	CertificateError string `json:"certificate_error,omitempty"`
	// UnlistedSet is empty except at an unlisted portal.
	UnlistedSet string `json:"unlisted_set,omitempty"`
	// WebSocketCertificateError tells why browsers, and the phones of an unlisted portal, refuse the portal's TLS certificate.
	WebSocketCertificateError  string    `json:"websocket_certificate_error,omitempty"`
	WebSocketCertificateExpiry time.Time `json:"websocket_certificate_expiry,omitzero"`
	IsWebSocketRenewalOverdue  bool      `json:"websocket_renewal_overdue,omitempty"`
	// ACMEError tells why the portal has not obtained, renewed or stored that certificate.
	ACMEError string `json:"acme_error,omitempty"`
	// ReloadError tells why the last reload was refused.
	ReloadError          string `json:"reload_error,omitempty"`
	NeighborCount        int    `json:"neighbors"`
	HealthyNeighborCount int    `json:"healthy_neighbors"`
	// UnhealthyNeighbors names the neighbors that are disconnected or leave frames unacknowledged.
	UnhealthyNeighbors []string `json:"unhealthy_neighbors,omitempty"`
	// LossyNeighbors names those to which the path loses more than node.LossyRate of the packets, and NarrowNeighbors
	// those to which it loses all packets that need an MTU of 1,280 bytes.
	LossyNeighbors  []string `json:"lossy_neighbors,omitempty"`
	NarrowNeighbors []string `json:"narrow_neighbors,omitempty"`
	// Metrics holds the router's own counters and gauges, keyed as in the Prometheus text format:
	// `mist_attachments`, `mist_events_total{event="invite"}`.
	Metrics map[string]float64 `json:"metrics"`
}

// AddNeighbor counts the link to the neighbor as healthy, and names it if it is down, too narrow or lossy.
func (r *Report) AddNeighbor(name string, peer node.Peer) {
	if !peer.Healthy {
		r.UnhealthyNeighbors = append(r.UnhealthyNeighbors, name)
		return
	}
	r.HealthyNeighborCount++
	if peer.IsTooNarrow {
		r.NarrowNeighbors = append(r.NarrowNeighbors, name)
	} else if peer.LossRate > node.LossyRate {
		r.LossyNeighbors = append(r.LossyNeighbors, name)
	}
}

// ListWebSocketCertificateProblems returns the faults of a portal's public certificate.
func (r *Report) ListWebSocketCertificateProblems() (problems []string) {
	if r.WebSocketCertificateError != "" {
		problems = append(problems, r.WebSocketCertificateError)
	} else if r.IsWebSocketRenewalOverdue {
		problems = append(problems, "its TLS certificate expires at "+r.WebSocketCertificateExpiry.UTC().Format(time.RFC3339))
	}
	if r.ACMEError != "" {
		problems = append(problems, "websocket_acme: "+r.ACMEError)
	}
	return problems
}

// FormatCause tells why the router is not ready.
func (r *Report) FormatCause() string {
	state := "not ready"
	if r.Draining {
		state = "draining"
	}
	return fmt.Sprintf("%s: %s (%s in %s group %s)", state, r.CauseDetail, r.Cause, r.Level, r.GroupName)
}

const (
	requestTimeout = 5 * time.Second
	// SubmissionTimeout covers the largest update through a slow tunnel.
	SubmissionTimeout = 10 * time.Minute
	maxResponseSize   = 1 << 20
)

// client uses no proxy, and keeps no connection open to each of thousands of routers.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Fetch returns the report of the router whose admin listener is at adminAddress.
func Fetch(ctx context.Context, adminAddress string) (*Report, error) {
	body, err := sendRequest(ctx, http.MethodGet, adminAddress, "/status")
	if err != nil {
		return nil, err
	}
	report := new(Report)
	if err := json.Unmarshal(body, report); err != nil {
		return nil, fmt.Errorf("decode status of %s: %w", adminAddress, err)
	}
	return report, nil
}

// FetchMetrics returns a router's metrics in the Prometheus text format.
func FetchMetrics(ctx context.Context, adminAddress string) ([]byte, error) {
	return sendRequest(ctx, http.MethodGet, adminAddress, "/metrics")
}

// RequestReload makes a router reload its configuration. An error tells why it kept the old one.
func RequestReload(ctx context.Context, adminAddress string) error {
	_, err := sendRequest(ctx, http.MethodPost, adminAddress, "/reload")
	return err
}

// SubmitUpdate gives an update file to a router, which installs it and passes it to all others.
func SubmitUpdate(ctx context.Context, adminAddress string, encoded []byte) error {
	_, err := sendBody(ctx, SubmissionTimeout, http.MethodPost, adminAddress, "/update", encoded)
	return err
}

func sendRequest(ctx context.Context, method, adminAddress, path string) ([]byte, error) {
	return sendBody(ctx, requestTimeout, method, adminAddress, path, nil)
}

func sendBody(ctx context.Context, timeout time.Duration, method, adminAddress, path string, requestBody []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+adminAddress+path, bytes.NewReader(requestBody))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: status %d: %.500q", method, request.URL, response.StatusCode, body)
	}
	return body, nil
}
