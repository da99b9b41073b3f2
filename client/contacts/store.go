package contacts

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/textfile"
)

const formatVersion = 1

// editMutex serializes the edits in an application's own storage, which has no lock file.
var editMutex sync.Mutex

// Store is the contacts file of a profile. In a directory, several processes may use it at once.
type Store struct {
	profile *client.Profile
	// lastBook is the last contents that could be read.
	lastBook atomic.Pointer[Book]
}

// Open reads the contacts file of profile. A missing file is an empty book.
func Open(profile *client.Profile) (*Store, error) {
	store := &Store{profile: profile}
	book, err := store.readBook()
	if err != nil {
		return nil, err
	}
	store.lastBook.Store(book)
	return store, nil
}

// GetBook returns the current contents, which the caller must not modify. While the file is unreadable
// it returns the previous ones, and after a wipe an empty book.
func (s *Store) GetBook() *Book {
	book, _ := s.RefreshBook()
	return book
}

// RefreshBook is GetBook, and also returns the error of the read.
func (s *Store) RefreshBook() (*Book, error) {
	book, err := s.readBook()
	if errors.Is(err, client.ErrProfileChanged) {
		book = &Book{Version: formatVersion}
	}
	if book == nil {
		return s.lastBook.Load(), err
	}
	s.lastBook.Store(book)
	return book, err
}

// ScreenCall applies [Book.ScreenCall] to the current contents. While the file is unreadable it defers every
// caller, because another Store may have added a block since the last read.
func (s *Store) ScreenCall(caller client.Peer) client.Verdict {
	book, err := s.RefreshBook()
	if err != nil {
		return client.VerdictDefer
	}
	return book.ScreenCall(caller)
}

// Edit applies change to the file atomically. It writes nothing if change fails.
func (s *Store) Edit(change func(book *Book) error) (err error) {
	if s.profile.GetDirectory() == "" {
		editMutex.Lock()
		defer editMutex.Unlock()
	} else {
		lock := flock.New(s.getPath() + ".lock")
		if err := lock.Lock(); err != nil {
			return fmt.Errorf("lock %s: %w", s.getPath(), err)
		}
		defer func() {
			_ = lock.Unlock()
			if errors.Is(err, client.ErrProfileChanged) && s.isWiped() {
				_ = os.Remove(lock.Path()) // This edit may have created it after the wipe.
			}
		}()
	}
	book, err := s.readBook()
	if err != nil {
		return err
	}
	if err := change(book); err != nil {
		return err
	}
	contents, err := json.MarshalIndent(book, "", "  ")
	if err != nil {
		return err
	}
	if err := s.profile.GetStorage().Write(client.ContactsRecord, append(contents, '\n')); err != nil {
		return err
	}
	s.lastBook.Store(book)
	return nil
}

func (s *Store) isWiped() bool {
	_, err := client.OpenProfile(s.profile.GetDirectory())
	return errors.Is(err, client.ErrNoIdentity)
}

func (s *Store) getPath() string {
	return filepath.Join(s.profile.GetDirectory(), client.ContactsRecord)
}

func (s *Store) readBook() (*Book, error) {
	contents, err := s.profile.GetStorage().Read(client.ContactsRecord)
	if errors.Is(err, fs.ErrNotExist) {
		return &Book{Version: formatVersion}, nil
	}
	if err != nil {
		return nil, err
	}
	book, err := parseBook(textfile.Normalize(contents))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.getPath(), err)
	}
	return book, nil
}

func parseBook(contents []byte) (*Book, error) {
	book := new(Book)
	decoder := json.NewDecoder(bytes.NewReader(contents))
	decoder.DisallowUnknownFields() // A misspelled "blocked" must not unblock anyone.
	if err := decoder.Decode(book); err != nil {
		return nil, err
	}
	// The next edit would discard the rest, such as a second file that was appended.
	if offset := decoder.InputOffset(); len(bytes.TrimSpace(contents[offset:])) > 0 {
		return nil, fmt.Errorf("text follows the JSON object, after byte %d", offset)
	}
	if err := checkUniqueKeys(json.NewDecoder(bytes.NewReader(contents))); err != nil {
		return nil, err
	}
	if book.Version != formatVersion {
		return nil, fmt.Errorf("key \"version\" is %d, expected %d", book.Version, formatVersion)
	}
	return book, nil
}

// checkUniqueKeys reads one value, and fails if an object in it repeats a key. Package json ignores the letter case
// of keys, and would keep only the last value.
func checkUniqueKeys(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	var keys []string
	for decoder.More() {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			key, _ := token.(string)
			if slices.ContainsFunc(keys, func(previous string) bool { return strings.EqualFold(previous, key) }) {
				return fmt.Errorf("key %q is repeated, before byte %d", key, decoder.InputOffset())
			}
			keys = append(keys, key)
		}
		if err := checkUniqueKeys(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
