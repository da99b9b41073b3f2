package sipgateway

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
)

var (
	// originPattern captures the version of an SDP description (RFC 8866, 5.2).
	originPattern    = regexp.MustCompile(`(?m)^o=\S+ \S+ (\d{1,19}) `)
	directionPattern = regexp.MustCompile(`(?m)^a=(?:sendonly|recvonly|inactive)\b`)
	// streamPattern captures what precedes and follows the port of a media line.
	streamPattern = regexp.MustCompile(`(?m)^(m=\S+) \S+ ([^\r\n]+)`)
)

// translator is the one point at which the descriptions of a call cross the gateway. The rest of the
// gateway stores and compares them as their authors wrote them.
type translator struct {
	toPeer, toSoftphone versionSequence
	// media has no streams if isDirect is set.
	media    *mediarelay.Relay
	isDirect bool
}

// translateForPeer may wait for a TURN server.
func (t *translator) translateForPeer(ctx context.Context, description []byte) (_ []byte, err error) {
	if !t.isDirect {
		description, err = t.media.TranslateForPeer(ctx, description)
		if err != nil {
			return nil, err
		}
	}
	return t.toPeer.assignVersion(description), nil
}

func (t *translator) translateForSoftphone(description []byte) []byte {
	if !t.isDirect {
		description = t.media.TranslateForSoftphone(description)
	}
	return t.toSoftphone.assignVersion(description)
}

// versionSequence keeps the versions that one side receives in order (RFC 3264, 8), although the gateway
// repeats earlier descriptions. A receiver may ignore a changed description whose version is not higher.
type versionSequence struct {
	previous []byte
}

// assignVersion returns description unchanged if its version is already in order.
func (s *versionSequence) assignVersion(description []byte) []byte {
	prefix, version, suffix := splitVersion(description)
	_, previousVersion, previousSuffix := splitVersion(s.previous)
	if suffix != nil && previousSuffix != nil && version <= previousVersion {
		version = previousVersion
		if !isSameDescription(description, s.previous) {
			version++
		}
		description = slices.Concat(prefix, strconv.AppendUint(nil, version, 10), suffix)
	}
	s.previous = description
	return description
}

// splitVersion returns a nil suffix if description has no version.
func splitVersion(description []byte) (prefix []byte, version uint64, suffix []byte) {
	match := originPattern.FindSubmatchIndex(description)
	if match == nil {
		return description, 0, nil
	}
	version, _ = strconv.ParseUint(string(description[match[2]:match[3]]), 10, 64) // 19 digits fit.
	return description[:match[2]], version, description[match[3]:]
}

// isSameDescription ignores the version.
func isSameDescription(a, b []byte) bool {
	prefixA, _, suffixA := splitVersion(a)
	prefixB, _, suffixB := splitVersion(b)
	return bytes.Equal(prefixA, prefixB) && bytes.Equal(suffixA, suffixB)
}

// removeHold turns an answer into an offer. The directions of an answer mirror a hold by the other side,
// which could not end it if they were offered again (RFC 6337, 5.3).
func removeHold(answer []byte) []byte {
	return directionPattern.ReplaceAllLiteral(answer, []byte("a=sendrecv"))
}

func hasSameDirections(a, b []byte) bool {
	return slices.EqualFunc(directionPattern.FindAll(a, -1), directionPattern.FindAll(b, -1), bytes.Equal)
}

// rejectStreams returns the answer that rejects every stream of offer (RFC 3264, 6).
func rejectStreams(offer []byte) []byte {
	answer := []byte("v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\n")
	for _, match := range streamPattern.FindAllSubmatch(offer, -1) {
		answer = fmt.Appendf(answer, "%s 0 %s\r\n", match[1], match[2])
	}
	return answer
}
