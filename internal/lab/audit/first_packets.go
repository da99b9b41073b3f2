package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// firstPacketSampleSize is the length of the ciphertext of a first packet that the audit searches for.
const firstPacketSampleSize = 16

// recordFirstPacket keeps packet if it is an initiation with the request of a wake.
func (p *testPhone) recordFirstPacket(packet []byte) {
	var parsed access.Packet
	if parsed.Parse(slices.Clone(packet)) && len(parsed.EarlyFrame) > 0 {
		p.firstPackets = append(p.firstPackets, parsed)
	}
}

// searchFirstPackets looks in the portals for the first packets of the wakes over transport. The portal's static key opens their timestamps.
func (c *arrivalCheck) searchFirstPackets(ctx context.Context, transport access.Transport) (findings []Finding, err error) {
	if c.directory.Push == nil {
		return nil, nil
	}
	var samples patternIndex
	packetCount := 0
	for _, p := range c.phones.parties {
		if p.sockets.transport != transport {
			continue
		}
		for _, packet := range p.firstPackets {
			samples.addPattern(packet.Ciphertext[crypt.PublicKeySize:][:firstPacketSampleSize])
			samples.addPattern(packet.EarlyFrame[:firstPacketSampleSize])
			packetCount++
		}
	}
	if packetCount == 0 {
		return nil, errors.New("no wake has sent its request in an initiation; compare this host's wall clock with the portals'")
	}
	samples.buildTables()
	for _, portal := range c.portals {
		var matches matchSet
		err = errors.Join(err, portal.readSource(ctx, Memory, func(chunk chunk) {
			samples.findPatterns(chunk.data, func(number uint32, offset int) {
				matches.add(value{number: number}, func() string {
					return fmt.Sprintf("the first packet of a wake over %s at %#x", transportNames[transport], chunk.offset+uint64(offset))
				})
			})
		}))
		if len(matches.values) > 0 {
			findings = append(findings, portal.newFinding(Arrivals, len(matches.values), matches.example))
		}
	}
	return findings, err
}
