//go:build !linux && !js

package transport

import "net"

// hasTCPTimestamps cannot tell on this platform.
func hasTCPTimestamps(net.Conn) bool { return false }
