package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// invitationLinks holds the flags with which `mist issuer invite` also prints links to a web phone.
type invitationLinks struct {
	siteText, sheetPath string
	site                webphone.SiteURL
}

func addInvitationLinkFlags(command *cobra.Command) *invitationLinks {
	links := new(invitationLinks)
	command.Flags().StringVar(&links.siteText, "web-url", "", "add a link to the web phone at this `URL` to each row; a terminal also shows a single link's QR code")
	command.Flags().StringVar(&links.sheetPath, "qr-sheet", "", "write each link's QR code to this new HTML `file`, for printing")
	return links
}

// prepare checks the flags before any code exists, because a code cannot be printed again.
func (l *invitationLinks) prepare() (err error) {
	if l.siteText != "" {
		if l.site, err = webphone.ParseSiteURL(l.siteText); err != nil {
			return fmt.Errorf("--web-url: %w", err)
		}
	}
	if l.sheetPath == "" {
		return nil
	}
	if l.site == "" {
		return errors.New("--qr-sheet needs --web-url")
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
		if l.site != "" {
			link := l.site.FormatInvitation(codes[index].Format())
			cells, invitations = append(cells, link), append(invitations, webphone.Invitation{Name: records[index].DisplayName, Link: link})
		}
		printRow(output, cells...)
	}
	if len(invitations) == 1 && console.IsTerminal(command.OutOrStdout()) {
		code, _ := console.RenderQRCode(invitations[0].Link, os.Getenv("NO_COLOR") == "") // ParseSiteURL has bounded the length.
		fmt.Fprint(output, code)
	}
	return errors.Join(output.Flush(), l.writeSheet(invitations))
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
