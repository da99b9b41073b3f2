package phone

// RequestDirectoryVersion asks both portals once, by a heartbeat, whose loss replaces no portal. A newer version starts a download.
func (p *Phone) RequestDirectoryVersion() {
	v := &p.visit
	v.isAwaitingDirectoryVersion = true
	for index := range v.attachments {
		if a := &v.attachments[index]; a.isEstablished {
			v.sendHeartbeatTo(a)
		}
	}
}

// IsAwaitingDirectoryVersion reports whether no portal has stated its version since RequestDirectoryVersion.
func (p *Phone) IsAwaitingDirectoryVersion() bool { return p.visit.isAwaitingDirectoryVersion }
