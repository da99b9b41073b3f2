package simnet

import "github.com/vanterra/mist/internal/protocol/topology"

// ApplyRevocations removes from the phone's directory what a bootstrap file with revocations would, until its next directory or reboot.
func (p *Phone) ApplyRevocations(revocations topology.Revocations) {
	directory := *p.directory.Directory
	directory.ApplyRevocations(revocations)
	p.host.SetDirectory(&directory)
	p.advance() // The core adopts the directory only in Advance, which must precede the next call.
}
