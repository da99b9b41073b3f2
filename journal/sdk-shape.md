# The shape of the SDK

## Problem

The phone core is a single-threaded state machine with one event queue. An application wants blocking calls with contexts,
from any goroutine, and must not be able to stall the protocol by reading events slowly.

## Options

| option | for | against |
| --- | --- | --- |
| one channel of events | total order; thinnest wrapper | a full channel must block the core or drop an outcome; every application demultiplexes calls again |
| callbacks | no queue | they run under the core's lock or need a queue anyway; calling back into the phone deadlocks |
| a `Call` with state and channels that close (chosen) | nothing to overflow: each stage happens once, and the state is read on demand | no order between calls |

Only the last was built. Two things are really queues, and each has a rule for overflow: with 16 incoming calls unread the
next caller gets "busy", and a newer description offer replaces an unread one. `mist phone` needs ordered output, and gets
it by reading a call's stages from last to first and printing them from first to last.

The one callback is `ScreenCall`, because blocking must be decided before RINGING is sent. Rejecting a blocked caller from
the application would be too late: the reply would tell a stalker, at any moment, whether the phone is on.

A mutex guards the core, not a goroutine with a command channel. A packet is then handled on the goroutine that read it, and
methods return the core's errors directly.

## `Login` and `Resume`

One method with a takeover flag would make it easy to pass `true` at start-up, and then an old device that reboots takes the
identity back. Two names make the safe one visible.

The device ID is what tells a reboot from a takeover, so it must not travel with the key. `Export` omits it, and the docs warn
against copying the directory. Deriving it from the machine ID would survive a copy, but would break when a system is
reinstalled or cloned, and would give the lighthouse a value tied to the hardware.

## What the profile stores

The last region is stored, although it is location data, because otherwise every start would probe every country
(finding-portals.md). No call history or timestamp is written. A corrupt directory cache is ignored and downloaded again,
which lowers the rollback floor to the bootstrap file's version. A corrupt `state.json` is an error, since a new device ID
would silently turn the next start into "superseded". An unreadable contacts file keeps the last good contents, so that an
editing mistake unblocks nobody.
