package phone

// A device that knows of its displacement must not use a loss of the group's data to undo it. Without takeover it claims
// no version, and replaces only a binding from its displacement on. See journal/bugs/superseded-device-restores-itself.md.

// GetSupersedingVersion returns, from EventSuperseded to the next commit, the least version that the device may replace
// without takeover, and otherwise zero. A driver saves it for Config.SetSupersedingVersion before it reports an event.
func (p *Phone) GetSupersedingVersion() uint64 {
	if !p.config.isSuperseded {
		return 0
	}
	return p.registration.heldVersion
}

// SetSupersedingVersion replaces VersionHint with the saved result of Phone.GetSupersedingVersion, unless version is zero.
func (c *Config) SetSupersedingVersion(version uint64) {
	if version != 0 {
		c.VersionHint, c.isSuperseded = version, true
	}
}

// HasLoggedOut is true from EventLoggedOut to the next commit. A driver saves it for RestoreLogout.
func (p *Phone) HasLoggedOut() bool { return p.registration.hasLoggedOut }

// RestoreLogout gives a new phone the result of HasLoggedOut in the device's previous process.
func (p *Phone) RestoreLogout(hasLoggedOut bool) { p.registration.hasLoggedOut = hasLoggedOut }

// reportSuperseded takes the phone offline. g.version must include the version of the reply or notice.
func (g *registration) reportSuperseded() {
	if g.hasLoggedOut && g.version < g.heldVersion {
		// The other device has logged in after a loss of data. Its logout would not reach a superseding version above heldVersion.
		g.phone.goOffline(EventSuperseded, ReasonSuperseded)
		return
	}
	if !g.phone.config.isSuperseded {
		g.heldVersion++ // After a loss of data, a notice may name the phone's own version.
	}
	g.heldVersion, g.phone.config.isSuperseded = max(g.heldVersion, g.version), true
	g.phone.goOffline(EventSuperseded, ReasonSuperseded)
}

// omitsHeldVersion reports whether a request must not replace a binding of a lower version. A device that has logged out has no binding
// to restore, so it claims its version only after a conflict has shown that no other device is logged in.
func (g *registration) omitsHeldVersion() bool {
	return g.isDisplaced() || g.hasLoggedOut && !g.login.hasReply && !g.isTakingOver()
}

func (g *registration) isTakingOver() bool { return g.state == StateLoggingIn && g.login.takeover }

// isDisplaced reports whether the device has been superseded since its last commit, and is not taking over.
func (g *registration) isDisplaced() bool {
	return g.phone.config.isSuperseded && !g.isTakingOver()
}
