package web

import (
	"context"
	"fmt"
	"path"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/transport/credentials"
)

// Histograms gives run 7 a peak that has moved since the reference, and a map in which one board has gone dark.
func (l *leader) Histograms(_ context.Context, q userapi.HistogramQuery) (model.RunHistograms, error) {
	reference := ids.Run(6)
	if q.Reference != 0 {
		reference = q.Reference
	}
	found := model.RunHistograms{Run: 7, Kept: []ids.Run{5, 6, 7}, Histograms: []model.Histogram{}}
	for _, h := range []model.Histogram{{
		Spec:   histogram.Spec{Name: "jpsi", Of: markup, Line: "jpsi", Stage: 2, Axes: []histogram.Axis{{Column: "mass", Bins: 2, Low: 2.9, High: 3.3}}},
		Events: 100, Cells: []uint64{3, 80, 20, 0}, Reference: &model.ReferenceHistogram{Run: reference, Events: 1000, Cells: []uint64{0, 200, 800, 0}},
	}, {
		Spec:   histogram.Spec{Name: "boards", Of: "cells", Axes: []histogram.Axis{{Column: "board", Bins: 2, High: 2}, {Column: "adc", Bins: 1, High: 9}}},
		Events: 5, Eligible: 2000, Cells: []uint64{0, 0, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0},
	}} {
		if matched, _ := path.Match(q.Names[0], h.Spec.Name); matched {
			found.Histograms, found.Matching = append(found.Histograms, h), found.Matching+100
		}
	}
	if asked, _ := path.Match(q.Names[0], "occupancy"); asked && q.Names[0] != "**" && len(found.Histograms) == 0 {
		large := histogram.Spec{Name: "occupancy", Axes: []histogram.Axis{{Bins: 480, High: 480}, {Bins: 200, High: 200}}}
		cells := make([]uint64, large.Cells())
		found.Histograms = []model.Histogram{{Spec: large, Events: 1, Cells: cells, Reference: &model.ReferenceHistogram{Run: reference, Events: 1, Cells: cells}}}
	}
	if q.Recent > 0 && len(found.Histograms) > 0 {
		found.Histograms[0].Events = 9
	}
	return found, nil
}

// A browser that shrinks a canvas leaves out some of its pixels, and one dead board is one column of them.
func TestAMapShowsEveryBin(t *testing.T) {
	t.Parallel()
	url, _ := startOwn(t, newLeader(production()), credentials.Reader)
	b := browser.Open(t, url)
	b.Await("histograms-small", has("#histograms figure", 2))
	b.Do(chromedp.SendKeys(chromedp.CSS("#histogram-find"), "occupancy"))
	b.Await("histograms-large", has("#histograms figure", 1), has("#histograms canvas", 2))
	if sizes := b.Text("[...document.querySelectorAll('#histograms canvas')].map(c => c.clientWidth >= c.width && c.clientHeight >= c.height)"); sizes != "true,true" {
		t.Errorf("whether the maps have a pixel for each bin: %s", sizes)
	}
}

func TestHistogramsInABrowser(t *testing.T) {
	t.Parallel()
	url, _ := startOwn(t, newLeader(production()), credentials.Reader)
	b := browser.Open(t, url)
	outline := func(class, path string) string {
		return fmt.Sprintf("document.querySelector('#histograms .%s')?.getAttribute('d') === %q", class, path)
	}
	const opacities = "String(document.querySelector('#histograms canvas')?.getContext('2d').getImageData(0, 0, 2, 1).data.filter((_, i) => i % 4 === 3))"

	b.Await("histograms", says("histogram-summary", "run 7, estimates"), says("histograms", "103 entries in 100 events, 3 outside the bins. The line is run 6"),
		outline("live", "M46 152V8H215V116H384V152"), outline("reference", "M46 152V116H215V8H384V152"), opacities+" === '255,0'",
		says("histograms", markup), has("img", 0), says("histograms", "5 entries in 5 of 2,000 events. No reference"), says("more-histograms", "198 more"))
	b.Do(chromedp.SendKeys(chromedp.CSS("#histogram-reference"), kb.End), chromedp.SendKeys(chromedp.CSS("#histogram-recent"), kb.End),
		chromedp.SendKeys(chromedp.CSS("#histogram-find"), "psi"))
	b.Await("histograms-chosen", has("#histograms figure", 1), says("histograms", "in 9 events"), says("histograms", "The line is run 5"))
	b.Do(chromedp.SendKeys(chromedp.CSS("#histogram-find"), "["))
	b.Await("histograms-none", has("#histograms figure", 0), says("more-histograms", "No histogram has that"))
}

func TestAHistogramIsFoundAsTypedAndItsBinsCanBeRead(t *testing.T) {
	t.Parallel()
	url, _ := startOwn(t, newLeader(production()), credentials.Reader)
	b := browser.Open(t, url)
	b.Await("all", has("#histograms figure", 2))
	b.Do(chromedp.SendKeys(chromedp.CSS("#histogram-reference"), kb.End), chromedp.SendKeys(chromedp.CSS("#histogram-find"), "BOARD "))
	b.Await("found", has("#histograms figure", 1), says("histograms", "control has no counts of it from run 5"))
	b.Await("read", `(() => {
		const map = document.querySelector("#histograms canvas"), box = map.getBoundingClientRect();
		map.dispatchEvent(new MouseEvent("mousemove", {clientX: box.left + box.width / 4, clientY: box.top + box.height / 2}));
		return map.title === "board 0 to 1, adc 0 to 9: 5";
	})()`)
}
