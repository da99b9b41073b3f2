package mobile

// InstallBootstrap stores a new bootstrap file, which must come from a trusted source. A phone that no portal answers tries those of
// the file at once.
func (p *Phone) InstallBootstrap(contents string) error {
	return addCode(p.phone.InstallBootstrap([]byte(contents)))
}
