// Package epoch lets a lighthouse group that has lost all its disks learn from the spines that it had an earlier history, and how far
// that history's clock had come. An empty group cannot otherwise tell a loss from a first start, nor order its versions after the
// lost ones without a right wall clock.
//
// Each member announces its group's [Epoch] on every new link to a spine, and the spine answers with the previous one. Spines store
// the epochs, which name no identity.
package epoch

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// optionType is that of the optional field that holds an Epoch. It starts a control frame.
const optionType = codec.OptionBit | 0x3c

// optionRecoverySeconds may follow it in an announcement. It holds the seconds until all awake phones have refreshed their bindings after the
// group's latest loss, which may be a forced recovery.
const optionRecoverySeconds = codec.OptionBit | 0x37

// Epoch describes one history of a group.
type Epoch struct {
	History uint64 `cbor:"1,keyasint"`
	// UnixTime is the current time on the fastest clock from which that history, or an earlier one, has derived versions. It is
	// zero in the answer of a spine that knows no other history.
	UnixTime uint32 `cbor:"2,keyasint"`
}

func (e *Epoch) transcode(c *codec.Codec) {
	codec.Uint64(c, &e.History)
	codec.Uint32(c, &e.UnixTime)
}

func sendEpoch(network node.Network, neighbor topology.RouterID, epoch Epoch, recoverySeconds uint32) bool {
	payload := codec.AppendOption(nil, optionType, codec.Append(nil, epoch.transcode))
	return network.Send(neighbor, wire.ClassControl, clock.Never, codec.AppendUint32Option(payload, optionRecoverySeconds, recoverySeconds))
}

func parseEpoch(frame *node.Frame) (epoch Epoch, isValid bool) {
	if frame.Class != wire.ClassControl {
		return epoch, false
	}
	value, isFound := codec.FindOption(frame.Payload, optionType)
	isValid = isFound && codec.Parse(value, func(c *codec.Codec) { epoch.transcode(c) })
	return epoch, isValid
}

// runningEpoch is an Epoch whose time advances with the local clock.
type runningEpoch struct {
	Epoch
	receiptTime clock.Time
}

// getEpoch rounds the time up.
func (r *runningEpoch) getEpoch(now clock.Time) Epoch {
	if r.UnixTime == 0 {
		return Epoch{}
	}
	return Epoch{r.History, r.UnixTime + uint32((now.Sub(r.receiptTime)+time.Second-1)/time.Second)}
}

// mergeEpoch adopts the history of received, and the later of the two times.
func (r *runningEpoch) mergeEpoch(now clock.Time, received Epoch) {
	if received.UnixTime > r.getEpoch(now).UnixTime {
		r.UnixTime, r.receiptTime = received.UnixTime, now
	}
	r.History = received.History
}

// Keeper holds, at a spine, the latest two epochs of each lighthouse group. Its zero value is empty.
type Keeper struct {
	// Home is that of the spine. No other home's loss counts, so that no region can make the world's phones register.
	Home   topology.Home
	groups map[topology.GroupID]groupEpochs
	// recoveryEndTime is when every awake phone has refreshed its binding after the latest loss in the spine's home, or zero.
	recoveryEndTime clock.Time
}

type groupEpochs struct{ current, previous runningEpoch }

// HandleFrame returns false unless frame is the announcement of a lighthouse, which it answers.
func (k *Keeper) HandleFrame(now clock.Time, network node.Network, frame *node.Frame) bool {
	announced, isValid := parseEpoch(frame)
	if !isValid || frame.From.Level != topology.Lighthouse {
		return false
	}
	if k.groups == nil {
		k.groups = map[topology.GroupID]groupEpochs{}
	}
	epochs := k.groups[frame.From.Group]
	if announced.History != epochs.current.History {
		epochs.previous = epochs.current
		if epochs.previous.UnixTime != 0 && frame.From.Home == k.Home {
			k.recoveryEndTime = now.Add(timing.BindingRecoveryTime)
		}
	}
	if frame.From.Home == k.Home {
		k.ExtendRecovery(now, codec.GetUint32Option(frame.Payload, optionRecoverySeconds))
	}
	epochs.current.mergeEpoch(now, announced)
	k.groups[frame.From.Group] = epochs
	sendEpoch(network, frame.From.ID, epochs.previous.getEpoch(now), 0)
	return true
}

// IsLossRecent reports whether a group of Home has started a new history, or been recovered by force, within timing.BindingRecoveryTime.
func (k *Keeper) IsLossRecent(now clock.Time) bool {
	return k.recoveryEndTime != 0 && now < k.recoveryEndTime
}

// GetRecoverySeconds returns for how many more seconds IsLossRecent holds.
func (k *Keeper) GetRecoverySeconds(now clock.Time) uint32 {
	if !k.IsLossRecent(now) {
		return 0
	}
	return countSeconds(now, k.recoveryEndTime)
}

// countSeconds returns the seconds from now until end, rounded up, or zero if end has passed.
func countSeconds(now, end clock.Time) uint32 {
	return uint32((max(end, now).Sub(now) + time.Second - 1) / time.Second)
}

// ExtendRecovery makes IsLossRecent hold for seconds more, or for timing.BindingRecoveryTime if that is less.
func (k *Keeper) ExtendRecovery(now clock.Time, seconds uint32) {
	if seconds != 0 {
		k.recoveryEndTime = max(k.recoveryEndTime, now.Add(min(time.Duration(seconds)*time.Second, timing.BindingRecoveryTime)))
	}
}

// Snapshot holds the current and the previous epoch of one group.
type Snapshot [2]Epoch

// Export returns the epochs as they will be at exportTime.
func (k *Keeper) Export(exportTime clock.Time) map[topology.GroupID]Snapshot {
	exported := make(map[topology.GroupID]Snapshot, len(k.groups))
	for group, epochs := range k.groups {
		exported[group] = Snapshot{epochs.current.getEpoch(exportTime), epochs.previous.getEpoch(exportTime)}
	}
	return exported
}

// Import replaces the epochs by a result of Export. Their clocks omit the time for which the spine was down, in which it carried no login.
func (k *Keeper) Import(now clock.Time, exported map[topology.GroupID]Snapshot) {
	k.groups = make(map[topology.GroupID]groupEpochs, len(exported))
	for group, saved := range exported {
		k.groups[group] = groupEpochs{runningEpoch{saved[0], now}, runningEpoch{saved[1], now}}
	}
}
