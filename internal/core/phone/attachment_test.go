package phone

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestHandshakeHonorsCookieAndRetryAfter(t *testing.T) {
	f := newFixture(t)
	cookie, start := access.Cookie{7}, f.now
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		if initiation.Cookie != cookie {
			return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: cookie, RetryAfter: 4 * time.Second}
		}
		require.InDelta(t, 4*time.Second, f.now.Sub(start), float64(2*time.Second))
		return nil
	}
	f.login()
	f.run(6 * time.Second)
	require.NotContains(t, f.phone.GetPortals(), topology.RouterID(0))
}

func TestLoginWaitsForASecondPortalThatDefersIt(t *testing.T) {
	for name, test := range map[string]struct {
		deferral     time.Duration
		hasTwoTokens bool
	}{
		"beyond the cookie's lifetime": {2 * timing.CookieLifetime, true},
		"forever":                      {time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			start, initiationCount := f.now, 0
			f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
				initiationCount++
				if initiationCount == 1 || f.now.Sub(start) > test.deferral {
					return nil
				}
				retryAfter := min(f.now.Sub(start)+10*time.Second, timing.MaxQueueWait)
				return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{7}, RetryAfter: retryAfter}
			}
			f.login()
			f.run(timing.MaxLoginDeferral)
			require.Equal(t, test.hasTwoTokens, f.takeFrames(wire.ClassRegister)[0].OtherToken != wire.Token{})
			require.Less(t, initiationCount, 20)
		})
	}
}

func TestSecondHandshakeOfALoginIsUrgentInEitherOrderOfTheReplies(t *testing.T) {
	for _, admittedNumber := range []int{1, 2} {
		f := newFixture(t)
		initiationCount := 0
		f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
			initiationCount++
			if initiationCount == admittedNumber || initiation.Priority != wire.PriorityBackground {
				return nil
			}
			return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{7}, RetryAfter: timing.MaxOverloadRetryAfter}
		}
		f.login()
		require.NotContains(t, f.phone.GetPortals(), topology.RouterID(0), "initiation %d was admitted", admittedNumber)
		require.Equal(t, 3, initiationCount)
	}
}

func TestReachablePhoneReplacesAPortalBehindTheWaitingLogins(t *testing.T) {
	const retryAfter = timing.MaxQueueWait - time.Second
	f, request := newRegisteredFixture(t)
	var initiationTimes []clock.Time
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		initiationTimes = append(initiationTimes, f.now)
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{7}, RetryAfter: retryAfter}
	}
	reset := access.Packet{Kind: access.PacketReset, ID: request.session.ID, ResetToken: access.ResetToken{1}}
	f.phone.HandlePacket(f.now, reset.Append(nil))
	f.run(4 * retryAfter)
	require.Greater(t, len(initiationTimes), 2)
	for index, initiationTime := range initiationTimes[1:] {
		require.InDelta(t, retryAfter, initiationTime.Sub(initiationTimes[index]), float64(retryAfter/2))
	}
}

func TestHandshakeSkipsDrainingPortals(t *testing.T) {
	f := newFixture(t)
	initiationCount := 0
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		initiationCount++
		if initiationCount > 2 {
			return nil
		}
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{7}, RetryAfter: timing.ClosedRetryAfter}
	}
	f.login()
	f.run(2 * timing.HandshakeSchedule[0])
	require.NotZero(t, f.takeRequest().OtherToken)
}

func TestEndlessCookiesDoNotCauseAPacketLoop(t *testing.T) {
	f := newFixture(t)
	initiationCount := 0
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		initiationCount++
		require.Less(t, initiationCount, 100)
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{byte(initiationCount)}}
	}
	f.login()
	f.run(time.Minute)
	require.Contains(t, f.takeEvents(), "unreachable")
}

func TestResetNeedsItsToken(t *testing.T) {
	f, request := newRegisteredFixture(t)
	reset := access.Packet{Kind: access.PacketReset, ID: request.session.ID}
	f.phone.HandlePacket(f.now, reset.Append(nil))
	require.NotContains(t, f.phone.GetPortals(), topology.RouterID(0))
	reset.ResetToken = access.ResetToken{1}
	f.phone.HandlePacket(f.now, reset.Append(nil))
	require.Contains(t, f.phone.GetPortals(), topology.RouterID(0))
}

func TestTrackedAttachmentsAreExactlyTheOpenOnes(t *testing.T) {
	f := newFixture(t)
	tracked := map[access.AttachmentID]bool{}
	f.host.config.TrackAttachment = func(_ *Phone, id access.AttachmentID, isOpen bool) {
		require.NotEqual(t, isOpen, tracked[id])
		tracked[id] = true
		if !isOpen {
			delete(tracked, id)
		}
	}
	f.login()
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	require.Len(t, tracked, 2)
	f.phone.PowerOff()
	require.Empty(t, tracked)
	require.Equal(t, clock.Never, f.phone.GetNextTimer())
}

