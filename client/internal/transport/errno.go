//go:build !windows

package transport

import "syscall"

const (
	errConnectionReset  = syscall.ECONNRESET
	errDatagramTooLarge = syscall.EMSGSIZE
)
