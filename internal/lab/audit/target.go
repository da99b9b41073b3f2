package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

const (
	chunkSize = 1 << 20
	// chunkOverlap exceeds the longest pattern in its longest encoding, and the longest handle.
	chunkOverlap = 512
)

// chunk is a piece of a source.
type chunk struct {
	data []byte
	// path is empty for memory, where offset is an address.
	path   string
	offset uint64
}

// visitFunc receives a chunk that is valid until it returns.
type visitFunc func(chunk)

// span is a range of offsets or addresses.
type span struct{ start, end uint64 }

// readChunks passes span to visit in overlapping chunks. It stops at the end of input.
func readChunks(input io.ReaderAt, span span, path string, visit visitFunc) error {
	buffer := make([]byte, min(span.end-span.start, chunkSize))
	for offset := span.start; ; offset += chunkSize - chunkOverlap {
		size, err := input.ReadAt(buffer[:min(span.end-offset, chunkSize)], int64(offset))
		visit(chunk{buffer[:size], path, offset})
		if errors.Is(err, io.EOF) || offset+uint64(size) == span.end {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// readFile ignores a file that a running router has just removed.
func readFile(path, name string, visit visitFunc) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return readChunks(file, span{0, math.MaxInt64}, name, visit)
}

// target is a router under audit, with what its bundle gives to whoever seizes it.
type target struct {
	*cluster.Router
	// pid is zero if the router is not running.
	pid      int
	contents *bundle.Contents
	// keyring is nil for a portal.
	keyring *handle.Keyring
	// keys holds the group's secrets and the handle keys that follow from them.
	keys []crypt.Key
}

// newTarget reads the router's bundle. Unlike bundle.Load, it installs no pending update.
func newTarget(router *cluster.Router, epochLength time.Duration) (*target, error) {
	t := &target{Router: router}
	t.pid, _ = router.ReadPID() // The disk and log of a stopped router are examined all the same.
	path := filepath.Join(router.Directory, bundle.InstalledFile)
	encoded, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	t.contents, err = bundle.DecodeContents(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(t.contents.Secrets) == 0 {
		return t, nil
	}
	epoch := bundle.GetEpoch(time.Now(), epochLength)
	for _, secret := range t.contents.ListSecrets() {
		t.keys = append(t.keys, secret.ExchangeSeed, secret.Chain)
		for secret.Ratchet(max(epoch, 1) - 1); secret.Epoch <= epoch+1; secret.Ratchet(secret.Epoch + 1) {
			t.keys = append(t.keys, secret.Chain, secret.DeriveHandleKey())
		}
	}
	t.keyring = new(handle.Keyring)
	return t, t.keyring.Load(t.contents.ListSecrets(), t.contents.Secrets[0].Generation, epoch)
}

func (t *target) getGroupID() groupID { return groupID{t.Level, t.Group} }

// errUnavailable marks a source that a stopped or paused router does not have.
var errUnavailable = errors.New("not examined")

// readSource passes every byte of source to visit.
func (t *target) readSource(ctx context.Context, source Source, visit visitFunc) error {
	switch {
	case source == Disk:
		return errors.Join(t.readDirectory(visit), t.readOpenFiles(visit))
	case source == Log:
		return readFile(t.GetLogPath(), t.GetLogPath(), visit)
	case t.pid == 0:
		return fmt.Errorf("%w: the router is not running", errUnavailable)
	case source == Memory:
		err := readMemory(t.pid, visit)
		if pid, _ := t.ReadPID(); err != nil && pid != t.pid {
			return fmt.Errorf("%w: the router exited during the audit", errUnavailable)
		}
		return err
	}
	metrics, err := status.FetchMetrics(ctx, t.AdminAddress)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnavailable, err)
	}
	visit(chunk{data: metrics, path: "/metrics"})
	report, err := t.FetchStatus(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnavailable, err)
	}
	visit(chunk{data: fmt.Appendf(nil, "%+v", *report), path: "/status"})
	return nil
}

func (t *target) readDirectory(visit visitFunc) error {
	return filepath.WalkDir(t.Directory, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		visit(chunk{data: []byte(entry.Name()), path: filepath.Dir(path)})
		if !entry.Type().IsRegular() || path == t.GetLogPath() {
			return nil
		}
		return readFile(path, path, visit)
	})
}

// readOpenFiles covers the files that the router holds open after their removal, or elsewhere.
func (t *target) readOpenFiles(visit visitFunc) error {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", t.pid)) // The pattern is valid.
	for _, descriptor := range descriptors {
		path, _ := os.Readlink(descriptor) // A descriptor that was just closed fails the test below.
		info, err := os.Stat(descriptor)
		isInDirectory := strings.HasPrefix(path, t.Directory+"/") && !strings.HasSuffix(path, " (deleted)")
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 || isInDirectory {
			continue
		}
		if err := readFile(descriptor, path, visit); err != nil {
			return err
		}
	}
	return nil
}

// handleKinds lists the length of each kind of handle and the only level that may open it.
var handleKinds = []struct {
	kind  handle.Kind
	size  int
	level topology.Level
}{
	{handle.KindRelay, handle.RelaySize, topology.Relay},
	{handle.KindSpine, handle.SpineSize, topology.Spine},
	{handle.KindUplink, handle.UplinkSize, topology.Spine},
	{handle.KindSender, handle.SenderSize, topology.Lighthouse},
	{handle.KindResume, handle.ResumeSize, topology.Lighthouse},
	{handle.KindReply, handle.SealedReplySize, topology.Lighthouse},
	{handle.KindPeer, handle.PeerSize, topology.Lighthouse},
}

// openHandles tries the router's keys on every kind of handle, at every offset of data that names one
// of those keys. It calls found with the level that the handle belongs to.
func (t *target) openHandles(data []byte, found func(level topology.Level, contents []byte, offset int)) {
	if t.keyring == nil {
		return
	}
	var buffer [chunkOverlap]byte
	for _, header := range t.keyring.ListHeaders() {
		for offset := range findAll(data, header) {
			for _, kind := range handleKinds {
				if offset+kind.size > len(data) {
					continue
				}
				if contents, isOpened := t.keyring.Open(buffer[:0], kind.kind, data[offset:][:kind.size]); isOpened {
					found(kind.level, contents, offset)
				}
			}
		}
	}
}
