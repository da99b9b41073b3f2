// Package qrcode encodes links, and draws their QR codes.
package qrcode

import (
	"fmt"
	"strings"

	"rsc.io/qr"
	"rsc.io/qr/coding"
)

const (
	// quietZoneWidth is the light margin that ISO/IEC 18004 requires, in modules.
	quietZoneWidth = 4
	// maxRobustVersion is the largest version with medium error correction. A camera gains more from the coarser code of a low one.
	maxRobustVersion = 11
	// pixelsPerModule applies to qr.Code.PNG.
	pixelsPerModule = 8

	blackOnWhite = "\x1b[30;107m"
	resetColors  = "\x1b[0m"
)

// Encode returns the QR code of an address, a code, a portal link, or a URL that ends with "=" and one of those. They mean the same in
// upper case, which selects the alphanumeric mode and so gives a smaller code.
func Encode(text string) (*qr.Code, error) {
	wordStart := strings.LastIndexByte(text, '=') + 1
	var segments []coding.Encoding
	if wordStart > 0 {
		segments = append(segments, coding.String(text[:wordStart]))
	}
	if word := strings.ToUpper(text[wordStart:]); coding.Alpha(word).Check() == nil {
		segments = append(segments, coding.Alpha(word))
	} else {
		segments = append(segments, coding.String(word))
	}
	for version := coding.Version(coding.MinVersion); version <= coding.MaxVersion; version++ {
		level, bitCount := coding.M, 0
		if version > maxRobustVersion {
			level = coding.L
		}
		for _, segment := range segments {
			bitCount += segment.Bits(version)
		}
		if bitCount > 8*version.DataBytes(level) {
			continue
		}
		plan, err := coding.NewPlan(version, level, 0)
		if err != nil {
			return nil, err
		}
		code, err := plan.Encode(segments...)
		if err != nil {
			return nil, err
		}
		return &qr.Code{Bitmap: code.Bitmap, Size: code.Size, Stride: code.Stride, Scale: pixelsPerModule}, nil
	}
	return nil, fmt.Errorf("%d characters do not fit a QR code", len(text))
}

// Render draws the dark modules of code with block characters, two rows to a line. hasColor makes them black on white in any color scheme.
func Render(code *qr.Code, hasColor bool) string {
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
	return text.String()
}
