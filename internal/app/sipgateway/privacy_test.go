package sipgateway_test

import (
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func checkHiddenCallerID(t *testing.T, s *softphone, peer localphonetest.Member) {
	const partyID = "Remote-Party-ID: \"Me, Myself\" <sip:me@host>;party=calling;screen=yes"
	for _, test := range []struct {
		prefix, from, headers string
		isWithheld            bool
	}{
		{}, {headers: "Privacy: None"}, {headers: partyID}, {headers: partyID + ";privacy=off"}, {headers: "Anonymity: off"},
		{headers: "P-Preferred-Identity: <sip:me@host>"}, {from: `"Private Ryan" <sip:me@host>`},
		{headers: "privacy: Header; User; ID", isWithheld: true}, {headers: "Privacy: none\nPrivacy: id", isWithheld: true},
		{headers: partyID + ";privacy=full", isWithheld: true}, {headers: "Privacy: none\n" + partyID + "; Privacy = \"uri-network\"", isWithheld: true},
		{headers: partyID + ";privacy=name", isWithheld: true}, {headers: "RPID-Privacy: privacy=full;party=calling", isWithheld: true},
		{headers: "Anonymity: ipaddr", isWithheld: true}, {headers: "P-Preferred-Identity: <sip:anonymous@anonymous.invalid>", isWithheld: true},
		{from: `"Anonymous" <sip:me@host>`, isWithheld: true}, {from: "<sip:Restricted@host>", isWithheld: true}, {from: "<sip:me@anonymous.invalid>", isWithheld: true},
		{prefix: "*67", isWithheld: true}, {prefix: "%2331%23", isWithheld: true}, {prefix: "*31#", isWithheld: true},
	} {
		request := s.newRequest(sip.INVITE, test.prefix+peer.GetAddress().String(), "offer", strings.FieldsFunc(test.headers, func(character rune) bool { return character == '\n' })...)
		if test.from != "" {
			var err error
			request.From().DisplayName, err = sip.ParseAddressValue(test.from, &request.From().Address, new(sip.HeaderParams))
			require.NoError(t, err)
		}
		s.sendWithPassword(request, password)
		call := localphonetest.Receive(t, peer.Incoming())
		require.Equal(t, test.isWithheld, call.GetPeer().IsWithheld, "%+v", test)
		s.expectResponse(180)
		require.NoError(t, call.Reject())
		s.expectResponse(603)
	}
}
