package codec

import "encoding/binary"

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
	_, isFound := FindOption(message, optionType)
	return isFound
}

// AppendOption appends an optional field. optionType must have OptionBit, and value at most 255 bytes.
func AppendOption(destination []byte, optionType byte, value []byte) []byte {
	return append(append(destination, optionType, byte(len(value))), value...)
}

// FindOption returns the value of the first optional field of optionType at the start of message.
func FindOption(message []byte, optionType byte) (value []byte, isFound bool) {
	for len(message) >= 2 && message[0]&OptionBit != 0 && len(message) >= 2+int(message[1]) {
		end := 2 + int(message[1])
		if message[0] == optionType {
			return message[2:end], true
		}
		message = message[end:]
	}
	return nil, false
}

// AppendUint32Option appends an optional field of four bytes, unless value is zero.
func AppendUint32Option(destination []byte, optionType byte, value uint32) []byte {
	if value == 0 {
		return destination
	}
	return binary.BigEndian.AppendUint32(append(destination, optionType, 4), value)
}

// GetUint32Option returns the value of the optional field of optionType, or zero unless that has four bytes.
func GetUint32Option(message []byte, optionType byte) uint32 {
	if value, _ := FindOption(message, optionType); len(value) == 4 {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}
