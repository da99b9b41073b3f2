package hotline

import (
	"context"
	"encoding/base64"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The blocks and the rule for withheld callers are in the profile's contacts file, which `mist phone` edits. The table has a copy for
// the other instance. That one's changes reach the file before the table, so every difference between the two is a local edit.

// withheldSetting is the name of the setting whose values are refuseWithheld and acceptWithheld. Each other setting is a block.
const withheldSetting, refuseWithheld, acceptWithheld = "withheld", "refuse", "accept"

// policy is the state of that copy.
type policy struct {
	// mutex orders the edits of the file and the table's settings. It is acquired before Hotline.mutex.
	mutex sync.Mutex
	// book is the contents of the file with which the table agrees.
	book *contacts.Book
}

// deriveBlockName returns the same name for each home of an identity. It keeps the address of an unblocked member out of the table.
func (k *keys) deriveBlockName(address string) string {
	parsed, _ := identity.ParseAddress(address) // An empty address gets a name that no block has.
	name := (*crypt.Key)(k).Derive("hotline block", parsed.ID[:])
	return base64.RawStdEncoding.EncodeToString(name[:16])
}

func (k *keys) listSettings(book *contacts.Book) map[string]string {
	values := map[string]string{}
	if book.RefuseWithheld {
		values[withheldSetting] = refuseWithheld
	} else if book.AcceptWithheld {
		values[withheldSetting] = acceptWithheld
	}
	for _, address := range book.Blocked {
		values[k.deriveBlockName(address.String())] = address.String()
	}
	return values
}

func (k *keys) applySettings(book *contacts.Book, settings []queue.Record) error {
	values := map[string]string{}
	for _, record := range settings {
		values[record.Setting.Name] = record.Setting.Value
	}
	book.Blocked = slices.DeleteFunc(book.Blocked, func(address client.Address) bool {
		_, isReplaced := values[k.deriveBlockName(address.String())]
		return isReplaced
	})
	for name, value := range values {
		if name == withheldSetting {
			book.RefuseWithheld, book.AcceptWithheld = value == refuseWithheld, value == acceptWithheld
		} else if value != "" {
			address, err := client.ParseAddress(value)
			if err != nil {
				return err
			}
			book.Blocked = append(book.Blocked, address)
		}
	}
	return nil
}

// adoptBook makes the table and the queue agree with book. It needs policy.mutex.
func (h *Hotline) adoptBook(book *contacts.Book) {
	if reflect.DeepEqual(book, h.policy.book) {
		return
	}
	var editTime time.Time // The first book has the edits of the whole time in which the instance was stopped.
	if h.policy.book != nil {
		editTime = time.Now()
	}
	h.policy.book = book
	values := h.keys.listSettings(book)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.publishChanges(h.table.ReplaceSettings(time.Now(), editTime, values))
	h.isBlocked = func(address string) bool { return values[h.keys.deriveBlockName(address)] != "" }
	if h.queue != nil {
		h.queue.SetBlocks(h.isBlocked)
	}
}

// reloadPolicy keeps the previous policy while the file is unreadable.
func (h *Hotline) reloadPolicy() {
	h.policy.mutex.Lock()
	defer h.policy.mutex.Unlock()
	if book, err := h.config.Contacts.RefreshBook(); err == nil {
		h.adoptBook(book)
	}
}

func (h *Hotline) reloadPolicyContinuously(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, timing.ProfileRefreshInterval) {
		h.reloadPolicy()
	}
}

func (h *Hotline) listNewSettings(records []queue.Record) []queue.Record {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(records), func(record queue.Record) bool { return record.Setting == nil || !h.table.IsNewSetting(*record.Setting) })
}

// mergeSettings applies those among records to the file and the table, and returns the other records.
func (h *Hotline) mergeSettings(records []queue.Record) (others []queue.Record, _ error) {
	others = slices.DeleteFunc(slices.Clone(records), func(record queue.Record) bool { return record.Setting != nil })
	h.policy.mutex.Lock()
	defer h.policy.mutex.Unlock()
	if len(h.listNewSettings(records)) == 0 {
		return others, nil
	}
	var changes []queue.Record
	var edited *contacts.Book
	err := h.config.Contacts.Edit(func(book *contacts.Book) error {
		local := *book
		local.Blocked = slices.Clone(book.Blocked)
		h.adoptBook(&local)
		changes, edited = h.listNewSettings(records), book
		return h.keys.applySettings(book, changes)
	})
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	for _, record := range changes {
		h.table.Merge(record)
	}
	h.publishChanges(changes)
	h.mutex.Unlock()
	h.adoptBook(edited)
	h.config.Logger.Info("applied the other instance's blocks and rule for withheld callers")
	return others, nil
}
