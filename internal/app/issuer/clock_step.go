package issuer

import (
	"fmt"
	"os"
	"time"
)

// reversibleCorrectionsKey, in transaction.metadata, holds reversibleCorrectionSize numbers for each correction until the
// original expiry: the creation time, the original and the corrected expiry, and the bootReading at the correction.
var reversibleCorrectionsKey = []byte("reversible corrections")

const reversibleCorrectionSize = 5

// bootReading dates the host's boot by the wall clock. Within one boot only a step of that clock changes it, so it tells a step
// from a time in which the service was stopped. It is zero if unknown.
type bootReading struct {
	id       uint64
	unixTime int64
}

// readSystemUptime returns a bootID of zero if the system provides none.
func readSystemUptime() (bootID uint64, uptime time.Duration) {
	idText, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // After an error, Sscanf fails.
	uptimeText, _ := os.ReadFile("/proc/uptime")
	var seconds int64
	_, idErr := fmt.Sscanf(string(idText), "%x", &bootID)
	if _, err := fmt.Sscanf(string(uptimeText), "%d", &seconds); err != nil || idErr != nil {
		return 0, 0
	}
	return bootID, time.Duration(seconds) * time.Second
}

// isRefutedByStep reports whether the wall clock has stepped forward by the offset of correction since it was made, which shows
// that the agreeing clocks were behind. boot must be from a time that a lighthouse has confirmed.
func isRefutedByStep(correction []uint64, boot bootReading) bool {
	offset, step := int64(correction[1]-correction[2]), boot.unixTime-int64(correction[4])
	return boot.id != 0 && boot.id == correction[3] && step >= offset-int64(clockTolerance/2/time.Second)
}

func (c *expiryCheck) hasRefutedCorrection() bool {
	for rest := c.reversibleCorrections; len(rest) >= reversibleCorrectionSize; rest = rest[reversibleCorrectionSize:] {
		if isRefutedByStep(rest, c.agreedBoot) {
			return true
		}
	}
	return false
}

// revertRefutedCorrections reverts each correction that isRefutedByStep, and discards those whose original expiry is before now.
func (t *transaction) revertRefutedCorrections(now time.Time, boot bootReading) error {
	stored := decodeNumbers(t.metadata.Get(reversibleCorrectionsKey))
	var remaining []uint64
	for rest := stored; len(rest) >= reversibleCorrectionSize; rest = rest[reversibleCorrectionSize:] {
		if isRefutedByStep(rest, boot) {
			if err := t.revertCorrection(rest[0], rest[1], rest[2]); err != nil {
				return err
			}
		} else if t.limitToConfirmedTime(now).Unix() < int64(rest[1]) {
			remaining = append(remaining, rest[:reversibleCorrectionSize]...)
		}
	}
	if len(remaining) == len(stored) {
		return nil
	}
	return t.putNumbers(reversibleCorrectionsKey, remaining...)
}
