package issuer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// queueSize bounds the waiting datagrams, and so the requests of one transaction. Senders repeat a dropped one.
const queueSize = 1024

// Server answers the datagrams of lighthouses. A redemption passes the database's check, then the compare-and-swap of the group that
// serves its code, and then the database's check again, which spends the code. Only then is the certificate signed.
type Server struct {
	// Requests counts requests by result.
	Requests *prometheus.CounterVec
	// IgnoresRequests makes the server only commit cancellations. It must not change after the start of Serve.
	IgnoresRequests bool

	issuer      *Issuer
	logger      *slog.Logger
	readClock   func() time.Time
	clocks      clockCheck
	storage     storageHealth
	checkpoints checkpointCheck
	// lacksLeader is set once some slot has had no polling leader for timing.IssuerCoverageTimeout.
	lacksLeader atomic.Bool

	// The goroutine of Serve owns the remaining fields.
	socket    net.PacketConn
	leaders   leaderTable
	proposals proposals
	// coverageTime is when every slot last had a polling leader. coverageStartTime is since when that holds, or zero.
	coverageTime, coverageStartTime time.Time
	// transactionID is that of the latest transaction of this server, or zero.
	transactionID int
}

// exchange is one authentic request and its reply.
type exchange struct {
	lighthouse  net.Addr
	handle      enrollment.ReturnHandle
	request     enrollment.Request
	arrivalTime time.Time
	// proposal is nil unless the database has accepted the request's code.
	proposal *proposal
	state    rowState
	reply    enrollment.Reply
}

// event is an authentic datagram: a request, or else a message of a leader.
type event struct {
	source  net.Addr
	request *exchange
	message enrollment.RowMessage
}

// NewServer returns a server for issuer. It logs nothing that identifies a request.
func NewServer(issuer *Issuer, logger *slog.Logger) *Server {
	options := prometheus.CounterOpts{Name: "mist_issuer_requests_total", Help: "Requests for a membership certificate."}
	return &Server{
		Requests: prometheus.NewCounterVec(options, []string{"result"}), issuer: issuer, logger: logger, readClock: time.Now,
		clocks: clockCheck{readUptime: readSystemUptime}, leaders: leaderTable{}, proposals: proposals{redemptions: map[enrollment.RowKey][]exchange{}},
	}
}

// HandlePing takes the time of a lighthouse's ping, and returns the faults for its reply.
func (s *Server) HandlePing(lighthouseTime time.Time) enrollment.IssuerFaults {
	s.clocks.confirmTime(s.readClock(), lighthouseTime)
	return enrollment.IssuerFaults{HasStorageError: s.checkStall() || s.storage.hasError(s.readClock()), LacksLeader: s.lacksLeader.Load()}
}

// Serve runs until ctx ends or the database is outdated or damaged, and closes socket.
func (s *Server) Serve(ctx context.Context, socket net.PacketConn) error {
	if err := s.refreshState(); err != nil {
		return errors.Join(err, socket.Close())
	}
	s.socket, s.coverageTime = socket, s.readClock()
	queue := make(chan event, queueSize)
	reader, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	reader.Go(func() error {
		defer close(queue)
		return s.readDatagrams(queue)
	})
	s.logger.Info("issuer started")
	ticker := time.NewTicker(timing.EndpointCheckRetryInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case first, isOpen := <-queue:
			if !isOpen {
				return reader.Wait()
			}
			events := []event{first}
			for range len(queue) {
				events = append(events, <-queue)
			}
			err = s.accessStorage(func() error { return s.handleEvents(events) })
		case <-ticker.C:
			s.proposals.removeExpired(s.readClock())
			s.checkCoverage(s.readClock())
			err = errors.Join(s.accessStorage(s.refreshStorage), s.recordRefutation())
		}
		if errors.Is(err, ErrOutdatedDatabase) || errors.Is(err, errDamagedDatabase) {
			return errors.Join(err, socket.Close(), reader.Wait())
		}
	}
}

