package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

func TestALateMaskStaysWhereItBeganThoughItsDispatcherNeverTellsControl(t *testing.T) {
	for name, remove := range map[string]func(r *rig, host int){
		"killed": (*rig).kill,
		"paused": func(r *rig, host int) { r.machines[host].frozen = func() bool { return true } },
	} {
		for _, hostHears := range []bool{false, true} {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(1500 * ms)
			host := r.dispatchers()[0]
			for _, m := range r.machines {
				m.deaf = true
			}
			from := r.mask(true, 3).FromID
			r.run(2 * time.Second)
			if hostHears { // from a readout
				r.machines[0].deaf = false
				r.run(500 * ms)
			}
			remove(r, host)
			for _, m := range r.machines {
				m.deaf = false
			}
			r.run(2 * time.Second)
			began := r.ledger.Orders().Open[0].Masks[0].Begins()
			span := r.finish(1)
			masked, unmasked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() }), r.ids(1, func(b built) bool { return b.Setting.Masked.Empty() })
			const oneCall = 10 // the readouts know what they have told, and not how much of that was given out
			if unmasked.Span().End <= from || unmasked.Span().End > began || !masked.Covers(ids.Range{First: began, End: span.End}) || masked.Span().First+oneCall < began {
				t.Errorf("%s, host hears: %v: %v were masked and %v not, for a mask that was due at %d and is postponed to %d", name, hostHears, masked, unmasked, from, began)
			}
		}
	}
}
