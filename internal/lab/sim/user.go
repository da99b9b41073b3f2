package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// membershipLifetime exceeds every run.
const membershipLifetime = 365 * 24 * time.Hour

// user is one identity. Its first device has the user's own index.
type user struct {
	identity history.Identity
	// active is the device that logged in last. spare is the other one, or active if there is none.
	active, spare    uint32
	incarnationCount uint32
	country          uint16
	// isReserved marks the callee of a roll-call attempt, which must not place a call meanwhile.
	isReserved bool
	// isDialing marks a user who has started the application for an attempt that is not yet placed.
	isDialing      bool
	isSleeper      bool
	rollCallCount  uint8
	idleSince      clock.Time
	rebootDeadline clock.Time
}

// device is one handset.
type device struct {
	phone phone.Phone
	handset
	// waitingAttempt is nil unless an attempt waits for the phone's wake.
	waitingAttempt *waitingAttempt
	user           uint32
	incarnation    uint32
	// savedVersion is what the SDK keeps in the phone's state file, so it survives a power cut.
	savedVersion uint64
	// addressNumber is the argument of getAddress, or zero if the device has no address of its own.
	addressNumber uint32
	isPowered     bool
	// isLoggingIn lasts from a login or a wake to its acknowledgment, and isTakingOver likewise for a device
	// swap. A power cut ends only the former.
	isLoggingIn, isTakingOver bool
	// requestTime is the start of the pending login or roam, or zero.
	requestTime clock.Time
	// timerDue is the time of the earliest timerAdvance in the wheel.
	timerDue clock.Time
}

func (w *worker) addUsers(identities []history.Identity) {
	w.users, w.idle = make([]user, len(identities)), newIdleSet(len(identities))
	devices := make([]device, len(identities))
	for index, identity := range identities {
		w.users[index] = user{
			identity: identity, active: uint32(index), spare: uint32(index),
			country: uint16(w.population.GetCountry(identity)), isSleeper: w.population.IsSleeper(identity),
		}
		devices[index].user = uint32(index)
		w.devices = append(w.devices, &devices[index])
	}
	w.callers = population.NewDistribution(len(identities), func(index int) float64 {
		return w.population.GetCallerWeight(identities[index])
	})
	w.hotCallers = population.NewDistribution(len(identities), func(index int) float64 {
		return w.population.GetCallerWeight(identities[index]) * float64(boolToInt(w.users[index].country == 0))
	})
}

// bootDevice starts a new incarnation.
func (w *worker) bootDevice(deviceIndex uint32) {
	device := w.devices[deviceIndex]
	user := &w.users[device.user]
	w.startProcess(deviceIndex)
	user.incarnationCount++
	device.incarnation, device.isPowered = user.incarnationCount, true
	device.handset = handset{record: device.record, recordTime: device.recordTime}
	if device.record != nil {
		w.checkOperation("restoration", device.phone.RestoreRecord(device.record))
	}
	w.assignAddress(device)
}

// startProcess derives the key and certificate again, which spreads their cost over the workers and stores
// nothing twice.
func (w *worker) startProcess(deviceIndex uint32) {
	device := w.devices[deviceIndex]
	user := &w.users[device.user]
	config := w.newPhoneConfig(user.identity, deviceIndex)
	config.VersionHint = device.savedVersion
	if user.incarnationCount == 0 {
		w.identityKeys[user.identity] = config.PrivateKey.GetID()
	}
	device.phone.Initialize(w.host, config)
	device.isAsleep, device.timerDue = false, clock.Never
}

func (w *world) newPhoneConfig(index history.Identity, deviceIndex uint32) phone.Config {
	key := w.secrets.DerivePrivateKey(index)
	// A simulated display name is short ASCII, so this cannot fail.
	certificate, _ := identity.IssueCertificateForAddress(w.authority, identity.Address{ID: key.GetID(), Home: w.getHome(index)},
		w.secrets.FormatDisplayName(index), time.Now().Add(membershipLifetime))
	// Device IDs are unrelated, like real ones, so that the order of registration shows in no dump.
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(key[:], deviceIndex))
	return phone.Config{PrivateKey: key, Certificate: certificate, Device: binary.BigEndian.Uint64(digest[:]) | 1, Index: deviceIndex}
}

