package signaling

// MaxProvisionalBodySize is the longest of bodySizes that fits into an initiation together with a registration.
const MaxProvisionalBodySize = 704

// isFirstFragment reports whether body may be that of a provisional invite.
func isFirstFragment(body []byte) bool {
	return len(body) > fragmentCountOffset && !IsCancelBody(body) && body[fragmentIndexOffset] == 0
}