func (s *Server) checkCoverage(now time.Time) {
	s.leaders.removeExpired(now)
	if s.leaders.coversAllSlots() {
		s.coverageTime, s.coverageStartTime = now, cmp.Or(s.coverageStartTime, now)
	} else {
		s.coverageStartTime = time.Time{}
	}
	lacksLeader := now.Sub(s.coverageTime) >= timing.IssuerCoverageTimeout
	switch wasLacking := s.lacksLeader.Swap(lacksLeader); {
	case lacksLeader && !wasLacking:
		s.logger.Warn("a lighthouse group has no leader that reaches the issuer; its codes cannot be redeemed or canceled", "leader_count", len(s.leaders))
	case wasLacking && !lacksLeader:
		s.logger.Info("the leaders of all lighthouse groups reach the issuer")
	}
}

func (s *Server) readDatagrams(queue chan<- event) error {
	buffer := make([]byte, enrollment.MaxDatagramSize+1)
	for {
		size, source, err := s.socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		var datagram enrollment.Datagram
		var request enrollment.Request
		next := event{source: source}
		switch {
		case next.message.Open(buffer[:size], s.issuer.keys.Channel, crypt.Uplink):
		case !datagram.Open(nil, buffer[:size], s.issuer.keys.Channel, crypt.Uplink) || !request.Parse(datagram.Message):
			s.Requests.WithLabelValues("invalid").Inc()
			continue
		case s.IgnoresRequests:
			continue
		default:
			next.request = &exchange{lighthouse: source, handle: datagram.Return, request: request, arrivalTime: s.readClock()}
		}
		select {
		case queue <- next:
		default:
			s.Requests.WithLabelValues("overload").Inc()
		}
	}
}

func (s *Server) handleEvents(events []event) error {
	var batch []exchange
	var resolved []enrollment.CodeRow
	for _, e := range events {
		switch {
		case e.message.Slots != nil:
			s.leaders.recordPoll(s.readClock(), e.source, e.message.Slots)
			s.sendRows(e.source, s.proposals.listRows(e.message.Slots, s.mayProposeBaseline(s.readClock())))
		case e.request == nil:
		case s.proposals.baseline != nil && !e.request.request.IsRenewal:
			s.Requests.WithLabelValues("starting").Inc()
		default:
			batch = append(batch, *e.request)
		}
		for _, row := range e.message.Rows {
			if !s.issuer.keys.VerifyCodeRow(&row) {
				s.Requests.WithLabelValues("invalid").Inc()
				continue
			}
			batch = append(batch, s.proposals.takeRedemptions(&row)...)
			if s.proposals.cancellations[row.Key] != nil || s.proposals.baseline != nil && s.proposals.baseline.row.Key == row.Key {
				resolved = append(resolved, row)
			}
		}
	}
	if len(batch) == 0 && len(resolved) == 0 {
		return nil
	}
	return s.answerBatch(batch, resolved)
}

// sendRows sends one datagram even for no rows, so that the leader sees an answer to its poll. The next poll repeats a lost one.
func (s *Server) sendRows(leader net.Addr, rows []enrollment.CodeRow) {
	for isFirst := true; isFirst || len(rows) > 0; isFirst = false {
		message := enrollment.RowMessage{Rows: rows[:min(len(rows), enrollment.MaxCodeRowCount)]}
		_, _ = s.socket.WriteTo(message.Seal(s.issuer.keys.Channel, crypt.Downlink), leader)
		rows = rows[len(message.Rows):]
	}
}

// answerBatch records resolved, the committed rows of cancellations and of the baseline, and advances each exchange of batch. It
// replies only after its transaction, so that no crash lets a second identity pass the database's check.
func (s *Server) answerBatch(batch []exchange, resolved []enrollment.CodeRow) error {
	issueTime := time.Now()
	err := s.runTransaction(func(t *transaction) (err error) {
		for index := 0; index < len(resolved) && err == nil; index++ {
			err = s.resolveProposal(t, &resolved[index])
		}
		for index := 0; index < len(batch) && err == nil; index++ {
			err = s.decideExchange(t, &batch[index], issueTime)
		}
		return err
	})
	s.storage.recordBatch(s.readClock(), err)
	if err != nil {
		s.logger.Error("requests were not answered", "error", err)
		s.Requests.WithLabelValues("storage_error").Add(float64(len(batch)))
		return err
	}
	for _, row := range resolved {
		delete(s.proposals.cancellations, row.Key)
		if baseline := s.proposals.baseline; baseline != nil && baseline.row.Key == row.Key {
			return errRefutedDatabase // resolveBaseline would have removed the database's own.
		}
	}
	for index := range batch {
		if e := &batch[index]; e.proposal != nil && e.state == rowPending {
			s.proposeRedemption(e)
		} else {
			s.sendReply(e, issueTime)
		}
	}
	return nil
}

