package sipgateway_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// registerText registers without a password, and returns the response. It bypasses sipgo's parser.
func (s *softphone) registerText(header string) string {
	s.t.Helper()
	request := s.newRequest(sip.REGISTER, "me", "")
	request.RemoveHeader("Contact")
	_, err := s.socket.Write([]byte(strings.Replace(request.String(), "Call-ID:", header+"Call-ID:", 1)))
	require.NoError(s.t, err)
	require.NoError(s.t, s.socket.SetReadDeadline(time.Now().Add(localphonetest.Timeout)))
	buffer := make([]byte, 1<<16)
	size, err := s.socket.Read(buffer)
	require.NoError(s.t, err)
	require.Contains(s.t, string(buffer[:size]), "SIP/2.0 200 OK")
	return string(buffer[:size])
}

func TestQuotedStringsInContact(t *testing.T) {
	t.Parallel()
	s := startUDPSoftphone(t, clustertest.Start(t, cluster.Options{}))
	restart := func(editState func(string) string) {
		require.ErrorIs(t, s.stop(), context.Canceled)
		require.NoError(t, s.profile.GetStorage().Write(client.SIPStateRecord, []byte(editState(string(s.waitForState("bindings"))))))
		s.startGateway("")
	}
	restart(strings.Clone)
	contacts := []string{
		`<sip:a@b>;methods="INVITE, ACK, BYE"`, `<sip:b@b>;+sip.model="<a;b>";x=""`, `<sip:c@b>;received="sip:b:5;transport=udp;expires=0"`,
		`<sip:d,e@b>;note="say \"a, b\""`, `<sip:+15550100;ext=7@b>;+sip.instance="<urn:uuid:1>"`,
	}
	requireContacts := func(response string) {
		t.Helper()
		require.Equal(t, len(contacts), strings.Count(response, "Contact:"), response)
		for _, contact := range contacts {
			require.Contains(t, response, "Contact: "+contact+";expires=")
		}
	}
	requireContacts(s.registerText(`m: "Desk \"7, east" ` + strings.Join(contacts, " , ") + "\r\n"))
	restart(strings.Clone)
	requireContacts(s.registerText(""))
	restart(func(state string) string { // Earlier versions added quotes at each restart.
		require.Contains(t, state, `\"INVITE, ACK, BYE\"`)
		return strings.Replace(state, `\"INVITE, ACK, BYE\"`, `\"\"INVITE, ACK, BYE\"\"`, 1)
	})
	requireContacts(s.registerText(""))
}
