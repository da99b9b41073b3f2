package upgrade

import (
	"testing"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// 569f4cb kept the lighthouses' keys at `rotate retire`, so Bob's suspended phone resumes its registration without a certificate.
func TestUpgradeFrom569f4cbEndsTheMembershipsOfARetiredKey(t *testing.T) {
	t.Parallel()
	oldBinary, _ := buildRelease(t, "569f4cb")
	d, newBinary := newDeployment(t, oldBinary), clustertest.BuildBinary(t)
	service := d.listPushGateway()
	d.createMembers()
	bob := d.logIn("bob")
	subscription := subscribePhone(bob, service)
	for index, stage := range []string{"add", "activate", "retire"} {
		d.runMist("authority", "rotate", stage)
		d.publishUpdate(3 + index)
		if stage == "activate" {
			certificate := d.runMist("authority", "issue-member", d.writeFile("request", d.runPhone("alice", "request", "alice")))
			d.runPhone("alice", "install", "bootstrap.pem", d.writeFile("certificate", certificate))
		}
	}
	alice := d.logIn("alice")
	completeCall(alice, "bob", func() *localphonetest.Process { return bob })
	alice.Stop()
	suspendPhone(bob, subscription)
	d.upgradeServers(newBinary, 5)
	suspendPhone(d.logIn("bob"), subscription)

	d.runMist("authority", "rotate-keys", "add", "--all")
	d.publishUpdate(6)
	d.startPhone("bob").WaitForLine(`"reason":"denied"`)
	d.logIn("alice")
}
