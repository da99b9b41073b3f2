package console

import (
	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/qrcode"
)

func renderQRCode(address client.Address, hasColor bool) (string, error) {
	code, err := qrcode.Encode(address.String())
	if err != nil {
		return "", err
	}
	return qrcode.Render(code, hasColor), nil
}
