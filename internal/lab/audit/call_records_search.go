package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// bodyHeaderSize covers the form, the call ID and the fragment header of an invite. The rest is ciphertext.
	bodyHeaderSize, bodyPieceSize = 20, 16
	// minMatchingRecords must have a field at the same offset. Anything can lie beside one or two by chance.
	minMatchingRecords = 5
	nanosecondsName    = "a time in nanoseconds"
	unixTimeName       = "a Unix time"
)

// storedSources are the sources in which a lighthouse may hold a record.
var storedSources = [...]Source{Memory, Disk}

// recordField is something that a lighthouse holds at a fixed distance from the call ID of a record, or from the end of its body.
type recordField struct {
	source       Source
	name, anchor string
	offset       int
}

// fieldMatches holds the indexes of the calls whose records have one field, and the first router with one.
type fieldMatches struct {
	callIndexes map[int]bool
	router      *target
}

// searchContents adds a finding for each field that names the caller, a route or an exact time in several records.
func (c *recordCheck) searchContents(ctx context.Context, result *Result) error {
	anchorNames := [...]string{"the call ID", "the last 16 bytes of the invite"}
	var anchors patternIndex
	for _, call := range c.calls {
		anchors.addPattern(call.id[:])
		anchors.addPattern(call.body[len(call.body)-bodyPieceSize:])
	}
	anchors.buildTables()
	var mutex sync.Mutex
	fields := map[recordField]fieldMatches{}
	// isStored holds the indexes of the calls whose body each source has, for a control.
	isStored := map[Source]map[int]bool{Memory: {}, Disk: {}}
	searchChunk := func(lighthouse *target, source Source, data []byte) {
		anchors.findPatterns(data, func(number uint32, offset int) {
			mutex.Lock()
			defer mutex.Unlock()
			callIndex, anchorIndex := int(number)/len(anchorNames), int(number)%len(anchorNames)
			if anchorIndex == 1 {
				isStored[source][callIndex] = true
			}
			context := new(stateContext)
			copy(context[max(contextRadius-offset, 0):], data[max(offset-contextRadius, 0):])
			c.findFields(context, &c.calls[callIndex], func(name string, fieldOffset int) {
				field := recordField{source, name, anchorNames[anchorIndex], fieldOffset - contextRadius}
				if fields[field].router == nil {
					fields[field] = fieldMatches{map[int]bool{}, lighthouse}
				}
				fields[field].callIndexes[callIndex] = true
			})
		})
	}
	err := forEach(ctx, c.lighthouses, func(ctx context.Context, lighthouse *target) error {
		for _, source := range storedSources {
			if err := lighthouse.readSource(ctx, source, func(chunk chunk) { searchChunk(lighthouse, source, chunk.data) }); err != nil {
				return fmt.Errorf("%s of %s: %w", source, lighthouse.Name, err)
			}
		}
		return nil
	})
	if err == nil {
		c.reportContents(result, fields, isStored)
	}
	return err
}

func (c *recordCheck) reportContents(result *Result, fields map[recordField]fieldMatches, isStored map[Source]map[int]bool) {
	for field, matches := range fields {
		count := len(matches.callIndexes)
		mayBePeriodic := field.name == nanosecondsName || field.name == unixTimeName && field.source == Memory
		if count >= minMatchingRecords && (!mayBePeriodic || c.coversOneState(matches.callIndexes, isStored[field.source])) {
			example := fmt.Sprintf("%s at offset %+d from %s", field.name, field.offset, field.anchor)
			result.addMatch(Finding{topology.Lighthouse, matches.router.Name, field.source, RecordContents, count, example})
		}
	}
	for _, source := range storedSources {
		storedCount := len(isStored[source])
		summary := fmt.Sprintf("the examined lighthouses show only %d of the audit's %d call records in their %s", storedCount, len(c.calls), source)
		if c.coversAllGroups {
			result.applyControl(Finding{Level: topology.Lighthouse, Source: source, Category: RecordContents, Example: summary}, storedCount >= recordedCallCount)
		} else if storedCount < minMatchingRecords {
			result.Omissions = append(result.Omissions, "inconclusive: "+summary)
		}
	}
	result.RecordCount = len(isStored[Disk])
	result.addCheck("%d call records in %d lighthouses for a caller, a handle, a route and a time more exact than a minute", result.RecordCount, len(c.lighthouses))
}

// coversOneState reports whether isMatch holds all stored calls whose callees have rung, or all others. Periodic work, such as the
// renewal of a lease or a status message, leaves objects with a time in the heap between records, and so beside some of them.
func (c *recordCheck) coversOneState(isMatch, isStored map[int]bool) bool {
	isCovered := map[bool]bool{}
	for callIndex := range isStored {
		hasRung := c.calls[callIndex].hasRung
		wasCovered, isSeen := isCovered[hasRung]
		isCovered[hasRung] = isMatch[callIndex] && (wasCovered || !isSeen)
	}
	return isCovered[false] || isCovered[true]
}

