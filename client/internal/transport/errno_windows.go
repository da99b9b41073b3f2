package transport

import "golang.org/x/sys/windows"

// Winsock never returns the POSIX values that package syscall defines for Windows.
const (
	errConnectionReset  = windows.WSAECONNRESET
	errDatagramTooLarge = windows.WSAEMSGSIZE
)