func (w *worker) assignAddress(device *device) {
	var address netip.Addr
	if w.population.IsBehindNAT(w.users[device.user].identity) && w.hasOwnAddresses {
		address = w.secrets.DeriveAddress(0)
	} else {
		w.releaseAddress(device)
		address = w.allocateAddress()
		device.addressNumber = uint32(len(w.departureTimes))
	}
	w.network.SetAddress(device.phone.GetIndex(), address)
}

// allocateAddress returns an unused address, or zero if the phones share the host's.
func (w *worker) allocateAddress() netip.Addr {
	if !w.hasOwnAddresses {
		return netip.Addr{}
	}
	w.departureTimes = append(w.departureTimes, 0)
	return w.getAddress(uint64(len(w.departureTimes)))
}

// releaseAddress records, for the audit, that the device's address sends nothing more.
func (w *worker) releaseAddress(device *device) {
	if !device.isAsleep {
		w.setDepartureTime(device, w.now)
	}
	device.addressNumber = 0
}

func (w *worker) setDepartureTime(device *device, departureTime clock.Time) {
	if device.addressNumber != 0 {
		w.departureTimes[device.addressNumber-1] = departureTime
	}
}

// getAddress returns the worker's address with the given number, counted from 1.
func (w *worker) getAddress(number uint64) netip.Addr {
	return w.secrets.DeriveAddress(number*uint64(w.workerCount) + uint64(w.index))
}

// getRegion returns the region of a user's country, or any region if a topology update removed it.
func (w *worker) getRegion(user *user) topology.GroupID {
	if id := w.initialDirectory.Regions[user.country].ID; w.hasRegion(id) {
		return id
	}
	return w.directory.Regions[w.random.IntN(len(w.directory.Regions))].ID
}

func (w *worker) hasRegion(id topology.GroupID) bool {
	return slices.ContainsFunc(w.directory.Regions, func(region topology.Region) bool { return region.ID == id })
}

func (w *worker) recordDeviceEvent(device *device, event history.Event) {
	event.Identity, event.Incarnation = w.users[device.user].identity, uint64(device.incarnation)
	w.recordEvent(event)
}

func (w *worker) logIn(device *device) {
	user := &w.users[device.user]
	w.now = clock.Now()
	w.recordDeviceEvent(device, history.Event{Kind: history.KindLogin})
	w.disruptionTimes[user.identity].Store(int64(w.now))
	w.setLoggingIn(device, true)
	device.requestTime = w.now
	if user.isSleeper && (device.savedVersion == 0 || device.isTakingOver) {
		w.checkOperation("subscription", device.phone.SetSubscription(w.now, w.getSubscription(device)))
	}
	w.checkOperation("login", device.phone.Login(w.now, w.getRegion(user), device.isTakingOver))
	w.processDeviceEvents(device)
}

func (w *worker) setLoggingIn(device *device, isLoggingIn bool) {
	w.counters.pendingLogins += boolToInt(isLoggingIn) - boolToInt(device.isLoggingIn)
	device.isLoggingIn, device.isWaking = isLoggingIn, false
}

func (w *worker) powerOff(device *device) {
	if !device.isPowered {
		return
	}
	w.recordDeviceEvent(device, history.Event{Kind: history.KindPowerOff})
	w.disruptionTimes[w.users[device.user].identity].Store(int64(w.now))
	w.setLoggingIn(device, false)
	device.isPowered = false
	device.phone.PowerOff()
	w.network.CloseSockets(device.phone.GetIndex())
	w.releaseAddress(device)
	w.processDeviceEvents(device)
}

// cutPower switches off a user's devices, and reboots the active one at rebootTime.
func (w *worker) cutPower(userIndex uint32, rebootTime clock.Time) {
	user := &w.users[userIndex]
	w.now = clock.Now()
	w.powerOff(w.devices[user.active])
	w.powerOff(w.devices[user.spare])
	user.rebootDeadline = rebootTime
	w.counters.pendingReboots++
	*w.timers.Add(rebootTime) = timer{kind: timerReboot, key: callKey{device: user.active}}
}

