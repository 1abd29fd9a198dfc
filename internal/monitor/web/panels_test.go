package web

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/transport/credentials"
)

// choose sets a field as a user's input does.
func choose(b browser.Tab, id, value string) {
	b.Text(fmt.Sprintf(`((f) => { f.value = %q; for (const e of ["input", "change"]) f.dispatchEvent(new Event(e)); })(document.getElementById(%q))`, value, id))
}

func TestNextRunEndsOnlyTheRunThatThePageShows(t *testing.T) {
	for shown, want := range map[ids.Run]int{7: http.StatusOK, 8: http.StatusConflict} {
		s := production()
		s.Run.Number = shown
		l := newLeader(s)
		url, _ := startOwn(t, l, credentials.Operator)
		root, secret, _ := strings.Cut(url, "#")
		code := call(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, root+"do/next", "Authorization", "Bearer "+secret)
		if code != want || (len(l.orders) == 1) != (want == http.StatusOK) {
			t.Errorf("while run %d takes beam, the request to end run 7 gets %d, and control %d orders", shown, code, len(l.orders))
		}
	}
}

func TestOperatorsWhoPressNextRunAtOnceAskForTheSameRun(t *testing.T) {
	press := func() string {
		l := newLeader(production())
		url, _ := startOwn(t, l, credentials.Operator)
		root, secret, _ := strings.Cut(url, "#")
		if code := call(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, root+"do/next", "Authorization", "Bearer "+secret); code != http.StatusOK {
			t.Fatalf("the request gets %d", code)
		}
		return <-l.orders
	}
	if first, second := press(), press(); first != second || !strings.HasSuffix(first, "7") {
		t.Errorf("control is asked for %q and %q", first, second)
	}
}

func TestThePageShowsTransfersAndFindsByState(t *testing.T) {
	t.Parallel()
	s := production()
	l := newLeader(s)
	url, _ := startOwn(t, l, credentials.Reader)
	b := browser.Open(t, url)
	b.Await("no-policy", says("headline", "Taking data"), "document.getElementById('transfer-panel').offsetHeight === 0")

	s = production()
	s.Run.Blocks, s.Run.CopiedBlocks, s.Run.FreedBlocks = 1200, new(uint64(1185)), 900
	s.Transfer = &model.TransferStatus{Mover: "mover-1", AlarmAfterS: 600, FreeableBlocks: 285, Destinations: []model.DestinationStatus{
		{URL: "file:///mnt/tape"}, {URL: "s3://physics/2027", Stream: "muons", WaitingBlocks: 12, BehindS: 14}, {URL: "s3://far", WaitingRuns: 2, Trouble: markup},
	}}
	s.Nodes[0].Name, s.Nodes[0].Drain = "resting", model.Drain{By: "ada", Until: time.Date(2030, 3, 15, 20, 22, 23, 0, time.UTC)}
	b.SetTimeZone("Asia/Tokyo")
	l.Store(&s)
	b.Await("transfers", says("transfer-summary", "mover-1 is at work; of run 7's 1,200 blocks, 1,185 copied and 900 freed; 285 copied blocks"),
		says("transfers", "file:///mnt/tape\tnothing\t0 s\tup to date"), says("transfers", "(stream muons)\t12 blocks to copy\t14 s\tcopying"),
		says("transfers", "2 runs to finish"), says("transfers", markup), has("#transfers .warning", 1), has("img", 0))

	b.Text("document.getElementById('node-details').open = true")
	choose(b, "node-filter", "drained")
	b.Await("drained", has("#node-list b", 1), says("node-list", "resting is drained until 16 Mar 05:22:23"), has("#nodes .drained[title*='until 16 Mar 05:22:23']", 1))

	b.Do(chromedp.SendKeys(chromedp.CSS("#line-filter"), "hot"))
	b.Await("hot", has("#lines tr", 1), has("#lines .hot", 1))
	choose(b, "line-filter", "photon")
	b.Await("photons", has("#lines tr", 2), has("#lines .hot", 0))
	choose(b, "line-filter", "off")
	b.Await("none-off", has("#lines tr", 0), says("more-lines", "None is off"))
	b.Do(chromedp.EmulateViewport(360, 740))
	b.Await("transfers-on-a-phone", "innerWidth === 360", "document.documentElement.scrollWidth <= document.documentElement.clientWidth")
}

func TestALossCanBeFoundInALongHistory(t *testing.T) {
	t.Parallel()
	past := model.Past{Time: time.Now(), Span: 12 * time.Hour}
	for i := range 40 {
		start := past.Time.Add(time.Duration(i-40) * 15 * time.Minute)
		run := model.RunInfo{Run: model.Run{Number: ids.Run(i + 1), Period: model.Period{Start: start, Block: time.Second, Ended: true}}, Fill: 1, Blocks: 900}
		past.Runs = append(past.Runs, run)
		past.Changes = append(past.Changes, model.Change{Time: start, Who: "readout", Action: "run end", Detail: fmt.Sprintf("run %d, 2614 events", i)})
	}
	past.Runs[11].Totals.DeadTime, past.Runs[39].Late = 2500, true
	past.Changes[3].Who = "ada"
	since := past.Runs[11].Start
	past.Alarms = []model.AlarmRecord{
		{Alarm: model.Alarm{Name: "dead_time", Severity: model.Critical, Message: "Events are dead", Lost: 2500, Since: since}, Ended: since.Add(time.Minute)},
		{Alarm: model.Alarm{Name: "farm_silent", Severity: model.Warning, Message: "No word from farm-3", Since: since}, Ended: since.Add(time.Hour)},
	}
	l := newLeader(production())
	l.past = &past
	url, _ := startOwn(t, l, credentials.Reader)
	b := browser.Open(t, url)
	b.Await("history", has("#log li", 82), has("#timeline .run.good", 39), has("#timeline .run.warning:last-child", 1),
		"getComputedStyle(document.querySelector('#timeline .run')).stroke !== 'none'", "log.clientHeight >= 15 * log.firstChild.offsetHeight",
		says("log", "Run 40 (late)"), says("log", "Control opened this run by itself"), says("log", "2614 events · by ada"), "!log.innerText.includes('by readout')")
	choose(b, "log-kind", "loss")
	b.Await("losses", has("#log li", 2), says("log", "Run 12"), says("log", "dead_time"), has("#timeline rect", 2), says("log-count", "2 of 82 entries"))
	choose(b, "log-kind", "")
	b.Do(chromedp.SendKeys(chromedp.CSS("#log-filter"), "FARM-3"))
	b.Await("found", has("#log li", 1), says("log", "farm_silent"))
}
