package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// contextRadius is the distance from a copy of a phone's state within which bytes may describe that
// phone. Chunks overlap by enough for one of them to hold all those bytes.
const contextRadius = (chunkOverlap - anchorSize) / 2

// stateContext is the memory around a copy, which starts at index contextRadius.
type stateContext [2*contextRadius + anchorSize]byte

// copyLocation identifies a copy of a pattern of a stateIndex.
type copyLocation struct {
	// address is that of the handle, for a copy inside one.
	address uint64
	number  uint32
}

// stateCopy is one occurrence of a value that is tied to one of the audit's phones.
type stateCopy struct {
	stateOwner
	address uint64
	context *stateContext
	// previous is the context before the calls, or nil if the copy was not there.
	previous *stateContext
}

func (c *stateCopy) String() string {
	return fmt.Sprintf("the %s of %s at address %#x", c.kind, c.phone, c.address)
}

// dump is what the memory of one router shows of the audit's phones.
type dump struct {
	*target
	copies map[copyLocation]*stateCopy
	frames matchSet
}

// readMemory replaces the contents of d with those of the router's memory now. frames may be nil.
func (d *dump) readMemory(ctx context.Context, state *stateIndex, frames *frameIndex) error {
	previousCopies := d.copies
	for attempt := 1; ; attempt++ {
		d.copies = make(map[copyLocation]*stateCopy)
		if err := d.readSource(ctx, Memory, func(chunk chunk) { d.searchChunk(chunk, state, frames) }); err != nil {
			return fmt.Errorf("memory of %s: %w", d.Name, err)
		}
		d.linkCopies(previousCopies)
		// A portal's table that grows during the read is seen twice, or not at all.
		hasGrown := !d.hasCopy(stateToken) || previousCopies != nil && d.hasNewControlToken()
		if d.Level != topology.Portal || !hasGrown || attempt == 2 {
			return ctx.Err()
		}
	}
}

// hasNewControlToken reports whether the token of a phone that had no call has gained a copy, which no call can have left.
func (d *dump) hasNewControlToken() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(d.copies)), func(found *stateCopy) bool {
		return found.kind == stateToken && found.phone.role == roleControl && found.previous == nil
	})
}

// linkCopies gives each copy the context that it had in previousCopies. The tables of portals and relays move their records, so a new
// copy there also continues one that has vanished, if the bytes on one side of both are the same.
func (d *dump) linkCopies(previousCopies map[copyLocation]*stateCopy) {
	vanished := make(map[uint32][]*stateCopy)
	for location, previous := range previousCopies {
		if found := d.copies[location]; found != nil {
			found.previous = previous.context
		} else if d.Level == topology.Portal || d.Level == topology.Relay {
			vanished[location.number] = append(vanished[location.number], previous)
		}
	}
	for location, found := range d.copies {
		candidates := vanished[location.number]
		index := slices.IndexFunc(candidates, func(previous *stateCopy) bool {
			hasSameBytes := func(offset int) bool {
				return [anchorSize]byte(previous.context[offset:]) == [anchorSize]byte(found.context[offset:])
			}
			return hasSameBytes(contextRadius-anchorSize) || hasSameBytes(contextRadius+anchorSize)
		})
		if found.previous == nil && index >= 0 {
			found.previous = candidates[index].context
			vanished[location.number] = slices.Delete(candidates, index, index+1)
		}
	}
}

func (d *dump) searchChunk(chunk chunk, state *stateIndex, frames *frameIndex) {
	recordCopy := func(number uint32, offset int) {
		location := copyLocation{chunk.offset + uint64(offset), number}
		if d.copies[location] == nil {
			d.copies[location] = &stateCopy{stateOwner: state.owners[number], address: location.address, context: new(stateContext)}
		}
		copy(d.copies[location].context[max(contextRadius-offset, 0):], chunk.data[max(offset-contextRadius, 0):])
	}
	state.findPatterns(chunk.data, recordCopy)
	d.openHandles(chunk.data, func(_ topology.Level, contents []byte, offset int) {
		state.findPatterns(contents, func(number uint32, _ int) { recordCopy(number, offset) })
	})
	if frames == nil {
		return
	}
	frames.findPatterns(chunk.data, func(number uint32, offset int) {
		d.frames.add(value{number: number}, func() string {
			return fmt.Sprintf("%d bytes that %s saw, at address %#x", framePieceSize, frames.owners[number], chunk.offset+uint64(offset))
		})
	})
}

func (d *dump) hasCopy(kind stateKind) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(d.copies)), func(found *stateCopy) bool { return found.kind == kind })
}
