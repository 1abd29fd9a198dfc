package web

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/link"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, url string) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1440, 1200),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stopProcess := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	must(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return browser{t, ctx}
}

// await waits until a JavaScript condition holds. With KESTREL_SCREENSHOTS set to a
// folder, it also saves what the page looks like then.
func (b browser) await(name, condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition))
		must(b.t, err)
		if holds {
			break
		}
		if time.Now().After(deadline) {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Fatalf("%s: %s never held on:\n%s", name, condition, text)
		}
	}
	if dir := os.Getenv("KESTREL_SCREENSHOTS"); dir != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
	}
}

func says(id, text string) string {
	return fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", id, text)
}

func has(selector string, count int) string {
	return fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, count)
}

func TestPageInABrowser(t *testing.T) {
	const and = " && "
	const greyed = "getComputedStyle(document.querySelector('main')).filter.includes('grayscale')"
	listener, err := link.ListenTCP("127.0.0.1:0")
	must(t, err)
	l := newLeader(production())
	stop := start(t, l, listener)
	b := openBrowser(t, "http://"+listener.Addr().String())

	b.await("live", says("headline", "Taking data")+and+says("flow", "30 MHz")+and+has("#masses rect", 2)+and+"!"+greyed)
	b.await("map", has("#nodes .node", 2545)+and+has("#nodes .silent", 50)+and+
		"document.getElementById('nodes').offsetHeight < 500 && document.body.scrollWidth <= innerWidth")
	b.await("markup", says("menu", markup)+and+says("alarms", markup)+and+says("streams", markup)+and+has("img", 0))

	l.Store(nil)
	b.await("no-leader", says("headline", "Stale")+and+says("age", "No control leader")+and+greyed)

	losing := production()
	losing.Rates.DeadTime, losing.Nodes = 5, losing.Nodes[:3]
	losing.Alarms = []api.Alarm{{Name: "dead_time", Severity: api.Critical, Losing: true}}
	l.Store(&losing)
	b.await("losing", says("headline", "Data is being lost")+and+has("#nodes .node", 3)+and+"!"+greyed)

	stop()
	b.await("no-server", says("headline", "Stale")+and+says("age", "does not answer")+and+greyed)
}
