package admission

import (
	"container/heap"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	loginServiceTime = 5 * time.Millisecond
	loginRate        = int(time.Second / loginServiceTime)
)

// pendingLogin is a phone that repeats its login until it is admitted.
type pendingLogin struct {
	startTime, arrivalTime clock.Time
	position               wire.QueuePosition
}

// backlog is a server with a limiter, and the logins that it has yet to admit, as a heap by arrivalTime.
type backlog struct {
	logins       []*pendingLogin
	limiter      *Limiter
	random       *rand.Rand
	now          clock.Time
	maxWait      time.Duration
	refusalCount int
}

func (b *backlog) Len() int           { return len(b.logins) }
func (b *backlog) Less(i, j int) bool { return b.logins[i].arrivalTime < b.logins[j].arrivalTime }
func (b *backlog) Swap(i, j int)      { b.logins[i], b.logins[j] = b.logins[j], b.logins[i] }
func (b *backlog) Push(login any)     { b.logins = append(b.logins, login.(*pendingLogin)) }
func (b *backlog) Pop() any {
	login := b.logins[len(b.logins)-1]
	b.logins = b.logins[:len(b.logins)-1]
	return login
}

// newBacklog starts loginCount logins at random times within period.
func newBacklog(loginCount int, period time.Duration) *backlog {
	b := &backlog{limiter: NewLimiter(2 * timing.InteriorAdmissionTarget), random: rand.New(rand.NewPCG(1, 2)), now: clock.Time(time.Hour)}
	for range loginCount {
		b.addLogin(b.now.Add(time.Duration(b.random.Int64N(int64(period)))))
	}
	return b
}

func (b *backlog) addLogin(startTime clock.Time) {
	heap.Push(b, &pendingLogin{startTime: startTime, arrivalTime: startTime})
}

// serveLogin handles requests until it has admitted one.
func (b *backlog) serveLogin() {
	const roundTrip = 300 * time.Millisecond
	for request := (Request{Priority: wire.PriorityBackground, Cost: 3}); ; b.refusalCount++ {
		login := heap.Pop(b).(*pendingLogin)
		b.now = max(b.now, login.arrivalTime)
		if b.limiter.Admit(b.now, b.now.Sub(login.arrivalTime), request) {
			b.now, b.maxWait = b.now.Add(loginServiceTime), max(b.maxWait, b.now.Sub(login.startTime))
			return
		}
		delay := login.position.GetRetryDelay(b.now, b.limiter.NewRefusal(b.now, request).RetryAfter)
		login.arrivalTime = b.now.Add(roundTrip + delay/2 + time.Duration(b.random.Int64N(int64(delay))))
		heap.Push(b, login)
	}
}

func TestNewLoginsDoNotStarveRefusedOnes(t *testing.T) {
	const meanWaitSeconds = 9
	b := newBacklog(meanWaitSeconds*loginRate, meanWaitSeconds*time.Second)
	for range 150 * loginRate {
		b.serveLogin()
		b.addLogin(b.now)
	}
	require.Less(t, b.maxWait, 4*meanWaitSeconds*time.Second)
}

func TestStormIsServedNearlyInOrder(t *testing.T) {
	b := newBacklog(45*loginRate, 30*time.Second)
	for b.Len() > 0 {
		b.serveLogin()
	}
	require.Less(t, b.maxWait, 35*time.Second, "the first logins must not wait for the 45 s of work")
}

func TestLongBacklogCausesFewRefusalsDespiteARestart(t *testing.T) {
	const loginCount = 200 * loginRate
	b := newBacklog(loginCount, time.Second)
	for b.Len() > 0 {
		if b.Len() == loginCount/2 {
			b.limiter = NewLimiter(b.limiter.target)
		}
		b.serveLogin()
	}
	require.Less(t, b.refusalCount, 15*loginCount)
}
