package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodedMailKeepsItsHeadersAndForwardedMails(t *testing.T) {
	const original = "Subject: first link\r\nContent-Transfer-Encoding: base64\r\n\r\nc2Vjb25kIGxpbms=\r\n"
	const forwarded = "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\nContent-Type: message/rfc822\r\n\r\n" + original + "--b--\r\n"
	for _, contents := range []string{original, forwarded} {
		text := string(decodeMail([]byte(contents)))
		require.Contains(t, text, "first link")
		require.Contains(t, text, "second link")
	}
}
