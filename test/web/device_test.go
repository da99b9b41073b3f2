package web

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const password = "correct hörse"

// readStorageScript results in everything that the origin stores, as text. A stored key shows as its type.
const readStorageScript = `(async () => {
	const wait = (request) => new Promise((resolve) => { request.onsuccess = () => resolve(request.result); });
	let text = JSON.stringify(localStorage) + JSON.stringify(sessionStorage) + document.cookie;
	for (const { name } of await indexedDB.databases()) {
		const database = await wait(indexedDB.open(name));
		for (const store of database.objectStoreNames) {
			const [keys, values] = await Promise.all(["getAllKeys", "getAll"].map((method) => wait(database.transaction(store).objectStore(store)[method]())));
			text += JSON.stringify([keys, values], (_, value) =>
				value instanceof CryptoKey ? "CryptoKey " + value.extractable : value instanceof ArrayBuffer ? new TextDecoder("latin1").decode(value) : value);
		}
		database.close();
	}
	return text;
})()`

func (p page) submitPasswords(first, second string) {
	p.tb.Helper()
	p.fill("#newPassword", first)
	p.fill("#repeatPassword", second)
	p.click("#save")
}

func (p page) reload() {
	p.tb.Helper()
	p.runActions(chromedp.Reload())
}

func TestProfileIsEncryptedLockedMovedAndWiped(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	carol := localphonetest.NewProfile(t, n.Cluster, "Carol").GetAddress().String()
	first.click("#addContact")
	first.fill("#contactLink", carol[:len(carol)-1])
	first.click("#next")
	first.waitForText("incomplete or mistyped")
	first.checkScreen("add-contact")
	require.Equal(t, carol[:len(carol)-1], evaluate[string](first.target, `document.querySelector("#contactLink").value`), "an error must keep the input")
	first.goBack()
	first.addContact(" "+strings.ToUpper(carol)+" ", "Carol")
	address := first.readAddress()
	stored := evaluate[string](first.target, readStorageScript)
	require.Contains(t, stored, "record/identity.key")
	require.Contains(t, stored, "CryptoKey false")
	for _, secret := range []string{"PRIVATE KEY", "Carol", carol, address} {
		require.NotContains(t, stored, secret)
	}

	first.click("#settings")
	first.click("#lockSet")
	first.submitPasswords(password, password+"!")
	first.waitForText("passwords differ")
	first.checkScreen("lock")
	first.submitPasswords(password, password)
	first.waitFor("#lockNow")
	require.NotContains(t, evaluate[string](first.target, readStorageScript), "CryptoKey")
	first.reload()
	first.fill("#password", "wrong")
	first.checkScreen("locked")
	first.click("#unlock")
	first.waitForText("Wrong password")
	first.fill("#password", strings.Replace(password, "ö", "o\u0308", 1))
	first.click("#unlock")
	first.waitForStatus("statusOnline")

	downloadDirectory := t.TempDir()
	backupPath := filepath.Join(downloadDirectory, "mist-backup.txt")
	first.callBrowser("Browser.setDownloadBehavior", object{"behavior": "allow", "downloadPath": downloadDirectory})
	first.click("#settings")
	first.click("#export")
	first.waitFor("#save")
	first.checkScreen("export")
	first.submitPasswords(password, password)
	var backup []byte
	require.Eventually(t, func() bool { backup, _ = os.ReadFile(backupPath); return len(backup) > 0 }, localphonetest.Timeout, 10*time.Millisecond)
	imported, err := client.ImportProfileWith(client.ProfileOptions{Directory: t.TempDir(), Secret: client.Secret{Passphrase: password}}, backup)
	require.NoError(t, err, "mist phone must be able to import the backup")
	require.Equal(t, address, imported.GetAddress().String())

	second := n.startBrowser(bobFrequency).openPage(string(n.site))
	second.click("#importOpen")
	second.waitFor("#importFile")
	second.runActions(chromedp.SetUploadFiles(chromedp.ID("importFile"), []string{backupPath}))
	second.checkScreen("import")
	second.click("#import")
	second.waitForText("needs its password")
	second.fill("#backupPassword", password)
	second.click("#import")
	second.waitForStatus("statusOnline")
	second.waitForText("Carol")
	first.waitForText("now ring on another device")
	first.checkScreen("superseded")
	first.click("#useHere")
	first.waitForStatus("statusOnline")
	second.waitForText("now ring on another device")

	first.click("#wipe")
	first.waitFor("#wipeConfirm")
	first.checkScreen("wipe")
	first.click("#wipeConfirm")
	first.waitFor("#invitation")
	require.NotContains(t, evaluate[string](first.target, readStorageScript), "record/")
	second.reload()
	second.waitForStatus("statusOnline") // The wipe has logged out, so the other device resumes.
}

func TestBadInvitationIsExplainedInRightToLeftLayout(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	link := n.createLink("ليلى")
	p := n.startBrowser(aliceFrequency, chromedp.Flag("accept-lang", "fa-IR,ar-EG,en")).openPage(link[:len(link)-3])
	p.click("#join")
	p.waitForText("incomplete or mistyped") // The translation lacks this string.
	p.checkScreen("join-error")
	p.fill("#invitation", "Here is your link: "+link+" See you!")
	p.click("#join")
	p.waitForText("جاهز للمكالمات")
	p.addContact(localphonetest.NewProfile(t, n.Cluster, "Omar").GetAddress().String(), "عمر")
	p.checkScreen("right-to-left")
	require.True(t, evaluate[bool](p.target, `document.querySelector(".dial").getBoundingClientRect().x < document.querySelector(".person").getBoundingClientRect().x`))

	other := n.startBrowser(bobFrequency).openPage(link)
	other.click("#join")
	other.waitForText("used, expired or for another network")
}

func TestSeveralTabsRingOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	alice, first := n.joinPair(n.startBrowser(bobFrequency))
	second := first.openPage(string(n.site))
	second.waitForStatus("statusOnline")
	first.waitFor("#useHere")
	first.checkScreen("elsewhere")

	alice.click(".dial")
	second.click("#answer")
	requireAudioBothWays(alice, second)
	first.call("Page.bringToFront", nil)
	first.click("#useHere")
	first.waitFor("#useHere")
	requireAudioBothWays(alice, second) // A call keeps the phone in its tab.
	alice.click("#hangUp")
	second.waitFor("nav")

	second.close()
	first.waitForStatus("statusOnline")
	require.Equal(t, []string{"Alice: Answered"}, first.listHistory())

	// A frozen tab keeps its locks, and cannot yield.
	first.call("Page.setWebLifecycleState", object{"state": "frozen"})
	third := first.openPage(string(n.site))
	third.waitForStatus("statusOnline")
	first.call("Page.setWebLifecycleState", object{"state": "active"})
	first.waitFor("#useHere")
	alice.click(".dial")
	third.click("#answer")
	requireAudioBothWays(alice, third)
}
