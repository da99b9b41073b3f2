package sipgateway

import (
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// recordedTransaction keeps the responses instead of sending them.
type recordedTransaction struct {
	responses []*sip.Response
}

func (r *recordedTransaction) Respond(response *sip.Response) error {
	r.responses = append(r.responses, response)
	return nil
}

func (*recordedTransaction) SetFlow(endpoint.Flow)        {}
func (*recordedTransaction) Terminate()                   {}
func (*recordedTransaction) OnCancel(sip.FnTxCancel) bool { return true }

// FuzzHandleRequest checks that every request but ACK gets a final response, and that only OPTIONS
// succeeds without the password. The phone is offline, so nothing is sent anywhere.
func FuzzHandleRequest(f *testing.F) {
	const headers = " SIP/2.0\r\nVia: SIP/2.0/UDP 127.0.0.1;branch=z9hG4bK1\r\nFrom: <sip:a@b>;tag=1\r\nTo: <sip:c@d>\r\nCall-ID: 1\r\n"
	f.Add("REGISTER sip:b"+headers+"CSeq: 1 REGISTER\r\nContact: <sip:a@b>;expires=60\r\nExpires: 9\r\n"+
		`Authorization: Digest username="a", realm="mist", nonce="n", uri="sip:b", response="0", qop=auth, nc=00000001, cnonce="c"`+"\r\n\r\n", true)
	f.Add("INVITE sip:mist1kv2dq26akyd4zf3rd6csp2ywpreavst2intkjh6gzxhk4oifxxekbw2x@b"+headers+
		"CSeq: 1 INVITE\r\nContact: <sip:a@b>\r\nPrivacy: id\r\nx: 90;refresher=uas\r\nk: timer\r\nContent-Type: application/sdp\r\nContent-Length: 3\r\n\r\nv=0", false)
	directory := f.TempDir()
	require.NoError(f, os.CopyFS(directory, os.DirFS("../../../client/testdata/v1/profile")))
	profile, err := client.OpenProfile(directory)
	require.NoError(f, err)
	phone, err := client.Start(profile, client.Options{})
	require.NoError(f, err)
	defer phone.Close()
	store, err := contacts.Open(profile)
	require.NoError(f, err)

	f.Fuzz(func(t *testing.T, text string, hasPassword bool) {
		message, err := sip.ParseMessage([]byte(text))
		request, isRequest := message.(*sip.Request)
		if err != nil || !isRequest || !endpoint.HasMandatoryHeaders(request) {
			return
		}
		gateway := &Gateway{config: Config{Storage: profile.GetStorage(), Contacts: store, Logger: slog.New(slog.DiscardHandler)}, phone: phone, calls: newCallTable(1)}
		if hasPassword {
			gateway.authenticator.password = strings.Repeat("p", 26)
		}
		transaction := new(recordedTransaction)
		gateway.handleRequest(t.Context(), serverTransaction{transaction, request})
		gateway.goroutines.Wait()
		gateway.confirmRegistrations(gateway.countPendingRegistrations()) // The response to a REGISTER follows its save.
		if request.IsAck() {
			require.Empty(t, transaction.responses)
			return
		}
		require.NotEmpty(t, transaction.responses)
		final := transaction.responses[len(transaction.responses)-1]
		require.False(t, final.IsProvisional())
		require.False(t, hasPassword && final.IsSuccess() && request.Method != sip.OPTIONS)
	})
}

func FuzzParseState(f *testing.F) {
	stored := `{"version":1,"password_hash":"` + hashPassword("") + `","bindings":[{"contact":"<sip:a@b>;q=0.5",` +
		`"flow":{"transport":"TCP","address":"127.0.0.1:1","listen_port":2},"call_id":"c","cseq":3,"expiry":"2999-01-01T00:00:00Z"}]}`
	for text, expectedCount := range map[string]int{
		stored: 1, stored[:100]: 0, strings.Replace(stored, "2999", "1999", 1): 0, strings.Replace(stored, `"version":1`, `"version":2`, 1): 0,
	} {
		file, _ := parseState([]byte(text), "")
		require.Len(f, file.listBindings(0), expectedCount, text)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		file, _ := parseState([]byte(text), "")
		for _, b := range file.listBindings(0) {
			require.True(t, b.flow.Address.IsValid())
			require.LessOrEqual(t, b.expiry, clock.Time(timing.SIPRegistrationLifetime))
		}
	})
}

// FuzzAssignVersion checks that only the version changes, and that it rises with every change.
func FuzzAssignVersion(f *testing.F) {
	f.Add([]byte("v=0\r\no=- 1 7 IN IP4 a\r\na=sendonly\r\n"), []byte("v=0\r\no=- 1 6 IN IP4 a\r\n"))
	f.Fuzz(func(t *testing.T, previous, description []byte) {
		sequence := versionSequence{previous}
		assigned := sequence.assignVersion(description)
		require.True(t, isSameDescription(description, assigned))
		_, previousVersion, previousSuffix := splitVersion(previous)
		if _, version, suffix := splitVersion(assigned); suffix != nil && previousSuffix != nil && !isSameDescription(previous, assigned) {
			require.Greater(t, version, previousVersion)
		}
	})
}

func TestSessionTimerDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for timer, expected := range map[sessionTimer]time.Duration{
			{90 * time.Second, true}: 45 * time.Second, {90 * time.Second, false}: 60 * time.Second, {1800 * time.Second, false}: 1768 * time.Second,
		} {
			start := time.Now()
			require.Equal(t, expected, (<-timer.start()).Sub(start))
		}
	})
}
