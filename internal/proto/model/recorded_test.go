package model

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
)

func TestUnexaminedEventsAreBlamedOnLinesOnlyIfOneWasOff(t *testing.T) {
	for name, c := range map[string]struct {
		early, linesOff      bool
		byPrescales, byLines uint64
	}{
		"early prescales": {early: true, byPrescales: 3},
		"a line is off":   {linesOff: true, byLines: 3},
		"late prescales drop events that are kept for debug or quarantine": {byPrescales: 3},
	} {
		var totals Totals
		share := Share{parcel.Setting{Level: 2, Early: c.early}, parcel.Counts{Saved: 3, Debug: 3, Unexamined: []uint64{3}}}
		menu := Menu{Streams: []string{"charm"}}
		if c.linesOff {
			menu.Off = []string{"d0"}
		}
		totals.AddShare(share, menu)
		if lost := totals.Losses(); lost.Unexamined["charm"] != c.byPrescales || lost.LinesOff["charm"] != c.byLines {
			t.Errorf("%s: the losses are %+v", name, lost)
		}
	}
}

func TestALineThatIsOffIsNotHiddenByEarlyPrescales(t *testing.T) {
	var totals Totals
	share := Share{parcel.Setting{Level: 2, Early: true}, parcel.Counts{Rejected: 100, Unexamined: []uint64{75, 100}}}
	totals.AddShare(share, Menu{Streams: []string{"charm", "muons"}, Off: []string{"z"}, OffStreams: []string{"muons"}})
	if lost := totals.Losses(); len(lost.Unexamined) != 1 || lost.Unexamined["charm"] != 75 || lost.LinesOff["muons"] != 100 {
		t.Errorf("the losses are %+v", lost)
	}
}
