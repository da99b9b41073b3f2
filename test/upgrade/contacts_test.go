package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestEncryptedContactsAndExportOf569f4cbKeepABlock(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, "569f4cb")
	d := newDeployment(t, oldBinary)
	d.signTopology("sign")
	passphrasePath := d.writeFile("passphrase", "correct horse battery staple\n")
	runEncrypted := func(profile string, arguments ...string) string {
		return d.runPhone(profile, append([]string{"--passphrase-file", passphrasePath}, arguments...)...)
	}
	runEncrypted("alice", "create")
	certificate := d.runMist("authority", "issue-member", d.writeFile("request", runEncrypted("alice", "request", "alice")))
	runEncrypted("alice", "install", "bootstrap.pem", d.writeFile("certificate", certificate))
	runEncrypted("alice", "add", "Bob Ünï", d.admitMember("bob"))
	runEncrypted("alice", "block", d.admitMember("mallory"))
	runEncrypted("alice", "export", "alice.export")
	expected := runEncrypted("alice", "contacts")
	require.Contains(t, expected, "blocked")
	require.Contains(t, expected, "Bob Ünï")
	require.NotContains(t, d.readFile("alice", "contacts.json"), "Bob Ünï")

	d.binary = clustertest.BuildBinary(t)
	require.Equal(t, expected, runEncrypted("alice", "contacts"))
	runEncrypted("imported", "import", "alice.export")
	require.Equal(t, expected, runEncrypted("imported", "contacts"))
}
