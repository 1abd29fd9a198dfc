package catalog

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func (sg *Segments) Load(key string, value []byte) error {
	id, err := segment.ParseID(key[len(persist.SegmentPrefix):])
	if err != nil {
		return err
	}
	text, err := persist.Unseal(key, value)
	if err != nil {
		return err
	}
	s, copies, err := tracker.DecodeSegment(id, text, make([]tracker.StoredCopy, 0, 4))
	if err != nil {
		return err
	}
	misplaced := func(k persist.BlockKey) bool {
		return sg.fills.Get(k.Fill()) == nil || id.Kind == segment.Archive && !sg.fills.HasBlock(k)
	}
	if slices.ContainsFunc(s.Deferred, func(p model.Part) bool { return misplaced(persist.BlockOf(p)) }) {
		return timeline.ErrOutOfPlace
	}
	if (len(s.Blocks) == 0) != (id.Kind == segment.Release) || slices.ContainsFunc(s.Blocks, misplaced) || (id.Kind == segment.Result || len(s.IDs) > 0) && len(s.IDs) != len(s.Blocks) {
		return timeline.ErrOutOfPlace
	}
	for _, stored := range copies {
		st, err := sg.Members.StoredStore(stored.Index())
		if err != nil {
			return err
		}
		if st.Standing != model.Absent {
			s.SetCopy(st, stored.Damaged())
		}
	}
	sg.Admit(s)
	return nil
}

func (vs *Volumes) Load(key string, record *timeline.VolumeRecord) error {
	v := &timeline.Volume{VolumeRecord: *record, Fill: vs.fills.OfKey(key, persist.VolumePrefix)}
	if v.Fill == nil || v.Blocks.Empty() || v.Blocks.First < v.Fill.Count() {
		return timeline.ErrOutOfPlace
	}
	for _, index := range slices.Sorted(maps.Keys(v.Holdings)) {
		st, err := vs.members.StoredStore(index)
		if err != nil {
			return err
		}
		vs.ReviewHolding(v, st)
	}
	vs.Add(v)
	v.Fill.Include(v.Blocks, v.IDs)
	return nil
}
