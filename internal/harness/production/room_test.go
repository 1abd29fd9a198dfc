package production

import (
	"context"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/util/telemetry"
)

// A real control node hears from 460 nodes, each on a connection of its own, and serves the page to a browser.
func TestTheControlRoomShowsARackFailAmongHundredsOfNodes(t *testing.T) {
	if !browser.Installed() {
		t.Skip("chromium is not on PATH")
	}
	const failing = 7
	s := localSite(scenario.Cluster{Readout: 120, Farm: 300, Store: 40, Control: 1, Racks: 10}, t.TempDir())
	creds := nodeCredentials(t, s)
	startMembers(t, s)
	startRacks := func(chosen func(rack int) bool) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		l := &load{ctx: ctx, site: s, creds: creds, metrics: telemetry.NewSet()}
		t.Cleanup(l.running.Wait)
		for _, n := range s.Nodes {
			if n.Role != site.Control && chosen(n.Rack) {
				l.startHeartbeats(n, telemetry.Snapshot{})
			}
		}
		return cancel
	}
	startRacks(func(rack int) bool { return rack != failing })
	cutPower := startRacks(func(rack int) bool { return rack == failing })
	client := userapi.NewClient(s, creds)
	defer client.Close()
	must(client.Status(t.Context()))

	says, has := browser.Says, browser.Has
	const live, fits = "!document.body.classList.contains('stale')", "document.documentElement.scrollWidth <= document.documentElement.clientWidth"
	b := browser.Open(t, web.URL(s.Of(site.Control)[0]))
	b.Await("hundreds-up", live, fits, has("#nodes .cell", 461), has("#nodes .silent", 0), says("nodes", "300 of 300 up"), has("#boards .cell", 480))

	cutPower()
	b.Await("hundreds-rack-down", live, fits, has("#nodes .silent", 46), has(fmt.Sprintf("#nodes .group:nth-child(%d) .silent", failing+1), 46),
		says("nodes", "270 of 300 up"), says("alarms", "farm-7"), says("alarms", "readout-7"), "document.getElementById('nodes').offsetHeight < 500",
		says("detail", "store-39"), "document.getElementById('banner').offsetHeight < 110") // these stores never sync, so the banner lists them all
	b.Text("document.getElementById('node-details').open = true")
	b.Do(chromedp.SendKeys(chromedp.CSS("#node-filter"), "silent"))
	b.Await("hundreds-found", has("#node-list b", 46), says("node-list", "farm-297 is silent"))

	startRacks(func(rack int) bool { return rack == failing })
	b.Await("hundreds-back", live, has("#nodes .silent", 0), says("node-list", "None is silent"))
}