// findFields calls found for each thing in context that a record must not hold.
func (c *recordCheck) findFields(context *stateContext, call *recordedCall, found func(name string, offset int)) {
	caller := call.caller
	hash := caller.id.Hash()
	for _, form := range [...][]byte{caller.id[:], hash[:], convertToX25519([]identity.ID{caller.id})[0].Bytes()} {
		for offset := range findAll(context[:], form[:anchorSize]) {
			found("the caller", offset)
		}
	}
	for _, holder := range c.keyHolders {
		holder.openHandles(context[:], func(level topology.Level, contents []byte, offset int) {
			if level != topology.Spine || call.isRouteOfParty(contents) {
				found(fmt.Sprintf("a handle of a %s", level), offset)
			}
		})
	}
	for offset := range c.window.findTimes(context, FrameRetention) {
		found(nanosecondsName, offset)
	}
	for offset := range len(context) - 7 {
		if c.window.hasUnixTime(context[offset:]) {
			found(unixTimeName, offset)
		}
	}
}

// isRouteOfParty reports whether the contents of a spine's handle have the phone-spine key of the caller or the callee. A Raft entry
// has its rows just before its inbox changes, so the route of an unrelated phone often lies at one offset from a call ID.
func (r *recordedCall) isRouteOfParty(contents []byte) bool {
	const groupIDSize = 2
	key := crypt.LayerKey(contents[groupIDSize:])
	return slices.ContainsFunc(r.layers, func(layer []byte) bool {
		_, isAuthentic := key.Open(nil, crypt.Downlink, layer)
		return isAuthentic
	})
}

// hasUnixTime reports whether data starts with a Unix time of the window in seconds (32 bits), milliseconds or microseconds.
func (w callWindow) hasUnixTime(data []byte) bool {
	for _, order := range [...]binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		word := int64(order.Uint64(data))
		for _, candidate := range [...]time.Time{time.Unix(int64(order.Uint32(data)), 0), time.UnixMilli(word), time.UnixMicro(word)} {
			if elapsed := candidate.Sub(w.wallTime); elapsed > -time.Second && elapsed <= w.duration+FrameRetention {
				return true
			}
		}
	}
	return false
}

// bodyIndex finds what only the attempts of a recordCheck have brought to a lighthouse.
type bodyIndex struct {
	pieces patternIndex
	// callIndexes holds the call of each piece.
	callIndexes []int
}

func (c *recordCheck) newBodyIndex() *bodyIndex {
	index := new(bodyIndex)
	for callIndex, call := range c.calls {
		for piece := range slices.Chunk(call.body[bodyHeaderSize:], bodyPieceSize) {
			if len(piece) == bodyPieceSize {
				index.pieces.addPattern(piece)
				index.callIndexes = append(index.callIndexes, callIndex)
			}
		}
	}
	index.pieces.buildTables()
	return index
}

// findResidue returns a finding for each source of lighthouse with a piece of an acknowledged record, or a handle for its caller.
func (c *recordCheck) findResidue(ctx context.Context, lighthouse *target, index *bodyIndex) (findings []Finding, err error) {
	for _, source := range storedSources {
		var pieces, handles matchSet
		err := lighthouse.readSource(ctx, source, func(chunk chunk) {
			addMatch := func(matches *matchSet, callIndex int, what string, offset int) {
				matches.add(value{number: uint32(callIndex)}, func() string {
					return fmt.Sprintf("%s at %#x in %s", what, chunk.offset+uint64(offset), cmp.Or(chunk.path, "memory"))
				})
			}
			index.pieces.findPatterns(chunk.data, func(number uint32, offset int) {
				addMatch(&pieces, index.callIndexes[number], "16 bytes of an invite", offset)
			})
			lighthouse.openHandles(chunk.data, func(_ topology.Level, contents []byte, offset int) {
				if callIndex := c.findCallOfHandle(contents); callIndex >= 0 {
					addMatch(&handles, callIndex, "a callee's handle for its caller", offset)
				}
			})
		})
		if err != nil {
			return nil, fmt.Errorf("%s of %s: %w", source, lighthouse.Name, err)
		}
		for _, matches := range [...]matchSet{pieces, handles} {
			if count := len(matches.values); count > 0 {
				findings = append(findings, Finding{topology.Lighthouse, lighthouse.Name, source, AcknowledgedRecords, count, matches.example})
			}
		}
	}
	return findings, nil
}

// findCallOfHandle returns the index of the call whose caller a handle inside contents names, or -1.
func (c *recordCheck) findCallOfHandle(contents []byte) int {
	callIndex := -1
	for _, holder := range c.keyHolders {
		holder.openHandles(contents, func(_ topology.Level, inner []byte, _ int) {
			callIndex = slices.IndexFunc(c.calls, func(call recordedCall) bool { return bytes.Contains(inner, call.caller.id[:handle.PrefixSize]) })
		})
	}
	return callIndex
}
