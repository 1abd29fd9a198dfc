package production

import (
	"time"

	"valmont.example/kestrel/internal/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

const (
	eventsPerBuilderS = dispatchtest.Rate / dispatchtest.Builders
	parkedPerEvent    = dispatchtest.EventBytes / 30
	// beamStep is the longest step that a dispatcher does not take for a pause of its own.
	beamStep = 50 * time.Millisecond
)

var production = scenario.Cluster{Readout: dispatchtest.Readouts, Farm: dispatchtest.Builders, Store: 200, Control: 3, Racks: 10}

func localSite(cluster scenario.Cluster, dir string) *site.Site {
	sc := scenario.Default()
	sc.Cluster = cluster
	return sitefile.Local(sc, dir).Site
}

// taking is a run whose builders park their slices on the disks.
type taking struct {
	*dispatchtest.Run
	number    ids.Fill
	disks     *disks
	sealAfter time.Duration
	unsealed  []openSegment
	sealed    uint64
}

// openSegment is a builder's open segment.
type openSegment struct {
	file   *file
	stores []*store
	bytes  int64
	due    time.Duration
}

func newTaking(number ids.Fill, farm dispatchtest.Config, length, sealAfter time.Duration, d *disks) *taking {
	t := &taking{number: number, disks: d, sealAfter: sealAfter, unsealed: make([]openSegment, farm.Builders)}
	for i := range t.unsealed {
		t.unsealed[i].due = sealAfter * time.Duration(i) / time.Duration(farm.Builders)
	}
	farm.Durable, farm.BufferBytes = t.park, int64(len(d.stores))*d.bufferBytes/2
	t.Run = dispatchtest.NewRun(farm, dispatchtest.Beam{Rate: d.blockIDs, Length: length})
	return t
}

func (t *taking) park(builder int, a wire.Assign) (bytes int64) {
	open := &t.unsealed[builder]
	if open.file == nil {
		open.file, open.stores = &file{fill: t.number}, t.disks.pair()
	}
	open.file.ids.Add(a.Range)
	half := int64(a.Range.Len()) * parkedPerEvent / 2
	bytes = half + half>>a.Setting.Level // each level halves the low-priority half
	open.bytes += bytes
	return bytes
}

// advanceTo runs the beam, and seals the segments that are due.
func (t *taking) advanceTo(now time.Duration) {
	for t.Now < now {
		t.Advance()
	}
	for i := range t.unsealed {
		open := &t.unsealed[i]
		if open.due > now {
			continue
		}
		if open.file != nil {
			t.sealed++
			name := (uint64(t.number)<<40 + t.sealed) * 0x9e3779b97f4a7c15 // scattered, as real names are
			t.disks.write(segment.ID{Kind: segment.Buffer, Name: name, Bytes: open.bytes}, open.file, open.stores...)
		}
		*open = openSegment{due: open.due + t.sealAfter}
	}
}

// over reports whether every parcel, the latest included, has been sealed.
func (t *taking) over() bool { return t.Now > t.Beam.Length+time.Minute }

// blocks reports those whose beam time is over, from the given one.
func (t *taking) blocks(from uint64, menu string) nodeapi.BlockReport {
	report := nodeapi.BlockReport{Fill: t.number, Ended: t.Now >= t.Beam.Length, Total: uint64(t.Beam.Length / time.Second)}
	for b := from; b < min(uint64(t.Now/time.Second), report.Total); b++ {
		report.Blocks = append(report.Blocks, model.BlockCut{Block: b, First: b * t.Beam.Rate, End: (b + 1) * t.Beam.Rate, Menu: menu})
	}
	return report
}
