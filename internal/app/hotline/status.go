package hotline

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Role is what an instance does.
type Role string

// The roles.
const (
	RoleStarting Role = "starting"
	RoleActive   Role = "active"
	RoleStandby  Role = "standby"
)

// Status is what a supervisor sees. It holds no identity.
type Status struct {
	Role Role `json:"role"`
	// IsOnline is set while callers can reach this instance.
	IsOnline bool `json:"online"`
	// ReplicaCount is the number of other instances to which this one is connected, and with which it has exchanged the whole table.
	ReplicaCount     int  `json:"replicas"`
	IsStorageFailing bool `json:"storage_failing"`
	// TakeoverProblem is why a standby could not log in as the hotline now, or empty.
	TakeoverProblem string `json:"takeover_problem,omitempty"`
	// Queue is nil unless the instance is active.
	Queue    *queue.Status  `json:"queue,omitempty"`
	Counters queue.Counters `json:"counters"`
}

// GetStatus returns the present status.
func (h *Hotline) GetStatus() Status {
	phoneStatus, _ := h.phone.GetStatus()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := Status{Role: h.role, IsStorageFailing: h.store.err != nil, Counters: h.counters}
	for _, r := range h.replicas {
		if r.isSynchronized {
			status.ReplicaCount++
		}
	}
	if h.role == RoleStandby && h.takeoverErr != nil {
		status.TakeoverProblem = h.takeoverErr.Error()
	}
	if h.queue != nil {
		isReachable := time.Since(h.reachableTime) < timing.RegistrationCheckInterval+timing.RegistrationCheckTimeout
		status.Queue, status.IsOnline = new(h.queue.GetStatus(time.Now())), phoneStatus.State == client.StateOnline && isReachable
	}
	return status
}

// StatusPath is where ServeStatus is mounted.
const StatusPath = "/status"

// ServeStatus responds with the Status as JSON.
func (h *Hotline) ServeStatus(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(h.GetStatus()) // It fails only if the client has left.
}

// FetchStatus asks the instance whose metrics are at address.
func FetchStatus(ctx context.Context, address string) (status Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+StatusPath, nil)
	if err != nil {
		return status, err
	}
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&status); err != nil || status.Role == "" {
		return status, fmt.Errorf("%s is not the --metrics address of a hotline", address)
	}
	return status, nil
}

// FindProblem returns what keeps the instance from its job, or the empty string.
func (s *Status) FindProblem() string {
	switch {
	case s.IsStorageFailing:
		return "the hotline cannot write its profile"
	case s.Role == RoleStandby && s.ReplicaCount == 0:
		return "the standby is not connected to the active instance, or is still copying its state"
	case s.TakeoverProblem != "":
		return "the standby cannot take over: " + s.TakeoverProblem
	case s.Role != RoleStandby && !s.IsOnline:
		return "the hotline is not connected to the network, or its lighthouses do not respond"
	default:
		return ""
	}
}

// String returns the text for a person.
func (s *Status) String() string {
	q, c := s.Queue, &s.Counters
	if q == nil {
		return fmt.Sprintf("Role:       %s, connected to %d other instances\n", s.Role, s.ReplicaCount)
	}
	var operators []string
	for _, state := range queue.OperatorStates {
		operators = append(operators, fmt.Sprintf("%d %s", q.OperatorCounts[state], strings.ReplaceAll(string(state), "_", " ")))
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Role:       active, connected to %d other instances\n", s.ReplicaCount)
	fmt.Fprintf(&text, "Hotline:    %s\n", map[bool]string{true: "open", false: "closed, because no operator is signed in and reachable"}[q.IsOpen])
	fmt.Fprintf(&text, "Waiting:    %d (%d reconnecting), the longest for %s\n", q.WaitingCount, q.ReconnectingCount, formatSeconds(q.LongestWaitSeconds))
	fmt.Fprintf(&text, "Callbacks:  %d pending, the oldest for %s\n", q.CallbackCount, formatSeconds(q.OldestCallbackSeconds))
	fmt.Fprintf(&text, "Operators:  %s\n\nSince this process started:\n", strings.Join(operators, ", "))
	fmt.Fprintf(&text, "Answered:   %d, after a mean wait of %s\n", c.AnsweredCount, formatSeconds(c.TotalWaitSeconds/float64(max(c.AnsweredCount, 1))))
	fmt.Fprintf(&text, "Unanswered: %d abandoned, %d expired, %d refused as full, %d as closed\n", c.AbandonedCount, c.ExpiredCount, c.FullCount, c.ClosedCount)
	fmt.Fprintf(&text, "Callbacks:  %d requested, %d answered, %d declined, %d unreached\n",
		c.CallbackRequestedCount, c.CallbackAnsweredCount, c.CallbackDeclinedCount, c.CallbackUnreachedCount)
	return text.String()
}

func formatSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second)
}
