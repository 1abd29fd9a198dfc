package catalog

import (
	"testing"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// Archives that are written again get new names, so many volumes' ranges of names can overlap.
func TestAStrayArchiveUnfilesEachVolumeOnceAtMost(t *testing.T) {
	const volumes = 2 * timeline.KeptManifests
	archive := func(name uint64) segment.ID { return segment.ID{Kind: segment.Archive, Name: name} }
	fill := &timeline.Fill{}
	vs := &Volumes{fills: &timeline.Fills{List: []*timeline.Fill{fill}}, segments: &Segments{}}
	file := func(number uint64) {
		v := &timeline.Volume{Fill: fill}
		v.Blocks, v.Names = ids.Range{First: 2 * number, End: 2*number + 2}, ids.Range{First: number, End: 1001 + number}
		m := &timeline.Manifest{Blocks: make([]timeline.FiledBlock, 2)}
		m.Blocks[0].Archive, m.Blocks[1].Archive = new(archive(number)), new(archive(1000+number))
		vs.Add(v)
		vs.Keep(v, m)
	}
	for number := range uint64(volumes) {
		file(number)
	}
	for unfiled := 0; vs.MayBeFiled(archive(500)); unfiled++ {
		if unfiled == volumes {
			t.Fatalf("%d volumes have been unfiled, and %d more are due", unfiled, len(vs.Due))
		}
		v := vs.Due[0]
		vs.Remove(v)
		file(v.Blocks.First / 2)
	}
	for number := range uint64(volumes) {
		if !vs.MayBeFiled(archive(1000+number)) || !fill.Volumes[number].IsDue {
			t.Errorf("an archive of volume %d is taken for a stray", number)
		}
	}
}
