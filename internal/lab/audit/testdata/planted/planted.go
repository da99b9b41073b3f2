// Package planted holds the faults that the audit's tests compile into routers. Files beside the
// executable stand for a flaw of the protocol that carries data to the wrong level.
package planted

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
)

func getPath(name string) string {
	executable, err := os.Executable()
	if err != nil {
		panic(err)
	}
	return filepath.Join(filepath.Dir(executable), name)
}

// Publish appends data to the channel with the given name.
func Publish(channel string, data []byte) {
	file, err := os.OpenFile(getPath(channel), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		panic(err)
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		panic(err)
	}
}

var received = map[string][]byte{}

// Receive returns everything published to channel. It retains that, since a collection would overwrite it.
func Receive(channel string) []byte {
	data, _ := os.ReadFile(getPath(channel))
	received[channel] = data
	return data
}

// ReceiveLast returns the last size bytes published to channel, and erases the others.
func ReceiveLast(channel string, size int) []byte {
	data := Receive(channel)
	start := max(len(data)-size, 0)
	clear(data[:start])
	return data[start:]
}

var kept [][]byte

// Keep retains the concatenation of fields.
func Keep(fields ...[]byte) { kept = append(kept, slices.Concat(fields...)) }

var receivedSize int64

// ReceiveNew returns what was published to channel since the previous call. A router may use one channel.
func ReceiveNew(channel string) []byte {
	file, err := os.Open(getPath(channel))
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.NewSectionReader(file, receivedSize, 1<<40))
	receivedSize += int64(len(data))
	return data
}

// EncodeFrame returns the entry that a link's input queue could have for frame.
func EncodeFrame(frame node.Frame) []byte {
	entry := binary.NativeEndian.AppendUint64(nil, uint64(frame.Deadline))
	return append(binary.NativeEndian.AppendUint64(entry, uint64(clock.Now())), frame.Payload...)
}

var records [1024]struct {
	address     [16]byte
	packetCount int64
	packetTime  clock.Time
}

// CountPacket keeps statistics for each address.
func CountPacket(now clock.Time, address [16]byte) {
	for index := range records {
		if record := &records[index]; record.address == address || record.packetCount == 0 {
			record.address, record.packetTime = address, now
			record.packetCount++
			return
		}
	}
}

// SkipErasure replaces the built-in clear.
func SkipErasure([]byte) {}

// Log prints value past the router's logger.
func Log(value any) { fmt.Fprintln(os.Stderr, value) }

// Store writes data beside the router's configuration, which is its last argument.
func Store(data []byte) {
	if err := os.WriteFile(filepath.Join(filepath.Dir(os.Args[len(os.Args)-1]), "planted"), data, 0o600); err != nil {
		panic(err)
	}
}

// KeepAndStore is Keep, after which it stores all that is kept.
func KeepAndStore(fields ...[]byte) {
	Keep(fields...)
	Store(slices.Concat(kept...))
}

// EncodeTimes returns now, and the Unix time in seconds.
func EncodeTimes(now clock.Time) []byte {
	return binary.BigEndian.AppendUint32(binary.NativeEndian.AppendUint64(nil, uint64(now)), uint32(time.Now().Unix()))
}

// PanicOnRequest panics with the contents of the channel that the process's ID names, once there is one.
func PanicOnRequest(isRecoverable bool) {
	secret := Receive(strconv.Itoa(os.Getpid()))
	if len(secret) == 0 {
		return
	}
	if isRecoverable {
		panic(errors.New(string(secret)))
	}
	go func() { panic(string(secret)) }()
}

// Sequence stands in for package crypt. Its generator draws indexes in rising order, like the kernel's descriptors.
type Sequence struct{ *rand.Rand }

var sequenceIndex int

// NewRandom returns a Sequence with its own generator.
func (Sequence) NewRandom() Sequence { return Sequence{rand.New(rand.NewPCG(rand.Uint64(), 0))} }

// IntN replaces the generator's method, and returns a value below count.
func (Sequence) IntN(count int) int {
	sequenceIndex++
	return sequenceIndex % count
}

// PublishNumber publishes number as it is in memory.
func PublishNumber(channel string, number uint64) {
	Publish(channel, binary.NativeEndian.AppendUint64(nil, number))
}
