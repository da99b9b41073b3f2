//go:build !windows

package nat64

import "syscall"

var noRouteErrors = []error{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.EAFNOSUPPORT, syscall.EADDRNOTAVAIL}
