package web

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/transport/credentials"
)

var says, has = browser.Says, browser.Has

func TestPageInABrowser(t *testing.T) {
	t.Parallel()
	const greyed = "getComputedStyle(document.querySelector('main')).filter.includes('grayscale')"
	const fits = "document.documentElement.scrollWidth <= document.documentElement.clientWidth"
	l := newLeader(production())
	url, stop := startOwn(t, l, credentials.Reader)
	b := browser.Open(t, url)

	b.Await("live", says("headline", "Taking data"), says("flow", "30 MHz"), has("#masses rect", 2), "!"+greyed, has("#others a", 0))
	b.Await("reader", has("#controls[hidden]", 1), has("#alarms button", 0), "location.hash === ''")
	b.Await("maps", has("#nodes .cell", 2545), has("#nodes .silent", 50), has("#boards .cell", 480), says("boards", "faulty: 7; masked: 9-10"),
		"document.getElementById('nodes').offsetHeight < 500", fits)
	b.Await("loads", says("health", "18%"), says("health", "readout-12"), says("loads", "readout 82%"), says("loads", "farm 40%"), says("headline", "boards 9-10 masked"))
	b.Await("fills", says("fill", "Fill 6: about 63% recorded"), says("fills", "370 (37%)"), says("fills", markup), says("fills", "estimated"))
	b.Await("commands", has("#alarms code", 1), "!document.body.innerText.includes('`')")
	b.Await("dates", `/^\d+ [A-Z][a-z]+ \d\d:/.test(document.querySelector("#log time")?.innerText)`)
	b.Await("past", says("flow", "20 MHz to 30 MHz"), has("#flow path", 1), says("log", "Lasted 60 min"), says("log", "Run 7"), has("#timeline rect", 3))
	b.Await("lines", says("line-summary", "4,096 in the menu, 1 hot, 1 dead"), has("#lines .hot:first-child + .dead", 1), says("more-lines", "3,996 more"))
	b.Await("markup", says("menu", markup), says("alarms", markup), says("streams", markup), says("lines", markup), says("log", markup), has("img", 0))
	b.Do(chromedp.SendKeys(chromedp.CSS("#line-filter"), "line_1234"), chromedp.SendKeys(chromedp.CSS("#span"), kb.ArrowUp))
	b.Await("narrowed", has("#lines tr", 1), says("lines", "1.23 kHz"), has("#timeline rect", 2))
	b.Do(chromedp.SendKeys(chromedp.CSS("#line-filter"), "x"))
	b.Await("no-match", says("more-lines", "Nothing has “line_1234x”"))

	b.Do(chromedp.EmulateViewport(360, 740))
	b.Await("phone", "innerWidth === 360", fits)

	l.Store(nil)
	b.Await("no-leader", says("headline", "Stale"), says("detail", "No control leader"), greyed)

	losing := production()
	losing.Rates.DeadTime, losing.LiveTime.Now, losing.Nodes = 5, 0.8, losing.Nodes[:3]
	losing.Alarms[0].Losing = true
	l.Store(&losing)
	b.Await("losing", says("headline", "Data is being lost at farm-17: live time 80%"), has("#nodes .cell", 3), "!"+greyed)

	l.revoked.Store(true)
	b.Await("revoked", says("headline", "Access is refused"), says("detail", "the credentials of ada are revoked"), greyed)

	b.Text(`location.hash = "wrong"`)
	b.Await("old-address", says("detail", "the whole address"))
	l.revoked.Store(false)
	b.Text(fmt.Sprintf("location.href = %q", url))
	b.Await("new-address", says("headline", "Data is being lost"), "location.hash === ''")

	stop()
	b.Await("no-server", says("headline", "Stale"), says("detail", "does not answer"), greyed, has("#others a[href='http://127.0.0.3:11303/']", 1))
}

