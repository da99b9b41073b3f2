package issuer

import "time"

// confirmedTimeStep keeps the stored time from dating a redemption or renewal.
const confirmedTimeStep = 24 * time.Hour

// confirmedTimeKey, in transaction.metadata, holds a Unix time that the clocks of both the service and a lighthouse have reached.
var confirmedTimeKey = []byte("confirmed time")

// confirmTime notes the earlier of now and lighthouseTime, unless the latter is the zero of an earlier release.
func (w *witnesses) confirmTime(now, lighthouseTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(lighthouseTime).Abs() <= clockTolerance {
		bootID, uptime := w.readUptime()
		w.expiryCheck.agreedTime, w.expiryCheck.agreedBoot = now, bootReading{bootID, now.Add(-uptime).Unix()}
	}
	if unixTime := min(now.Unix(), lighthouseTime.Unix()); unixTime > 0 {
		w.confirmedTime = uint64(time.Unix(unixTime, 0).Truncate(confirmedTimeStep).Unix())
	}
}

func (w *witnesses) storeConfirmedTime(t *transaction) error {
	w.mutex.Lock()
	confirmedTime := w.confirmedTime
	w.mutex.Unlock()
	if confirmedTime == 0 {
		return nil
	}
	return t.putNumbers(confirmedTimeKey, confirmedTime)
}

// limitToConfirmedTime returns the earlier of now and the value of confirmedTimeKey, which defaults to the Unix epoch.
func (t *transaction) limitToConfirmedTime(now time.Time) time.Time {
	confirmedTime := append(decodeNumbers(t.metadata.Get(confirmedTimeKey)), 0)[0]
	return time.Unix(min(now.Unix(), int64(confirmedTime)), 0)
}
