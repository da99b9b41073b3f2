package planted

import "bytes"

// LookUp returns the byte that follows key in channel, or zero.
func LookUp(channel string, key []byte) []byte {
	if _, rest, isFound := bytes.Cut(Receive(channel), key); isFound {
		return rest[:1]
	}
	return []byte{0}
}
