package monitor

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// releasedChanges is the logbook's record of changes, as the program of site version 3 has it.
type releasedChanges struct {
	Source, Fill, Run int
	Tracks            map[string]struct {
		Menu    string
		Counts  []byte
		Events  []uint64
		Windows int
		Found   map[int]struct {
			Histogram, What          string
			Board, Reference, Length int
			Since                    any
			Acknowledged             bool
		}
	}
}

func TestAtSiteVersionThreeChangesOfContentsAreStoredAsItsProgramHasThem(t *testing.T) {
	r, peak := newRig(t), 1
	r.config.SiteVersion = func() siteversion.Version { return siteversion.Third }
	h := model.Histogram{Spec: histogram.Spec{Name: "mass", Alarm: 5, Axes: []histogram.Axis{{Column: "mass", Bins: 2, High: 2}}}, Cells: make([]uint64, 4)}
	raisedAfter := func(seconds int) bool {
		r.pass(seconds, func() {
			h.Cells = append([]uint64(nil), h.Cells...)
			h.Events, h.Cells[peak] = h.Events+100, h.Cells[peak]+100
			r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{h}, nil }, r.now)
		})
		raised, _ := r.logbook.Raised(histogramChanged)
		return raised
	}
	raisedAfter(30)
	peak = 2
	raisedAfter(17)
	r.Acknowledge("", histogramChanged, "ada", true, false, r.now)
	r.lookNow()

	var released releasedChanges
	for key, record := range r.stored {
		if strings.HasSuffix(key, changesRecord) {
			decoder := json.NewDecoder(bytes.NewReader(record))
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&released); err != nil {
				t.Fatal(err)
			}
		}
	}
	if track := released.Tracks[string(must(json.Marshal(h.Spec.ID())))]; track.Windows == 0 || !track.Found[0].Acknowledged {
		t.Fatalf("that program would read %+v", released)
	}

	if r.elect(); !raisedAfter(5) {
		t.Error("a leader that resumes from that record has forgotten the change")
	}
	if r.nextRun(); raisedAfter(60) {
		t.Error("a leader that resumes from that record has forgotten that the change was meant")
	}
}