func (s *Server) resolveProposal(t *transaction, committed *enrollment.CodeRow) error {
	cancellation := s.proposals.cancellations[committed.Key]
	switch {
	case cancellation == nil:
		return t.resolveBaseline(s.proposals.baseline.row.Holder == committed.Holder)
	case cancellation.row.Holder == committed.Holder:
		return t.resolveCancellation(cancellation.codeID, rowCommitted)
	default:
		return t.resolveCancellation(cancellation.codeID, rowConflicting)
	}
}

func (s *Server) decideExchange(t *transaction, e *exchange, now time.Time) (err error) {
	if e.request.IsRenewal || e.state == rowCommitted {
		e.reply, err = s.issuer.decideRequest(t, &e.request, now)
	} else if e.state == rowPending {
		e.proposal = s.issuer.proposeRedemption(t, &e.request, now)
	}
	return err
}

func (s *Server) proposeRedemption(e *exchange) {
	if !s.proposals.addRedemption(e) {
		s.Requests.WithLabelValues("overload").Inc()
		return
	}
	s.Requests.WithLabelValues("pending").Inc()
	for _, l := range s.leaders {
		if l.slots.Contains(e.proposal.slot) {
			s.sendRows(l.address, []enrollment.CodeRow{e.proposal.row})
		}
	}
}

func (s *Server) sendReply(e *exchange, issueTime time.Time) {
	datagram := enrollment.Datagram{Return: e.handle, Message: e.reply.Append(enrollment.AppendIssueTime(nil, issueTime))}
	_, _ = s.socket.WriteTo(datagram.Seal(nil, s.issuer.keys.Channel, crypt.Downlink), e.lighthouse) // The phone retransmits.
	s.Requests.WithLabelValues(e.getResult()).Inc()
}

func (e *exchange) getResult() string {
	switch {
	case e.state == rowConflicting:
		return "conflict"
	case !e.reply.IsGranted:
		return "refused"
	case e.request.IsRenewal:
		return "renewed"
	default:
		return "enrolled"
	}
}

// runTransaction is Database.commitUnchecked with the server's own upkeep: it corrects expiries, and reads the proposals that
// another process has stored.
func (s *Server) runTransaction(operation func(*transaction) error) error {
	check, baseline, cancellations, transactionID := s.clocks.getExpiryCheck(), s.proposals.baseline, s.proposals.cancellations, 0
	if err := s.issuer.database.commitUnchecked(func(t *transaction) error {
		now := s.readClock()
		if err := errors.Join(t.correctExpiries(check), t.reviewCorrections(now), t.revertRefutedCorrections(now, check.agreedBoot)); err != nil {
			return err
		}
		if err := operation(t); err != nil {
			return err
		}
		if t.id != s.transactionID+1 {
			cancellations = s.issuer.readCancellations(t, now)
		}
		check, baseline, transactionID = t.readExpiryCheck(), s.issuer.readBaseline(t, now), t.id
		s.checkpoints.history.Store(new(decodeNumbers(t.metadata.Get(historyKey))))
		return s.clocks.storeConfirmedTime(t)
	}); err != nil {
		return err
	}
	s.clocks.setExpiryCheck(check)
	s.proposals.baseline, s.proposals.cancellations, s.transactionID = baseline, cancellations, transactionID
	return nil
}

// refreshState runs a transaction at the start, after one of another process, and when the expiries of codes need a review.
func (s *Server) refreshState() error {
	markers, _ := s.issuer.database.listMarkers() // The transaction reports an unreadable directory.
	isCurrent := s.transactionID != 0 && slices.ContainsFunc(markers, func(m marker) bool { return m.transactionID == s.transactionID })
	if check := s.clocks.getExpiryCheck(); isCurrent && !check.isDue() && !isReviewDue(check.corrections, s.readClock()) && !check.hasRefutedCorrection() {
		return nil
	}
	return s.runTransaction(func(*transaction) error { return nil })
}
