package model

import (
	"testing"
	"time"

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
		totals.AddShare(share, []string{"charm"}, c.linesOff)
		if lost := totals.Losses(); lost.Unexamined["charm"] != c.byPrescales || lost.LinesOff["charm"] != c.byLines {
			t.Errorf("%s: the losses are %+v", name, lost)
		}
	}
}

func TestALineThatIsOffKeepsItsBlameUnderEarlyPrescales(t *testing.T) {
	var totals Totals
	share := Share{parcel.Setting{Level: 2, Early: true}, parcel.Counts{Rejected: 8, Unexamined: []uint64{6, 8}}}
	totals.AddShare(share, []string{"charm", "muons"}, true, "muons")
	if lost := totals.Losses(); len(lost.Unexamined) != 1 || lost.Unexamined["charm"] != 6 || lost.LinesOff["muons"] != 8 {
		t.Errorf("the losses are %+v", lost)
	}
}

func TestAFillsRecordCountsPartlyBuiltEventsAndNoLostRun(t *testing.T) {
	var run, lost RunInfo
	run.Fill, run.Start, run.Totals.PartlyBuilt = 1, time.Unix(1, 0), 7
	lost.Fill, lost.Start, lost.Lost = 2, time.Unix(2, 0), true
	if fills := RecordsOfFills([]RunInfo{run, lost}, nil); len(fills) != 1 || fills[0].PartlyBuilt != 7 {
		t.Errorf("the fills are %+v", fills)
	}
}
