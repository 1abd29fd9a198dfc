package readout

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestWhatAReadoutLackedOutlivesItsProcessButNotItsLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, lost := t.TempDir(), ids.Range{First: 5, End: 9}
		fill, namesake := wire.FillIDOf(&model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0)}}), wire.FillIDOf(&model.Fill{Number: 1, Period: model.Period{Start: time.Unix(2e9, 0)}})
		first := loadLacked(dir)
		go first.keep(t.Context())
		first.add(fill, lost)
		synctest.Wait()

		next := loadLacked(dir)
		if next.begin(fill); !slices.Equal(next.all()[1], ids.Of(lost)) {
			t.Errorf("the next process tells of %v", next.all())
		}
		if next.begin(namesake); len(next.all()) != 0 {
			t.Errorf("of another fill with that number it tells %v", next.all())
		}
	})
}
