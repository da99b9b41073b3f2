package enrollment

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetExtension returns how much longer a membership of home lasts than a global one. Its phone renews as if it did not, so a
// cut, which separates the phone from the issuer, always begins with that much time left.
func GetExtension(home topology.Home) time.Duration {
	if home.IsRegional() {
		return timing.MaxCutDuration
	}
	return 0
}