func (w *worker) rebootUser(due clock.Time, device *device) {
	w.counters.pendingReboots--
	// A later power cut replaces the reboot of an earlier one.
	if user := &w.users[device.user]; user.rebootDeadline == due && !w.devices[user.active].isPowered {
		w.bootDevice(user.active)
		w.logIn(w.devices[user.active])
	}
}

// drawRegisteredUser returns a random user whose active device is registered.
func (w *worker) drawRegisteredUser() (uint32, bool) {
	const maxDraws = 64
	for range maxDraws {
		if index := w.random.Uint32N(uint32(len(w.users))); w.isRegistered(&w.users[index]) {
			return index, true
		}
	}
	return w.idle.draw(w.random)
}

// isRegistered includes a phone that is asleep, or whose wake is deferred.
func (w *worker) isRegistered(user *user) bool {
	device := w.devices[user.active]
	return device.isPowered && !device.isLoggingIn && (device.isAsleep || device.phone.GetState() == phone.StateRegistered) || device.phone.IsWakeDeferred()
}

// roam kills the old address of a user's active device, and then reports the new one to the phone.
func (w *worker) roam(userIndex uint32, crossesCountry bool) {
	user := &w.users[userIndex]
	if crossesCountry {
		user.country = uint16(w.population.DrawOtherCountry(w.random, int(user.country)))
		w.roamedRegions[user.identity].Store(uint32(toRegion(user.country)))
		w.publishUpdate(user.identity, toRegion(user.country))
		w.recordEvent(history.Event{Kind: history.KindTravel, Identity: user.identity, Region: toRegion(user.country)})
	}
	device := w.devices[user.active]
	w.assignAddress(device)
	if device.isAsleep {
		w.setDepartureTime(device, w.now)
		return
	}
	if device.requestTime == 0 {
		device.requestTime = w.now
	}
	w.checkOperation("roam", device.phone.ChangeNetwork(w.now, w.getRegion(user)))
	w.processDeviceEvents(device)
}

// swapDevice makes a user's other device take over while the active one stays online. From the second
// swap on, that is an incarnation that held the identity before.
func (w *worker) swapDevice(userIndex uint32) {
	user := &w.users[userIndex]
	if user.spare == user.active {
		user.spare = uint32(len(w.devices))
		w.devices = append(w.devices, &device{user: userIndex})
	}
	user.active, user.spare = user.spare, user.active
	device := w.devices[user.active]
	if !device.isRunning() {
		w.powerOff(device)
		w.bootDevice(user.active)
	}
	device.isTakingOver = true
	w.publishUpdate(user.identity, 0)
	w.logIn(device)
}

// updateIdleSet records whether a user can place a call.
func (w *worker) updateIdleSet(userIndex uint32) {
	user := &w.users[userIndex]
	if !w.isRegistered(user) || !w.isFree(user) {
		w.idle.remove(userIndex)
	} else if w.idle.add(userIndex) {
		user.idleSince = w.now
	}
}

func (w *worker) isFree(user *user) bool {
	return !user.isReserved && !user.isDialing && w.devices[user.active].phone.GetCallCount()+w.devices[user.spare].phone.GetCallCount() == 0
}

// idleSet is a set of user indexes with constant-time updates and uniform draws.
type idleSet struct {
	members []uint32
	// positions holds each user's index in members plus one, or zero.
	positions []uint32
}

func newIdleSet(userCount int) idleSet { return idleSet{positions: make([]uint32, userCount)} }

func (s *idleSet) contains(user uint32) bool { return s.positions[user] != 0 }

// add reports whether user is new to the set.
func (s *idleSet) add(user uint32) bool {
	if s.contains(user) {
		return false
	}
	s.members = append(s.members, user)
	s.positions[user] = uint32(len(s.members))
	return true
}

func (s *idleSet) remove(user uint32) {
	if position := s.positions[user]; position != 0 {
		last := s.members[len(s.members)-1]
		s.members[position-1], s.positions[last] = last, position
		s.members, s.positions[user] = s.members[:len(s.members)-1], 0
	}
}

func (s *idleSet) draw(random *rand.Rand) (uint32, bool) {
	if len(s.members) == 0 {
		return 0, false
	}
	return s.members[random.IntN(len(s.members))], true
}
