package sim

import (
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// transferAndFree copies out the first run's final blocks as they close, and has them freed, until it is killed.
func transferAndFree(w *world, lasts time.Duration) {
	o, until := w.operator, w.now+lasts
	w.calmAt = max(w.calmAt, until+time.Second)
	var follow func()
	follow = func() {
		request := userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{}}
		for ref, b := range w.checker.blocks {
			if ref.fill.FirstRun() != request.Run || b.Block >= w.checker.told[0].Blocks || !b.Freeable() {
				continue
			}
			request.Blocks[b.Block] = model.Freed{URL: "sim://far", Segment: wherever(b).Archive.Segment, SHA256: strings.Repeat("0", 64)}
			for id := b.First; id < b.End; id++ {
				w.checker.event(ids.Fill(b.Run), id).transferred = true
			}
		}
		askDurably(o.process, func(l *ledger.Ledger, now time.Time) (int, error) { return l.Free("sim", request, now) }, func(int, error) {
			if w.now < until {
				o.after(200*time.Millisecond, follow)
			}
		})
	}
	follow()
}
