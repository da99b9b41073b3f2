package client

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxPortalLinkCount bounds the unlisted portals that a seized phone reveals, and the duration of a search.
const maxPortalLinkCount = 8

// Errors of [Profile.AddPortalLink], and of [Enroll] for an invitation with a portal link.
var (
	ErrMalformedPortalLink = portallink.ErrMalformed
	ErrForeignPortalLink   = portallink.ErrForeign
)

// HasPortalLink reports whether text holds a portal link, alone or in an invitation. The link may be damaged.
func HasPortalLink(text string) bool { return portallink.IsPresent(text) }

// AddPortalLink stores the portal links in text, which may be a whole message or URL. The phone uses their unlisted portals when the
// listed ones fail. A link replaces an older one of the same set of portals, and the profile keeps the 8 that were added last.
//
// It skips a link that is damaged, or is not signed by the network that the profile trusts, and fails if that leaves none. If the profile
// has no bootstrap file, the first link replaces that, and so must come from a trusted source. A phone that runs on a profile directory
// notices the links within a second.
func (p *Profile) AddPortalLink(text string) error {
	matches, err := portallink.ParseAll(text)
	if err != nil {
		return err
	}
	return p.changeNetworkRecords(func() error { return p.insertPortalLinks(matches) })
}

func (p *Profile) insertPortalLinks(matches []portallink.Match) error {
	directory, err := p.readDirectory()
	if errors.Is(err, ErrNoBootstrap) {
		if err = p.installTrustAnchor(matches[0].Link); err == nil {
			directory, err = p.readDirectory()
		}
	}
	if err != nil {
		return err
	}
	firstErr := matches[0].Link.CheckSigner(directory.Authorities)
	matches = slices.DeleteFunc(matches, func(match portallink.Match) bool { return match.Link.CheckSigner(directory.Authorities) != nil })
	if len(matches) == 0 {
		return firstErr
	}
	record, err := p.readPortalLinks()
	if err != nil {
		return err
	}
	links := parsePortalLinks(record)
	for _, match := range slices.Backward(matches) {
		link := match.Link
		if index := slices.IndexFunc(links, func(stored *portallink.Link) bool { return stored.Set == link.Set }); index >= 0 {
			// The stored link may be of a network that the profile has left, whose versions are unrelated.
			if stored := links[index]; stored.Version > link.Version && stored.CheckSigner(directory.Authorities) == nil {
				link = stored
			}
			links = slices.Delete(links, index, index+1)
		}
		links = slices.Insert(links, 0, link)
	}
	return p.writePortalLinks(links[:min(len(links), maxPortalLinkCount)])
}

func (p *Profile) writePortalLinks(links []*portallink.Link) error {
	var contents strings.Builder
	for _, link := range links {
		contents.WriteString(link.Format() + "\n")
	}
	return p.storage.Write(portalLinksFileName, []byte(contents.String()))
}

// installTrustAnchor writes a bootstrap file without portals. The signature of such a file proves only that it is intact, so any key serves.
func (p *Profile) installTrustAnchor(link *portallink.Link) error {
	contents, err := topology.NewSigner(pki.GenerateKey()).SignBootstrap(link.GetTrustAnchor())
	if err != nil {
		return err
	}
	return p.storage.Write(bootstrapFileName, contents)
}

// RemovePortalLinks deletes all portal links, so that the phone uses only listed portals.
func (p *Profile) RemovePortalLinks() error {
	return p.changeNetworkRecords(func() error { return p.storage.Remove(portalLinksFileName) })
}

// CountPortalLinks returns the number of stored portal links.
func (p *Profile) CountPortalLinks() (int, error) {
	record, err := p.readPortalLinks()
	return len(parsePortalLinks(record)), err
}

// readPortalLinks returns the record with one link in each line, the latest first. It is empty if the profile has none.
func (p *Profile) readPortalLinks() ([]byte, error) {
	record, err := p.storage.Read(portalLinksFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return record, err
}

// parsePortalLinks skips damaged lines, which must not keep the phone from its other portals. It checks no signer, because
// removeFormerNetwork has done that.
func parsePortalLinks(record []byte) (links []*portallink.Link) {
	for line := range bytes.Lines(record) {
		if link, _, err := portallink.Parse(string(line)); err == nil && len(links) < maxPortalLinkCount {
			links = append(links, link)
		}
	}
	return links
}

// AddPortalLink is [Profile.AddPortalLink] with immediate effect, in any state. A phone that no portal answers tries the new ones at once.
func (p *Phone) AddPortalLink(text string) error {
	return p.changePortalLinks(func() error { return p.store.writer.addPortalLink(text) })
}

// RemovePortalLinks is [Profile.RemovePortalLinks] with immediate effect. The phone leaves its unlisted portals.
func (p *Phone) RemovePortalLinks() error {
	return p.changePortalLinks(p.store.writer.removePortalLinks)
}

// changePortalLinks runs change, and then gives the phone the profile's links. It does no I/O within a step.
func (p *Phone) changePortalLinks(change func() error) error {
	p.unlisted.recordMutex.Lock()
	defer p.unlisted.recordMutex.Unlock()
	if status, _ := p.GetStatus(); errors.Is(status.Err, ErrClosed) {
		return ErrClosed
	}
	if err := change(); err != nil {
		return err
	}
	record, err := p.store.profile.readPortalLinks()
	if err != nil || bytes.Equal(record, p.unlisted.record) {
		return err
	}
	p.unlisted.record = record
	links := parsePortalLinks(record)
	return p.runStep(func(now clock.Time) error { p.setPortalLinks(now, links); return nil })
}

// reloadPortalLinks adopts the changes of another process. After an error the phone keeps its links.
func (p *Phone) reloadPortalLinks() { _ = p.changePortalLinks(func() error { return nil }) }
