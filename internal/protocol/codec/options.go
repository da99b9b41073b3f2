package codec

// OptionBit is set in the type of every optional field, and in no message's own first byte.
const OptionBit = 0x80

// SkipOptions returns message without the optional fields at its start, or nil if one is truncated. Each is a
// type byte, a length byte and a value. A peer ignores those that it does not know.
func SkipOptions(message []byte) []byte {
	for len(message) > 0 && message[0]&OptionBit != 0 {
		if len(message) < 2 || len(message) < 2+int(message[1]) {
			return nil
		}
		message = message[2+int(message[1]):]
	}
	return message
}

// HasOption reports whether the optional fields at the start of message include one of optionType.
func HasOption(message []byte, optionType byte) bool {
	for len(message) >= 2 && message[0]&OptionBit != 0 && len(message) >= 2+int(message[1]) {
		if message[0] == optionType {
			return true
		}
		message = message[2+int(message[1]):]
	}
	return false
}
