// Package browser drives Chromium in tests of the control room.
package browser

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
)

// Tab is one page in a browser.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// Installed reports whether there is a Chromium to drive.
func Installed() bool {
	_, err := exec.LookPath("chromium")
	return err == nil
}

// Open shows a page on loopback until the test ends. It skips the test if there is no Chromium.
func Open(t *testing.T, url string) Tab { return open(t, url) }

func open(t *testing.T, url string, more ...chromedp.ExecAllocatorOption) Tab {
	if !Installed() {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.WindowSize(1440, 1200),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stopProcess := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	t.Cleanup(stopProcess)
	return Tab{ctx: ctx}.Beside(t, url)
}

// Beside opens another tab of the same browser, until its own test ends.
func (b Tab) Beside(t *testing.T, url string) Tab {
	ctx, closeTab := chromedp.NewContext(b.ctx)
	t.Cleanup(closeTab)
	tab := Tab{t, ctx}
	tab.Do(chromedp.Navigate(url))
	return tab
}

func (b Tab) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// Do acts as a user would.
func (b Tab) Do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	b.must(chromedp.Do(b.ctx, actions...))
}

// SetTimeZone puts the tab in a zone such as "Asia/Tokyo".
func (b Tab) SetTimeZone(zone string) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: zone})
	b.must(err)
}

// Text is the value of a JavaScript expression, as a string.
func (b Tab) Text(expression string) string {
	b.t.Helper()
	text, err := b.evaluate(expression)
	b.must(err)
	return text
}

func (b Tab) evaluate(expression string) (string, error) {
	return chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
}

// holds reports whether a JavaScript condition is true. Chromium abandons an evaluation
// if the page reloads meanwhile, and the condition then does not hold yet.
func (b Tab) holds(condition string) bool {
	b.t.Helper()
	text, err := b.evaluate(condition)
	if refusal, ok := errors.AsType[*cdproto.Error](err); ok && refusal.Message == "Inspected target navigated or closed" {
		return false
	}
	b.must(err)
	return text == "true"
}

// Await waits until JavaScript conditions all hold. With KESTREL_SCREENSHOTS set to
// a folder, it also saves what the page looks like then.
func (b Tab) Await(name string, conditions ...string) {
	b.t.Helper()
	all := strings.Join(conditions, " && ")
	for deadline := time.Now().Add(time.Minute); !b.holds(all); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s: %s gives %s on:\n%.3000s", name, all, b.Text("["+strings.Join(conditions, ",")+"]"), b.Text("document.body.innerText"))
		}
	}
	if dir := os.Getenv("KESTREL_SCREENSHOTS"); dir != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		b.must(err)
		b.must(os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
	}
}

// Says is the condition that an element shows a text. It does not hold while a page that is loading lacks the element.
func Says(id, text string) string {
	return fmt.Sprintf("document.getElementById(%q)?.innerText.includes(%q)", id, text)
}

// Has returns the condition that exactly count elements match a selector.
func Has(selector string, count int) string {
	return fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, count)
}
