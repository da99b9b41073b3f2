package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/app/qrcode"
	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/portallink"
)

// portalLinkList holds the links of authority.PortalLinksFile, or of some of its rows.
type portalLinkList []*portallink.Link

func parsePortalLinkList(contents []byte) (links portalLinkList, _ error) {
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(textfile.Normalize(contents)))
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		// Parse would return only the first, and all members would get that set.
		if count := portallink.CountLinks(line); count > 1 {
			return nil, fmt.Errorf("line %d: it has %d portal links, expected one in each line", index+1, count)
		}
		link, _, err := portallink.Parse(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		links = append(links, link)
	}
	if len(links) == 0 {
		return nil, errors.New("the file is empty, expected a portal link in each line")
	}
	return links, nil
}

func (l portalLinkList) drawLink() *portallink.Link { return l[crypt.NewRandom().IntN(len(l))] }

func (l portalLinkList) checkSigner(authorities []ed25519.PublicKey) error {
	for index, link := range l {
		if err := link.CheckSigner(authorities); err != nil {
			return fmt.Errorf("link %d: %w", index+1, err)
		}
	}
	return nil
}

// checkVolatileOutputs refuses to pair names with portals on a disk, which keeps them after their deletion. sheetPath may be empty.
func checkVolatileOutputs(output io.Writer, sheetPath string) error {
	const consequence = "would record on a disk who got which portals; use a pipe or a file in memory, such as in /dev/shm"
	var fileSystem unix.Statfs_t
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && (unix.Fstatfs(int(file.Fd()), &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC) {
			return errors.New("the output " + consequence)
		}
	}
	if sheetPath != "" && (unix.Statfs(filepath.Dir(sheetPath), &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC) {
		return errors.New("--qr-sheet " + consequence)
	}
	return nil
}

func newPortalLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "portal-link FILE [SET]", Short: "Print the link to one set of unlisted portals, for a member", Args: cobra.RangeArgs(1, 2),
		Long: "Print the link of the named set, or of a random one, from the authority's portal-links.txt. A terminal also\n" +
			"shows its QR code. Whoever reads the link can find and block those portals, so hand it over in private.",
		Example: "  mist portal-link bundles/portal-links.txt --png link.png",
	}
	siteText := command.Flags().String("web-url", "", "make it a link to the web phone at this `URL`")
	imagePath := command.Flags().String("png", "", "write the QR code to this image `file`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		links, err := parseInput(command, arguments[0], parsePortalLinkList)
		if err != nil {
			return err
		}
		if len(arguments) > 1 {
			if links = slices.DeleteFunc(links, func(link *portallink.Link) bool { return link.Set != portallink.DeriveSetID(arguments[1]) }); len(links) == 0 {
				return fmt.Errorf("%s: has no link of the set %s", arguments[0], safetext.Quote(arguments[1]))
			}
		}
		text := links.drawLink().Format()
		if *siteText != "" {
			site, err := webphone.ParseSiteURL(*siteText)
			if err != nil {
				return fmt.Errorf("--web-url: %w", err)
			}
			text = site.FormatPortalLink(text)
		}
		if err := checkOutputs("the input", arguments[:1], map[string]string{"--png": *imagePath}); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), text)
		return markFailure(errors.Join(printQRCode(command, text), writeQRImage(*imagePath, text)))
	}
	return command
}

// writeQRImage does nothing if path is empty.
func writeQRImage(path, text string) error {
	if path == "" {
		return nil
	}
	code, err := qrcode.Encode(text)
	if err != nil {
		return err
	}
	return textfile.WritePrivate(path, code.PNG())
}
