package issuer

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// ConfirmationTimeout covers a lighthouse's first ping, the wait for all others, the ping that gets a checkpoint,
// and the one that presents it.
const ConfirmationTimeout = 4 * timing.MaxServiceCheckPeriod

// unconfirmedCancellationKey, in transaction.metadata, holds the sequence number of the latest cancellation until half
// of the lighthouses have presented that checkpoint or a later one.
var unconfirmedCancellationKey = []byte("unconfirmed cancellation")

// getUnconfirmedSequence returns zero if every cancellation is confirmed.
func getUnconfirmedSequence(metadata *bbolt.Bucket) uint64 {
	return append(decodeNumbers(metadata.Get(unconfirmedCancellationKey)), 0)[0]
}

// AwaitConfirmation returns nil once half of the lighthouses hold the checkpoint of every cancellation, so that no restored disk
// snapshot can undo one. It must follow CancelInvitations, and a Server must answer pings meanwhile.
func (d Database) AwaitConfirmation(ctx context.Context) error {
	for ticks := time.Tick(timing.EndpointCheckRetryInterval); ; {
		var sequence uint64
		if err := d.useFile(0, &bbolt.Options{ReadOnly: true}, func(file *bbolt.DB, _ *os.File) error {
			return file.View(func(underlying *bbolt.Tx) error {
				sequence = getUnconfirmedSequence(underlying.Bucket(metadataBucket))
				return nil
			})
		}); err != nil || sequence == 0 {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			// The transaction fails if a lighthouse has shown that the database is outdated.
			if err := d.runTransaction(func(*transaction) error { return nil }); err != nil {
				return err
			}
			return ctx.Err()
		}
	}
}

// ServePings is Serve for the time in which the service is stopped. It discards all requests.
func (s *Server) ServePings(ctx context.Context, socket net.PacketConn) error {
	err := s.witnesses.refreshHistory()
	var reader sync.WaitGroup
	defer reader.Wait()
	if err == nil {
		reader.Go(func() {
			for buffer := make([]byte, enrollment.MaxDatagramSize); ; {
				if _, _, err := socket.ReadFrom(buffer); err != nil {
					return
				}
			}
		})
	}
	for ticks := time.Tick(timing.EndpointCheckRetryInterval); err == nil && ctx.Err() == nil; {
		select {
		case <-ticks:
			err = s.witnesses.refreshHistory()
		case <-ctx.Done():
		}
	}
	return errors.Join(err, socket.Close())
}
