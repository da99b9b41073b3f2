package main

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/app/qrcode"
	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// invitationLinks holds the flags with which `mist issuer invite` also prints links to a web phone, and to unlisted portals.
type invitationLinks struct {
	siteText, sheetPath, portalLinksPath string
	portalLinks                          portalLinkList
	site                                 webphone.SiteURL
}

func addInvitationLinkFlags(command *cobra.Command) *invitationLinks {
	links := new(invitationLinks)
	command.Flags().StringVar(&links.siteText, "web-url", "", "add a link to the web phone at this `URL` to each row; a terminal also shows a single link's QR code")
	command.Flags().StringVar(&links.sheetPath, "qr-sheet", "", "write each link's QR code to this new HTML `file`, for printing")
	command.Flags().StringVar(&links.portalLinksPath, "portal-links", "", "put a random link of this `file`, such as the authority's portal-links.txt, into each invitation")
	return links
}

// prepare checks the flags before any code exists, because a code cannot be printed again.
func (l *invitationLinks) prepare(command *cobra.Command, authorities []ed25519.PublicKey) (err error) {
	if l.portalLinksPath != "" {
		if l.portalLinks, err = parseInput(command, l.portalLinksPath, parsePortalLinkList); err == nil {
			err = cmp.Or(l.portalLinks.checkSigner(authorities), checkVolatileOutputs(command.OutOrStdout(), l.sheetPath))
		}
		if err != nil {
			return fmt.Errorf("--portal-links: %w", err)
		}
	}
	if l.siteText != "" {
		if l.site, err = webphone.ParseSiteURL(l.siteText); err != nil {
			return fmt.Errorf("--web-url: %w", err)
		}
	}
	if l.sheetPath == "" {
		return nil
	}
	if l.site == "" && l.portalLinks == nil {
		return errors.New("--qr-sheet needs --web-url or --portal-links")
	}
	if _, err := os.Lstat(l.sheetPath); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--qr-sheet: %s exists, and may hold unused invitations; choose another name", l.sheetPath)
	}
	return checkOutputs("", nil, map[string]string{"--qr-sheet": l.sheetPath})
}

func (l *invitationLinks) printInvitations(command *cobra.Command, codes []enrollment.Code, records []enrollment.Record) error {
	output := bufio.NewWriter(command.OutOrStdout())
	var invitations []webphone.Invitation
	for index := range codes {
		cells := []string{codes[index].Format(), records[index].DisplayName, records[index].Note}
		if l.site != "" || l.portalLinks != nil {
			link := l.formatInvitation(&codes[index])
			cells, invitations = append(cells, link), append(invitations, webphone.Invitation{Name: records[index].DisplayName, Link: link})
		}
		printRow(output, cells...)
	}
	err := output.Flush()
	if len(invitations) == 1 {
		err = errors.Join(err, printQRCode(command, invitations[0].Link))
	}
	if l.portalLinks != nil {
		command.PrintErrln("Only this output shows who got which portals. Keep no copy of its last column after you have sent the invitations.")
	}
	return errors.Join(err, l.writeSheet(invitations))
}

// formatInvitation draws the portals anew for each call, so that neither the code, the name nor the row determines them.
func (l *invitationLinks) formatInvitation(code *enrollment.Code) string {
	text := code.Format()
	if l.portalLinks != nil {
		text = l.portalLinks.drawLink().FormatInvitation(text)
	}
	if l.site != "" {
		text = l.site.FormatInvitation(text)
	}
	return text
}

// printQRCode prints nothing unless the output is a terminal.
func printQRCode(command *cobra.Command, text string) error {
	if !console.IsTerminal(command.OutOrStdout()) {
		return nil
	}
	code, err := qrcode.Encode(text)
	if err == nil {
		_, err = fmt.Fprint(command.OutOrStdout(), qrcode.Render(code, os.Getenv("NO_COLOR") == ""))
	}
	return err
}

func (l *invitationLinks) writeSheet(invitations []webphone.Invitation) error {
	if l.sheetPath == "" {
		return nil
	}
	var sheet bytes.Buffer
	if err := webphone.WriteSheet(&sheet, invitations); err != nil {
		return err
	}
	return textfile.WritePrivate(l.sheetPath, sheet.Bytes())
}
