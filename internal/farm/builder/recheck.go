package builder

import (
	"math/rand/v2"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/judge"
)

// offerRecheck now and then gives the rechecker one whole event that stage one has rejected.
func (w *work) offerRecheck() {
	if w.built == nil || w.menu == nil || w.Partly || len(w.Outcomes) == 0 || !w.Rechecker.Wants(1, w.menu) {
		return
	}
	at := rand.N(len(w.Outcomes))
	if id := w.Range.First + uint64(at); w.Outcomes[at].Reason == parcel.Stage1 && w.built.ordinary(id) {
		e := w.built.event(id)
		c := judge.Case{Stored: parcel.Stored{ID: id, Data: e.AppendTo(nil)}, Fill: w.Job.Fill, Menu: w.menu, Setting: w.Parcel.Sheet.Setting, Boards: w.Boards()}
		w.Rechecker.Offer(1, c, w.Outcomes[at])
	}
}
