package console

import (
	"strings"

	"rsc.io/qr"

	"github.com/vanterra/mist/client"
)

const (
	// quietZoneWidth is the light margin that ISO/IEC 18004 requires, in modules.
	quietZoneWidth = 4

	blackOnWhite = "\x1b[30;107m"
	resetColors  = "\x1b[0m"
)

// renderQRCode uses upper case, which selects the alphanumeric mode and so gives a smaller code.
func renderQRCode(address client.Address, hasColor bool) (string, error) {
	return RenderQRCode(strings.ToUpper(address.String()), hasColor)
}

// RenderQRCode draws the dark modules of the QR code of contents with block characters, two rows to a line. hasColor
// makes them black on white in any color scheme.
func RenderQRCode(contents string, hasColor bool) (string, error) {
	code, err := qr.Encode(contents, qr.M)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	for y := -quietZoneWidth; y < code.Size+quietZoneWidth; y += 2 {
		if hasColor {
			text.WriteString(blackOnWhite)
		}
		for x := -quietZoneWidth; x < code.Size+quietZoneWidth; x++ {
			switch upper, lower := code.Black(x, y), code.Black(x, y+1); {
			case upper && lower:
				text.WriteRune('█')
			case upper:
				text.WriteRune('▀')
			case lower:
				text.WriteRune('▄')
			default:
				text.WriteRune(' ')
			}
		}
		if hasColor {
			text.WriteString(resetColors)
		}
		text.WriteByte('\n')
	}
	return text.String(), nil
}