func TestAnOperatorWorksByKeyboardAlone(t *testing.T) {
	t.Parallel()
	l := newLeader(production())
	url, _ := startOwn(t, l, credentials.Operator)
	b := browser.Open(t, url)
	// A slow machine must not make the page stale before its time: that disables the controls, which lose the focus.
	b.Text(`import("./feed.js").then(({Feed}) => {
		const current = Object.getOwnPropertyDescriptor(Feed.prototype, "current");
		Object.defineProperty(Feed.prototype, "current", {get() { return this.view; }});
		window.letAge = () => Object.defineProperty(Feed.prototype, "current", current);
	})`)
	b.Await("operator", "window.letAge !== undefined", has("#alarms button", 1), has("#menus option", 2), has("#stop:enabled", 1), has("#start:disabled", 1))
	const confirm = kb.Enter + kb.Tab + kb.Enter
	press := func(keys, want string) {
		t.Helper()
		b.Do(chromedp.KeyEvent(keys))
		select {
		case got := <-l.orders:
			if got != want {
				t.Fatalf("control was told %q, and not %q", got, want)
			}
		case <-time.After(time.Minute):
			t.Fatalf("control was not told %q, with the focus on %s", want, b.Text("document.activeElement.outerHTML"))
		}
	}
	b.Do(chromedp.KeyEvent(kb.Tab))
	more := production()
	more.Alarms = slices.Insert(more.Alarms, 0, model.Alarm{Name: "store_full", Severity: model.Critical})
	l.Store(&more)
	b.Await("another-alarm", has("#alarms button", 2))
	press(kb.Enter, "acknowledge farm_silent")
	press(kb.Tab+kb.ArrowDown+kb.Tab+confirm, "switch old")
	b.Await("refused", says("outcome", "farm-3 cannot run it"), says("menus", "cosmics without z, 15 Mar"), says("menus", "from ada"))
	b.Do(chromedp.KeyEvent(kb.Tab + kb.Tab + kb.Enter))
	l.Store(new(production()))
	b.Await("asked", says("confirmation", "Stop run 7?"), has("#alarms button", 1)) // the page goes on behind the question
	b.Do(chromedp.KeyEvent(kb.Enter + kb.Tab + kb.Tab + "1.5" + kb.Tab + confirm))
	b.Await("no-board", says("outcome", `"1.5" is not a board`))
	b.Do(chromedp.Focus(chromedp.CSS("#board")))
	b.Text("board.value = ''")
	press("17, 20-22"+kb.Tab+confirm, "mask [17 20 21 22] true")
	press(kb.Tab+confirm, "mask [17 20 21 22] false")
	b.Do(chromedp.Focus(chromedp.CSS("#stop")))
	press(confirm, "stop 7")

	stopping := production()
	stopping.Run.Stop = true
	l.Store(&stopping)
	b.Await("stopping", has("#next:disabled", 1), has("#stop:enabled", 1))

	ended := production()
	ended.Run.Ended = true
	l.Store(&ended)
	b.Await("ended", has("#start:enabled", 1))
	b.Do(chromedp.Focus(chromedp.CSS("#start")))
	press(confirm, "start old false true")
	b.Await("started", says("outcome", "Run 8 starts"), "question.textContent.includes('without farm-17')")
	b.Await("cleared", has("#outcome:empty", 1))
	l.Store(nil)
	b.Text("letAge()")
	b.Await("stale", has("#controls button:enabled", 0))
}

func TestStartSendsTheMenuThatItsQuestionNames(t *testing.T) {
	t.Parallel()
	idle := production()
	idle.Run = nil
	l := newLeader(idle)
	l.noMenu = true
	url, _ := startOwn(t, l, credentials.Operator)
	b := browser.Open(t, url)
	b.Await("menus", has("#menus option", 2), has("#controls[hidden]", 0))
	b.Text("document.getElementById('start').onclick(), ''") // a click would be lost if a slow machine made the page stale
	b.Await("start-asked", says("confirmation", "(new)?"))
	b.Text("document.getElementById('yes').click(), ''")
	b.Await("start-answered", says("outcome", "Run 8 starts"))
	if got := <-l.orders; !strings.HasPrefix(got, "start new ") {
		t.Errorf("control was told %q", got)
	}
}

func TestTheHistoryShowsAUsersNoteAsTyped(t *testing.T) {
	t.Parallel()
	url, _ := startOwn(t, newLeader(production()), credentials.Reader)
	b := browser.Open(t, url)
	b.Await("past", says("log", "Run 7"))
	b.Text(`import("./history.js").then(({drawHistory}) => {
		drawHistory({from: 0, to: 9, log: [{kind: "change", from: 1, to: 1, title: "flag", text: "see \x60elog\x60 7", tone: "idle"}]});
		window.drawn = document.getElementById("log").textContent;
	})`)
	b.Await("note", "window.drawn?.includes('see `elog` 7')")
}
