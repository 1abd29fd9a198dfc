package sim

import (
	"crypto/sha256"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// transferAndFree copies out the first run's final blocks as they close, and has them freed, until it is killed. It is
// a model of an operator's command, which also frees damaged blocks. A schedule with movers leaves freeing to those.
func transferAndFree(w *world, lasts time.Duration) {
	if len(w.movers) > 0 {
		return
	}
	o, until := w.operator, w.now+lasts
	w.calmAt = max(w.calmAt, until+time.Second)
	var follow func()
	follow = func() {
		request := userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{}}
		for ref, b := range w.checker.blocks {
			if ref.fill.FirstRun() != request.Run || b.Block >= w.checker.told[0].Blocks || !b.Freeable() {
				continue
			}
			archive := wherever(b).Archive.Segment
			request.Blocks[b.Block] = model.Freed{URL: "sim://far", Segment: archive, SHA256: checksumOf(w.checker.segments[archive].file)}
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

func checksumOf(file []byte) string { return fmt.Sprintf("%x", sha256.Sum256(file)) }
