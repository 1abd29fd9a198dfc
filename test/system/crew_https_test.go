package system

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/harness/ownnetwork"
	"valmont.example/kestrel/test/system/rig"
)

// A control node serves HTTPS only on an address that is not loopback, so this site has a network of its own.
func TestTheControlRoomOverHTTPSWithUsersCertificates(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil || !browser.Installed() {
		t.Skip("needs ip and chromium")
	}
	t.Parallel()
	rig.NeedsCores(t, 4)
	m := rig.NewMachines(t)
	if !ownnetwork.Enter(t) {
		return
	}
	run := func(program, line string) { m.Finish(m.StartAs(program, line), 0) }
	m.Net = "192.0.2."
	run("ip", "address add 192.0.2.1/24 dev lo")
	tape := "file://" + m.NewTape()
	m.StartSite(siteWithMovers+fmt.Sprintf("transfer: {to: [%s], free: true}", tape), rig.Small)
	m.Do("run start --wait 2m")
	_, page, _ := strings.Cut(strings.TrimSpace(m.Do("status")), "Control room: ")
	if !strings.HasPrefix(page, "https://192.0.2.5:") {
		t.Fatalf("the control room is at %q", page)
	}
	openAs := func(user, role, flags string) browser.Tab {
		m.Do("site user " + user + flags)
		folder := "kestrel-" + user + "/credentials/"
		run("openssl", fmt.Sprintf("pkcs12 -export -in %s%s.pem -out %s.p12 -passout pass:", folder, role, user))
		return browser.OpenWithCertificate(t, page, m.Path(folder+"authority.pem"), m.Path(user+".p12"))
	}
	says, has := browser.Says, browser.Has

	ada := openAs("ada", "operator", " --operator")
	ada.Await("https-operator", "isSecureContext", says("run", "Run 1:"), says("who", "under the name ada"), says("transfers", tape),
		"/[1-9]\\d* copied and [1-9]\\d* freed/.test(document.getElementById('transfer-summary').innerText)")
	ada.Text("document.getElementById('next').onclick(), ''") // a click would be lost if a slow machine made the page stale
	ada.Await("https-asked", says("confirmation", "End run 1"))
	ada.Text("document.getElementById('yes').click(), ''")
	ada.Await("https-next", says("run", "Run 2:"), says("log", "by ada"))
	if runs := m.Runs(); len(runs) != 2 || runs[1].Fill != 1 || !strings.Contains(runs[1].StartedBy, "ada") {
		t.Errorf("the runs are %+v", runs)
	}

	bob := openAs("bob", "reader", "")
	bob.Await("https-reader", says("run", "Run 2:"), says("who", "For the controls"), has("#controls[hidden]", 1))
	m.Do("site revoke ada")
	ada.Await("https-revoked", says("headline", "Access is refused"), has("#controls button:enabled", 0))
	m.Do("run stop --drain")
	bob.Await("https-stopped", says("headline", "No run in progress"), says("transfers", "up to date"))
}
