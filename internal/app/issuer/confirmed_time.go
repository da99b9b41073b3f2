package issuer

import (
	"sync"
	"time"
)

// confirmedTimeStep keeps the stored time from dating a redemption or renewal.
const confirmedTimeStep = 24 * time.Hour

// confirmedTimeKey, in transaction.metadata, holds a Unix time that the clocks of both the service and a lighthouse have reached.
var confirmedTimeKey = []byte("confirmed time")

// clockCheck holds what the pings of lighthouses have shown about the service's clock.
type clockCheck struct {
	readUptime func() (bootID uint64, uptime time.Duration)

	mutex sync.Mutex
	// confirmedTime is the next value of confirmedTimeKey, or zero before a ping has stated a time.
	confirmedTime uint64
	expiryCheck   expiryCheck
}

func (c *clockCheck) getExpiryCheck() expiryCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.expiryCheck
}

func (c *clockCheck) setExpiryCheck(check expiryCheck) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiryCheck = check
}

// confirmTime notes the earlier of now and lighthouseTime, unless that precedes the Unix epoch.
func (c *clockCheck) confirmTime(now, lighthouseTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(lighthouseTime).Abs() <= clockTolerance {
		bootID, uptime := c.readUptime()
		c.expiryCheck.agreedTime, c.expiryCheck.agreedBoot = now, bootReading{bootID, now.Add(-uptime).Unix()}
	}
	if unixTime := min(now.Unix(), lighthouseTime.Unix()); unixTime > 0 {
		c.confirmedTime = uint64(time.Unix(unixTime, 0).Truncate(confirmedTimeStep).Unix())
	}
}

func (c *clockCheck) storeConfirmedTime(t *transaction) error {
	c.mutex.Lock()
	confirmedTime := c.confirmedTime
	c.mutex.Unlock()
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
