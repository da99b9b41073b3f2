package mobile

// InstallBootstrap stores a new bootstrap file, which must come from a trusted source. A phone that no portal answers tries those of
// the file at once.
func (p *Phone) InstallBootstrap(contents string) error {
	return addCode(p.phone.InstallBootstrap([]byte(contents)))
}

// VerifyBootstrap fails with ErrorWrongFile unless the profile's network has signed the file, which is then safe to install.
func (p *Profile) VerifyBootstrap(contents string) error {
	return addCode(p.profile.VerifyBootstrap([]byte(contents)))
}
