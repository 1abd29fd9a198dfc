package ring

import (
	"sync/atomic"
	"unsafe"
)

// postedAt is the place in the header of the count of posted marks, which the two slots follow.
const postedAt = 192

// PostedMark is a mark that a driver leaves in the ring's header instead of sending it. Posting wakes nobody, so a driver
// can do it far more often than it sends marks. The readout looks at the posted mark only when the driver has died or
// fallen silent.
type PostedMark struct {
	// Fill and StartUnixNs name the fill, as they do in a packet.
	Fill        uint64
	StartUnixNs int64
	// The events before BeamNs are those with IDs below NextID, and their packets lie before the ring's head.
	BeamNs int64
	NextID uint64
}

// posted is the part of the header that holds posted marks. The newest is in slot count mod 2. The driver fills the
// other slot before it raises the count, so a driver that dies halfway leaves the previous mark whole.
type posted struct {
	count atomic.Uint64
	slots [2][4]atomic.Uint64
}

func (r *Ring) posted() *posted { return (*posted)(unsafe.Pointer(&r.mapping.Bytes[postedAt])) }

// Post replaces the posted mark. The packets that the mark covers must have been published.
func (r *Ring) Post(m PostedMark) {
	p := r.posted()
	count := p.count.Load() + 1
	for i, word := range [4]uint64{m.Fill, uint64(m.StartUnixNs), uint64(m.BeamNs), m.NextID} {
		p.slots[count%2][i].Store(word)
	}
	p.count.Store(count)
}

// Posted returns the newest posted mark. It finds none if the driver has never posted one, or posts another meanwhile.
func (r *Ring) Posted() (m PostedMark, found bool) {
	p := r.posted()
	_ = Guard(func() { // a ring that has shrunk has no mark
		count := p.count.Load()
		slot := &p.slots[count%2]
		m = PostedMark{Fill: slot[0].Load(), StartUnixNs: int64(slot[1].Load()), BeamNs: int64(slot[2].Load()), NextID: slot[3].Load()}
		found = count != 0 && p.count.Load() == count
	})
	return m, found
}
