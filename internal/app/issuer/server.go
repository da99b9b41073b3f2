package issuer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// queueSize bounds the waiting requests, and so those of one transaction. Phones repeat a dropped one.
const queueSize = 1024

// Server answers the datagrams of lighthouses.
type Server struct {
	// Requests counts datagrams by result.
	Requests *prometheus.CounterVec

	issuer    *Issuer
	logger    *slog.Logger
	witnesses *witnesses
	readClock func() time.Time
	grants    pendingGrants
	storage   storageHealth
}

// exchange is one authentic request and its reply.
type exchange struct {
	lighthouse net.Addr
	handle     enrollment.ReturnHandle
	request    enrollment.Request
	reply      enrollment.Reply
}

// NewServer returns a server for issuer. It logs nothing about a request.
func NewServer(issuer *Issuer, logger *slog.Logger) *Server {
	options := prometheus.CounterOpts{Name: "mist_issuer_requests_total", Help: "Requests for a membership certificate."}
	s := &Server{prometheus.NewCounterVec(options, []string{"result"}), issuer, logger, &witnesses{issuer: issuer, readUptime: readSystemUptime}, time.Now, pendingGrants{}, storageHealth{}}
	s.witnesses.readClock = func() time.Time { return s.readClock() }
	return s
}

// ExchangeCheckpoint maps the checkpoint of a lighthouse's ping to that of the reply. The socket of Serve must call it
// from its ReadFrom: a server that has started with codes redeems none without pings.
func (s *Server) ExchangeCheckpoint(held enrollment.Checkpoint, witness enrollment.Witness, lighthouseTime time.Time) (latest enrollment.Checkpoint, faults enrollment.IssuerFaults) {
	s.witnesses.confirmTime(s.readClock(), lighthouseTime)
	latest = s.witnesses.exchangeCheckpoint(s.readClock(), held, witness)
	return latest, enrollment.IssuerFaults{HasStorageError: s.storage.hasError(s.readClock()), IsAwaitingQuorum: s.witnesses.isAwaitingQuorum(s.readClock())}
}

// logQuorumChange returns witnesses.isAwaitingQuorum, and logs it if it differs from wasAwaiting.
func (s *Server) logQuorumChange(wasAwaiting bool) (isAwaiting bool) {
	isAwaiting = s.witnesses.isAwaitingQuorum(s.readClock())
	if isAwaiting && !wasAwaiting {
		requirement, attributes := s.witnesses.describeWait(s.readClock())
		s.logger.Warn("no code is redeemed until "+requirement, attributes...)
	} else if wasAwaiting && !isAwaiting && s.witnesses.mayRedeem(s.readClock()) {
		s.logger.Info("enough lighthouses have pinged; codes are redeemed")
	}
	return isAwaiting
}

// Serve runs until ctx ends or the database is outdated or damaged, and closes socket.
func (s *Server) Serve(ctx context.Context, socket net.PacketConn) error {
	if err := s.witnesses.refreshHistory(); err != nil {
		return errors.Join(err, socket.Close())
	}
	queue := make(chan exchange, queueSize)
	reader, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	reader.Go(func() error {
		defer close(queue)
		return s.readRequests(socket, queue)
	})
	s.logger.Info("issuer started")
	ticker := time.NewTicker(timing.EndpointCheckRetryInterval)
	defer ticker.Stop()
	isAwaitingQuorum := false
	for {
		var err error
		select {
		case first, isOpen := <-queue:
			if !isOpen {
				return reader.Wait()
			}
			batch := []exchange{first}
			for range len(queue) {
				batch = append(batch, <-queue)
			}
			err = s.answerBatch(socket, batch)
		case <-ticker.C:
			s.grants.removeExpired(s.readClock())
			isAwaitingQuorum = s.logQuorumChange(isAwaitingQuorum)
			err = s.refreshStorage()
		}
		if errors.Is(err, ErrOutdatedDatabase) || errors.Is(err, errDamagedDatabase) {
			return errors.Join(err, socket.Close(), reader.Wait())
		}
	}
}

func (s *Server) readRequests(socket net.PacketConn, queue chan<- exchange) error {
	buffer := make([]byte, enrollment.MaxDatagramSize+1)
	for {
		size, source, err := socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		var datagram enrollment.Datagram
		var request enrollment.Request
		if !datagram.Open(nil, buffer[:size], s.issuer.keys.Channel, crypt.Uplink) || !request.Parse(datagram.Message) {
			s.Requests.WithLabelValues("invalid").Inc()
			continue
		}
		if !request.IsRenewal && !s.witnesses.mayRedeem(s.readClock()) {
			s.Requests.WithLabelValues("starting").Inc()
			continue
		}
		select {
		case queue <- exchange{lighthouse: source, handle: datagram.Return, request: request}:
		default:
			s.Requests.WithLabelValues("overload").Inc()
		}
	}
}

// answerBatch replies only after the commit, so that no crash lets a second identity redeem a code.
func (s *Server) answerBatch(socket net.PacketConn, batch []exchange) error {
	issueTime := time.Now()
	if err := s.witnesses.runTransaction(func(t *transaction) (err error) {
		for index := range batch {
			batch[index].reply, err = s.issuer.decideRequest(t, &batch[index].request, issueTime)
			if err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		s.storage.recordBatch(s.readClock(), err)
		s.logger.Error("requests were not answered", "error", err)
		s.Requests.WithLabelValues("storage_error").Add(float64(len(batch)))
		return err
	}
	s.storage.recordBatch(s.readClock(), nil)
	options := enrollment.AppendIssueTime(s.witnesses.getCheckpoint(s.readClock()).AppendOption(nil), issueTime)
	for index := range batch {
		e := &batch[index]
		if e.reply.IsGranted && !e.request.IsRenewal && !s.grants.recordGrant(s.readClock(), e.request.Ticket, s.witnesses) {
			s.Requests.WithLabelValues("pending").Inc()
			continue
		}
		datagram := enrollment.Datagram{Return: e.handle, Message: e.reply.Append(slices.Clone(options))}
		_, _ = socket.WriteTo(datagram.Seal(nil, s.issuer.keys.Channel, crypt.Downlink), e.lighthouse) // The phone retransmits.
		s.Requests.WithLabelValues(e.getResult()).Inc()
	}
	return nil
}

func (e *exchange) getResult() string {
	switch {
	case !e.reply.IsGranted:
		return "refused"
	case e.request.IsRenewal:
		return "renewed"
	default:
		return "enrolled"
	}
}
