package webphone

import (
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"net/url"
	"path"
	"strings"

	"github.com/vanterra/mist/internal/app/qrcode"
)

// maxSiteURLLength keeps an invitation's QR code coarse enough for a cheap camera.
const maxSiteURLLength = 200

// SiteURL is where a web phone is served.
type SiteURL string

// ParseSiteURL accepts an HTTPS URL, which a browser requires for the microphone, or one of localhost.
func ParseSiteURL(text string) (SiteURL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || parsed.User != nil || strings.ContainsAny(text, "?#") || len(parsed.String()) > maxSiteURLLength ||
		parsed.Scheme != "https" && (parsed.Scheme != "http" || parsed.Hostname() != "localhost") {
		return "", fmt.Errorf("%q is not a URL such as https://phone.example.org/, of at most %d characters", text, maxSiteURLLength)
	}
	// The service worker's scope is a directory.
	return SiteURL(strings.TrimSuffix(strings.TrimSuffix(parsed.String(), path.Join("/", PageFile)), "/") + "/"), nil
}

// FormatInvitation returns the link that redeems code. A browser does not send its fragment to the server.
func (s SiteURL) FormatInvitation(code string) string { return string(s) + "#join=" + code }

// FormatPortalLink returns the URL at which the web phone stores a portal link.
func (s SiteURL) FormatPortalLink(link string) string { return string(s) + "#portals=" + link }

// Invitation is one card of a sheet.
type Invitation struct{ Name, Link string }

var sheetTemplate = template.Must(template.New("sheet").Funcs(template.FuncMap{"encodeQRCode": encodeQRCode}).Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<title>Invitations</title>
<style>
  body { display: flex; flex-wrap: wrap; font-family: sans-serif; }
  section { width: 7.5cm; padding: 0.5cm; border: 1px dashed gray; break-inside: avoid; overflow-wrap: anywhere; text-align: center; }
  img { width: 6cm; image-rendering: pixelated; }
</style>
{{range .}}<section><h2 dir="auto">{{.Name}}</h2><img src="{{encodeQRCode .Link}}" alt="QR code"><p>{{.Link}}</p></section>
{{end}}</html>
`))

func encodeQRCode(text string) (template.URL, error) {
	code, err := qrcode.Encode(text)
	if err != nil {
		return "", err
	}
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(code.PNG())), nil //nolint:gosec // It holds only an image.
}

// WriteSheet writes a page to print and cut up, with a card for each invitation.
func WriteSheet(output io.Writer, invitations []Invitation) error {
	return sheetTemplate.Execute(output, invitations)
}
