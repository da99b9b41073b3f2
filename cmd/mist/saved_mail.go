package main

import (
	"bytes"
	"encoding/base64"
	"io"
	"maps"
	"mime"
	"mime/multipart"
	"net/mail"
	"net/textproto"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vanterra/mist/internal/config/textfile"
)

// maxMailDepth bounds the nesting of multipart bodies and forwarded mails.
const maxMailDepth = 8

// decodeMail returns the text parts and header values of a saved mail that has a part in base64, and any other contents unchanged.
func decodeMail(contents []byte) []byte {
	if text, hasBase64 := decodeMessage(contents, 0); hasBase64 {
		return text
	}
	return contents
}

func decodeMessage(contents []byte, depth int) (text []byte, hasBase64 bool) {
	message, err := mail.ReadMessage(bytes.NewReader(textfile.Normalize(contents)))
	if err != nil {
		return contents, false
	}
	text, hasBase64 = decodeMailPart(textproto.MIMEHeader(message.Header), message.Body, depth)
	for _, name := range slices.Sorted(maps.Keys(message.Header)) {
		text = append(text, strings.Join(message.Header[name], "\n")+"\n"...)
	}
	return text, hasBase64
}

// decodeMailPart keeps the readable start of a damaged part. The signatures of the links and files in it detect the damage.
func decodeMailPart(header textproto.MIMEHeader, body io.Reader, depth int) (text []byte, hasBase64 bool) {
	mediaType, parameters, _ := mime.ParseMediaType(header.Get("Content-Type")) // A part without a valid type is plain text.
	if strings.HasPrefix(mediaType, "multipart/") && depth < maxMailDepth {
		reader := multipart.NewReader(body, parameters["boundary"])
		for part, err := reader.NextPart(); err == nil; part, err = reader.NextPart() {
			partText, partHasBase64 := decodeMailPart(part.Header, part, depth+1)
			text, hasBase64 = append(text, partText...), hasBase64 || partHasBase64
		}
		return text, hasBase64
	}
	if hasBase64 = strings.EqualFold(header.Get("Content-Transfer-Encoding"), "base64"); hasBase64 {
		body = base64.NewDecoder(base64.StdEncoding, body)
	}
	text, _ = io.ReadAll(body)
	if mediaType == "message/rfc822" && depth < maxMailDepth {
		forwarded, forwardedHasBase64 := decodeMessage(text, depth+1)
		return append(forwarded, '\n'), hasBase64 || forwardedHasBase64
	}
	if text = textfile.Normalize(text); mediaType != "" && !strings.HasPrefix(mediaType, "text/") && !utf8.Valid(text) {
		return nil, hasBase64
	}
	return append(text, '\n'), hasBase64
}
