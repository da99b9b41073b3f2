package console_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRegionalMembersCallDuringACut(t *testing.T) {
	t.Parallel()
	network := localphonetest.StartHomeNetwork(t)
	home := network.Home.Name
	getArguments := func(name string, extra ...string) []string {
		return append([]string{"--bootstrap", network.GetBootstrapPath(), "--invitation", network.CreateOffer(t, name)}, extra...)
	}
	directory := t.TempDir()
	require.Contains(t, runMist(t, 2, "", append([]string{"phone", "--profile", directory}, getArguments("Amara", "--home", "elsewhere")...)...), home)
	require.Contains(t, runMist(t, 2, "", "phone", "--profile", directory, "--home", home), "needs --invitation")
	amara := startPhone(t, directory, getArguments("Amara", "--home", home, "--region", home)...)
	carol := startPhone(t, t.TempDir(), getArguments("Carol", "--region", network.Abroad.Name)...)
	require.Regexp(t, "^mist1r1_", amara.address)
	require.NotContains(t, carol.address, "_")
	for _, phone := range []phoneProcess{amara, carol} {
		require.Contains(t, phone.GetOutput(), "can find out where you are")
	}

	directory = t.TempDir()
	require.Regexp(t, "^mist1r1_", runMist(t, 0, "", "phone", "--profile", directory, "join", "--home", home, "Bola", network.Path))
	bola := startPhone(t, directory, "--region", home)
	for _, phone := range []phoneProcess{amara, bola, carol} {
		phone.WaitForLine(`"state":"online"`)
	}
	amara.run("add", object{"name": "Bola", "address": strings.ToUpper(bola.address)}) // A QR code has upper case.
	network.CutHome(t)
	amara.WaitForLine(`"state":"online".*"home":"` + home + `","cut":"other_homes"`)
	amara.run("call", object{"peer": "bola"})
	bola.expect("incoming", object{"address": amara.address})
	bola.run("reject", nil)
	amara.expect("ended", object{"reason": "declined", "contact": "Bola"})
	amara.run("call", object{"peer": carol.address})
	amara.expect("ended", object{"reason": "unavailable", "cut_off": true})
}

func TestRequestNamesAHome(t *testing.T) {
	t.Parallel()
	network, directory := localphonetest.StartHomeNetwork(t), t.TempDir()
	runMist(t, 0, "", "phone", "--profile", directory, "create")
	requestPath := directory + "/request"
	require.NoError(t, os.WriteFile(requestPath, []byte(runMist(t, 0, "", "phone", "--profile", directory, "request", "--home", network.Home.Name, "Amara")), 0o600))
	certificate := runMist(t, 0, "", "authority", "--dir", network.GetAuthorityPath(), "issue-member", requestPath)
	runMist(t, 0, certificate, "phone", "--profile", directory, "install", network.GetBootstrapPath(), "-")
	require.Regexp(t, "^mist1r1_", runMist(t, 0, "", "phone", "--profile", directory, "address"))
}
