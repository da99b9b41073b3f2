package portallink

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"mime/quotedprintable"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"rsc.io/qr"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const testCode = "ABCD-EFGH-IJKL-MNOP-QRST-UVWX-YZ23-4567"

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newContents(portalCount int) *Contents {
	contents := &Contents{Set: DeriveSetID("a"), Version: 300, OldestDirectoryVersion: 290, Region: RegionName{ID: 3, Name: "de"}}
	for index := range byte(portalCount) {
		contents.Portals = append(contents.Portals, Portal{
			ID: 1300 + topology.RouterID(index), Host: fmt.Sprintf("www%d.example.org", index), IP: netip.AddrFrom4([4]byte{192, 0, 2, index}), PublicKey: [32]byte{index},
		})
	}
	return contents
}

func signLink(t testing.TB, signer topology.Signer, contents *Contents) *Link {
	link, err := Sign(signer, contents)
	require.NoError(t, err)
	return link
}

func insertEvery(text string, interval int, insertion string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk([]byte(text), interval)), []byte(insertion)))
}

func TestParseAcceptsWhatMailAndMessengersMakeOfALink(t *testing.T) {
	link := signLink(t, topology.NewSigner(newKey(1)), newContents(3))
	text := link.FormatInvitation(testCode)
	var printable strings.Builder
	writer := quotedprintable.NewWriter(&printable)
	_, _ = io.WriteString(writer, text)
	require.NoError(t, writer.Close())
	for name, changed := range map[string]string{
		"unchanged":          text,
		"uppercase":          strings.ToUpper(text),
		"sentence":           "\ufeffПривет! Your mistportals1 link is “" + text + "”. Thanks",
		"word follows":       text + "thanks",
		"wrapped and quoted": "> > " + insertEvery(text, 7, "\r\n> > "),
		"hyphenated":         insertEvery(text, 30, "-\n"),
		"invisible":          insertEvery(text, 5, "\u200b\u00ad\u200f\u00a0"),
		"quoted-printable":   printable.String(),
		"HTML":               "<p>" + insertEvery(text, 40, "<wbr>&shy;<br />&gt; &#8203;") + "</p>",
		"web phone":          "https://phone.example.org/#join=" + text,
		"redirect":           "https://mail.example.org/?url=" + url.QueryEscape("https://phone.example.org/#join="+insertEvery(text, 70, "\r\n\u200b")) + "&data=05",
		"truncated preview":  text[:40] + "… " + text,
	} {
		require.True(t, IsPresent(changed), name)
		parsed, code, err := Parse(changed)
		require.NoError(t, err, name)
		require.Equal(t, link, parsed, name)
		require.Equal(t, normalizeText(testCode), code, name)
	}
}

func TestParseRefusesEachTruncationAndChangeOfContents(t *testing.T) {
	link := signLink(t, topology.NewSigner(newKey(1)), newContents(2))
	text := link.Format()
	for index := range len(text) {
		_, _, err := Parse(text[:index])
		require.ErrorIs(t, err, ErrMalformed, index)
		changed := []byte(text)
		changed[index] = map[bool]byte{true: '7', false: 'a'}[text[index] < 'q' && text[index] >= 'a'] // It changes the highest bit.
		_, _, err = Parse(string(changed))
		require.ErrorIs(t, err, ErrMalformed, index)
	}
	_, _, err := Parse(text + strings.Repeat(" ", MaxTextSize))
	require.ErrorContains(t, err, "the limit is 65536")
}

func TestCheckSignerFollowsOneRotation(t *testing.T) {
	first := topology.NewSigner(newKey(1))
	second := first.Endorse(newKey(2))
	link := signLink(t, second, newContents(2))
	require.NoError(t, link.CheckSigner([]ed25519.PublicKey{second.GetPublicKey()}))
	require.NoError(t, link.CheckSigner([]ed25519.PublicKey{first.GetPublicKey()}))
	require.ErrorIs(t, signLink(t, first, newContents(2)).CheckSigner([]ed25519.PublicKey{second.GetPublicKey()}), ErrForeign)

	forger := topology.Signer{PrivateKey: newKey(3), History: second.History}
	require.ErrorIs(t, signLink(t, forger, newContents(2)).CheckSigner([]ed25519.PublicKey{first.GetPublicKey(), second.GetPublicKey()}), ErrForeign)
}

func TestSignRefusesAHostThatWouldChangeTheURL(t *testing.T) {
	contents := newContents(2)
	contents.Portals[1].Host = "example.org/path"
	_, err := Sign(topology.NewSigner(newKey(1)), contents)
	require.ErrorContains(t, err, "portal 2 has no valid ID and host")
}

func TestInvitationWithThreePortalsFitsACoarseQRCode(t *testing.T) {
	text := signLink(t, topology.NewSigner(newKey(1)), newContents(3)).FormatInvitation(testCode)
	code, err := qr.Encode(strings.ToUpper(text), qr.M)
	require.NoError(t, err)
	t.Logf("%d characters, %d modules", len(text), code.Size)
	require.LessOrEqual(t, code.Size, 77)
}

func FuzzParse(f *testing.F) {
	signer := topology.NewSigner(newKey(1))
	link := signLink(f, signer, newContents(2))
	f.Add(link.FormatInvitation(testCode), link.signed[:len(link.signed)-ed25519.SignatureSize])
	f.Fuzz(func(t *testing.T, text string, encoded []byte) {
		// Anyone can sign a payload, so the fuzzer must reach what follows the signature's check.
		resigned := &Link{signed: slices.Concat(encoded, ed25519.Sign(signer.PrivateKey, append([]byte(signatureLabel), encoded...)))}
		for _, candidate := range []string{text, resigned.Format()} {
			parsed, code, err := Parse(candidate)
			if err != nil {
				require.ErrorIs(t, err, ErrMalformed)
				continue
			}
			again, codeAgain, err := Parse(parsed.FormatInvitation(code))
			require.NoError(t, err)
			require.Equal(t, []any{parsed, code}, []any{again, codeAgain})
			require.NotEmpty(t, parsed.GetRegion().Portals)
			require.NoError(t, parsed.CheckSigner(parsed.GetTrustAnchor().Authorities))
		}
	})
}
