package system

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/test/system/rig"
)

// shifter watches a fill through the status, the metrics and the page.
type shifter struct {
	rig.Scratch
	fill    *rig.Program
	control *userapi.Client
	beam    time.Time // of the beam
	leader  string    // then
	url     string    // of a control node that did not lead, if there is one
	page    *browser.Tab

	status model.Status // zero if no leader answers
	banner view.Banner
	story  []string // each change in what the status said
	last   string
}

// takeShift starts a fill, and returns once its run has been ordered. With spoil it starts a site, and feeds that itself.
func takeShift(t *testing.T, scenario string, spoil func(*fedEvent), chromium *browser.Tab) *shifter {
	s := &shifter{Scratch: rig.New(t)}
	s.Write("s.yaml", scenario)
	if chromium != nil {
		s.page = new(chromium.Beside(t, "about:blank"))
	}
	if spoil == nil {
		s.fill = s.Start("fill s.yaml --dir data")
		s.Await(s.fill, "Run 1 starts")
	} else {
		s.fill = s.Start("up s.yaml --dir data")
		s.Await(s.fill, "ready: ")
	}
	layout, err := sitefile.Load(s.Path("data/" + site.FileName))
	s.must(err)
	if spoil != nil {
		s.startFedRun(layout, spoil)
	}
	creds, err := credentials.Load(layout.Credentials, credentials.Reader)
	s.must(err)
	s.control = userapi.NewClient(layout.Site, creds)
	t.Cleanup(s.control.Close)
	status, err := s.control.Status(t.Context())
	s.must(err)
	s.beam, s.leader = status.Run.Start, status.Leader
	for _, n := range layout.Of(site.Control) {
		if s.url == "" || n.Name() != s.leader {
			s.url = web.URL(n)
		}
	}
	if s.page != nil {
		s.page.Do(chromedp.Navigate(s.url))
	}
	return s
}

func (s *shifter) leave() {
	_ = s.fill.Process.Signal(os.Interrupt) // it may have ended
	_ = s.fill.Wait()
	if s.Logf("the status said:\n%s", strings.Join(s.story, "\n")); s.Failed() {
		s.Logf("the fill said:\n%s", s.fill)
	}
}

func (s *shifter) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// look asks for the status, and notes it in the story if it says something new.
func (s *shifter) look() {
	ctx, cancel := context.WithTimeout(s.Context(), 2500*time.Millisecond) // longer than a client waits for a hung leader
	defer cancel()
	var err error
	s.banner = view.Banner{}
	if s.status, err = s.control.Status(ctx); err == nil {
		s.banner = view.BannerOf(s.status)
	}
	gist, _, _ := strings.Cut(s.banner.Headline, "live time")
	var alarms string
	for _, a := range s.status.Alarms {
		alarms += fmt.Sprint(" ", a.Name, a.Parties)
	}
	if gist+alarms != s.last {
		s.story = append(s.story, fmt.Sprintf("%5.1f s %-8s %q%s", time.Since(s.beam).Seconds(), s.banner.Tone, s.banner.Headline, alarms))
	}
	s.last = gist + alarms
}

// until looks again and again until nothing is amiss. It fails with what is, if a look
// that began after the deadline still finds something.
func (s *shifter) until(deadline time.Time, what string, amiss func() string) {
	s.Helper()
	for ; ; time.Sleep(200 * time.Millisecond) {
		late := time.Now().After(deadline)
		s.look()
		if wrong := amiss(); wrong == "" {
			return
		} else if late {
			s.Fatalf("%s, at %.1f s: %s", what, time.Since(s.beam).Seconds(), wrong)
		}
	}
}

func (s *shifter) alarm(name string) model.Alarm {
	if at := slices.IndexFunc(s.status.Alarms, func(a model.Alarm) bool { return a.Name == name }); at >= 0 {
		return s.status.Alarms[at]
	}
	return model.Alarm{}
}

// metrics is empty if the node does not answer.
func (s *shifter) metrics() string {
	client := http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(s.url + "metrics")
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// onPage returns the banner, and the text of the alarms.
func (s *shifter) onPage() (view.Banner, string) {
	parts := strings.SplitN(s.page.Text("[headline.textContent, banner.className, alarms.textContent].join('\\n')"), "\n", 3)
	return view.Banner{Headline: parts[0], Tone: view.Tone(parts[1])}, parts[2]
}
