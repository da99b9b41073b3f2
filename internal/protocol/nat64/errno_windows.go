package nat64

import "golang.org/x/sys/windows"

var noRouteErrors = []error{windows.WSAENETUNREACH, windows.WSAEHOSTUNREACH, windows.WSAEAFNOSUPPORT, windows.WSAEADDRNOTAVAIL}
