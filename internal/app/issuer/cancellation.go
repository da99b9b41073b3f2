package issuer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// rowState is the progress of a redemption or a cancellation at the group that serves its code.
type rowState uint8

const (
	rowPending rowState = iota
	rowCommitted
	// rowConflicting means that the group has committed another row for the code.
	rowConflicting
)

// ErrUncommitted reports cancellations that no lighthouse group has committed yet.
var ErrUncommitted = errors.New("no lighthouse group has committed the cancellation")

func getCancellationState(stored []byte) rowState {
	if len(stored) <= expirySize {
		return rowPending
	}
	return rowState(stored[expirySize])
}

// CancelInvitations makes this database refuse codes, or changes nothing if one is unknown or already redeemed. It accepts a
// canceled code. The cancellation survives a restored disk only once AwaitCancellations has returned nil.
func (d Database) CancelInvitations(codes []enrollment.Code) error {
	return d.runTransaction(func(t *transaction) error {
		expiries := map[string][]byte{}
		var ids []string
		for _, code := range codes {
			id := code.Secret.GetID()
			switch record, expiry := t.getInvitation(&code.Secret); {
			case record == nil && t.cancellations.Get(id[:]) == nil:
				return fmt.Errorf("code %s is unknown, expired or already canceled", code.Format())
			case record == nil:
			case record.ID != identity.ID{}:
				return fmt.Errorf("code %s was already redeemed by %s; revoke that address", code.Format(), record.GetAddress())
			default:
				ids, expiries[string(id[:])] = append(ids, string(id[:])), slices.Clone(expiry)
			}
		}
		slices.Sort(ids) // See CreateInvitations.
		for _, id := range ids {
			if err := errors.Join(t.invitations.Delete([]byte(id)), t.cancellations.Put([]byte(id), expiries[id])); err != nil {
				return err
			}
		}
		return nil
	})
}

// readCancellations returns the proposals of the cancellations that are pending.
func (i *Issuer) readCancellations(t *transaction, now time.Time) map[enrollment.RowKey]*proposal {
	pending, cursor := map[enrollment.RowKey]*proposal{}, t.cancellations.Cursor()
	for id, stored := cursor.First(); id != nil; id, stored = cursor.Next() {
		if len(id) == len(baselineCodeID) && len(stored) == expirySize {
			p := i.proposeRow([16]byte(id), identity.ID{}, stored, now)
			pending[p.row.Key] = p
		}
	}
	return pending
}

// proposeRow returns the proposal that gives a code, with its stored expiry, to holder.
func (i *Issuer) proposeRow(codeID [16]byte, holder identity.ID, expiry []byte, now time.Time) *proposal {
	return newProposal(codeID, i.keys.NewCodeRow(codeID, holder, time.Unix(max(int64(binary.BigEndian.Uint64(expiry)), now.Unix()), 0)))
}

func (t *transaction) resolveCancellation(codeID [16]byte, state rowState) error {
	if stored := t.cancellations.Get(codeID[:]); len(stored) == expirySize {
		return t.cancellations.Put(codeID[:], append(slices.Clone(stored), byte(state)))
	}
	return nil
}

// AwaitCancellations returns nil once the groups have committed the cancellation of each of codes. It must follow
// CancelInvitations, and a Server must run meanwhile. It returns ErrUncommitted after timeout without any commit.
func (d Database) AwaitCancellations(ctx context.Context, codes []enrollment.Code, timeout time.Duration) error {
	pending, deadline := slices.Clone(codes), time.Now().Add(timeout)
	var redeemed []string
	for ticks := time.Tick(timing.EndpointCheckRetryInterval); len(pending) > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
		if err := d.useFile(0, &bbolt.Options{ReadOnly: true}, func(file *bbolt.DB, _ *os.File) error {
			return file.View(func(underlying *bbolt.Tx) error {
				pending = slices.DeleteFunc(pending, func(code enrollment.Code) bool {
					id := code.Secret.GetID()
					state := getCancellationState(underlying.Bucket(cancellationsBucket).Get(id[:]))
					if state == rowConflicting {
						redeemed = append(redeemed, code.Format())
					}
					if state != rowPending {
						deadline = time.Now().Add(timeout)
					}
					return state != rowPending
				})
				return nil
			})
		}); err != nil {
			return err
		}
	}
	var err error
	if len(redeemed) > 0 {
		err = fmt.Errorf("the lighthouses hold a redemption of %s, which this database lacks; "+
			"if the code has admitted a member, the roster lists the address after its next renewal", strings.Join(redeemed, ", "))
	}
	if len(pending) > 0 {
		err = errors.Join(err, fmt.Errorf("%w of %d of %d codes, such as %s; this database refuses them, but a restored disk would not. "+
			"Check `mist status`, and repeat the command", ErrUncommitted, len(pending), len(codes), pending[0].Format()))
	}
	return err
}
