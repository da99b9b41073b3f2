package codec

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