func TestIdlePhoneIsSmall(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	// A simulator keeps its phones in one slice, so 4 million of this size take 6.7 GB.
	require.LessOrEqual(t, int(unsafe.Sizeof(f.phone)), 1680)
	require.Nil(t, f.phone.registration.request)

	// The two keepalives allocate nothing beyond the ciphers of access.Session.
	f.host.config.SendPacket = func(*Phone, *topology.PortalEntry, wire.Class, []byte) {}
	session, scratch := f.phone.visit.attachments[0].session, new(buffer)
	cipherAllocations := testing.AllocsPerRun(100, func() { session.Seal(scratch[:0], nil) })
	require.GreaterOrEqual(t, 2*cipherAllocations, testing.AllocsPerRun(100, func() {
		f.phone.visit.attachments[0].unansweredCount, f.phone.visit.attachments[1].unansweredCount = 0, 0
		f.phone.visit.keepaliveTimer = f.now
		f.phone.Advance(f.now)
	}))
}

func TestBootstrapFetchesTheDirectoryBeforeItRegisters(t *testing.T) {
	f := newFixture(t)
	f.host.SetDirectory(&topology.Directory{Regions: newDirectory().Regions})
	f.directoryVersion, f.signedDirectory = 1, make([]byte, 20*access.DirectoryChunkSize+5)
	f.random.Fill(f.signedDirectory)
	f.dropChunk = func() bool { return f.random.IntN(5) == 0 }
	f.login()
	f.run(5 * time.Second)
	require.Equal(t, f.signedDirectory, f.events[0].Data)
	require.Empty(t, f.takeFrames(wire.ClassRegister))

	f.host.SetDirectory(newDirectory())
	f.phone.Advance(f.now)
	require.NotZero(t, f.takeRequest().OtherToken)
}

func TestDownloadRestartsIfThePortalLoadsANewerDirectory(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.directoryVersion, f.signedDirectory = 2, make([]byte, 20*access.DirectoryChunkSize)
	chunkCount := 0
	f.dropChunk = func() bool {
		chunkCount++
		if chunkCount == 12 {
			f.directoryVersion, f.signedDirectory = 3, make([]byte, 30*access.DirectoryChunkSize)
			f.random.Fill(f.signedDirectory)
		}
		return false
	}
	f.run(timing.KeepaliveInterval)
	require.EqualValues(t, 3, f.events[0].Version)
	require.Equal(t, f.signedDirectory, f.events[0].Data)
}

func TestNoDownloadWithoutReason(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"same version": func(f *fixture) { f.directoryVersion = 1 },
		"opted out":    func(f *fixture) { f.host.config.FetchDirectory = false },
		"oversized":    func(f *fixture) { f.signedDirectory = make([]byte, maxDirectorySize+1) },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRegisteredFixture(t)
			f.directoryVersion, f.signedDirectory = 2, []byte{1}
			prepare(f)
			f.run(2 * timing.KeepaliveInterval)
			require.Empty(t, f.takeEvents())
		})
	}
}

func TestRemovedRegionIsReportedWhileItStillWorks(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	portals, directory := f.phone.GetPortals(), newDirectory()
	directory.Regions[0].ID = 9
	f.host.SetDirectory(directory)
	f.phone.Advance(f.now)
	f.run(2 * timing.ReplacementJitter)
	require.Contains(t, f.takeEvents(), "unreachable")
	require.Equal(t, portals, f.phone.GetPortals())
}

func TestPhoneLeavesAPortalThatTheDirectoryRemoves(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	removed, directory := f.phone.GetPortals()[0], newDirectory()
	directory.Regions[0].Portals[removed-1].ID = 9
	f.host.SetDirectory(directory)
	f.phone.Advance(f.now)
	f.run(timing.ReplacementJitter)
	require.NotContains(t, f.phone.GetPortals(), removed)
	for end := f.now.Add(time.Duration(len(directory.Regions[0].Portals)-2) * timing.ReplacementDelayPerPortal); f.now < end && len(f.frames) == 0; {
		f.run(100 * time.Millisecond)
	}
	require.NotZero(t, f.takeRequest().OtherToken)
}

func TestRoamDuringACallShortensRetryAfter(t *testing.T) {
	f := newFixture(t)
	f.login()
	request := f.takeRequest()
	f.acknowledge(request, 1)
	f.run(time.Second)
	id, _ := f.startCallWithPeer(request, false)
	f.phone.calls.findCall(id).enterState(stateConnected, clock.Never)
	initiationCount := 0
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		initiationCount++
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{7}, RetryAfter: timing.MaxOverloadRetryAfter}
	}
	require.NoError(t, f.phone.ChangeNetwork(f.now, f.phone.visit.region))
	f.run(6 * timing.InCallRetryAfter)
	require.GreaterOrEqual(t, initiationCount, 2*4)
}
