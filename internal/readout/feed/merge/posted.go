package merge

// TakePosted takes the mark that the feeder has posted in its ring, if it is beyond the marks that the feeder has sent.
// The caller does so when the connection has ended or fallen silent. Otherwise the events that the feeder wrote after
// its last sent mark would be lost with it.
//
// A posted mark never begins a block, since a boundary's mark is always sent.
func (f *Feeder) TakePosted() (Doubt, error) {
	if f.ring == nil {
		return Doubt{}, nil
	}
	m, found := f.ring.Ring().Posted()
	st := f.streamOf(m.Fill)
	if !found || st == nil || st.Fill.Order.Start.UnixNano() != m.StartUnixNs {
		return Doubt{}, nil
	}
	c := &st.checker
	sent := c.marks.Head
	if c.doubted != nil {
		sent.BeamNs = c.doubted.beamNs
	}
	if !sent.Started || m.BeamNs <= sent.BeamNs || m.NextID <= sent.NextID || m.BeamNs >= c.marks.NextBoundaryNs() {
		return Doubt{}, nil
	}
	doubt, err := f.Mark(m.Fill, Mark{BeamNs: m.BeamNs, ID: m.NextID})
	// A feeder that was only held up may still send older marks. They are repeats now.
	c.resumed = c.marks.Head
	return doubt, err
}
