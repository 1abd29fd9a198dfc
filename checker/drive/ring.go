package drive

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"valmont.example/kestrel-checker/record"
)

// Places in a ring, from docs/formats/ring.md.
const (
	ringHead    = 64
	ringTail    = 128
	ringPackets = 4096
)

// A ring is the boards' side of a readout's shared ring.
type ring struct {
	file   *os.File
	memory []byte
}

func newRing(dir string, size int) (*ring, error) {
	file, err := os.CreateTemp(dir, "ring-")
	if err != nil {
		return nil, err
	}
	size &^= 7
	r := &ring{file: file}
	if err = errors.Join(os.Remove(file.Name()), file.Truncate(int64(ringPackets+size))); err == nil {
		r.memory, err = syscall.Mmap(int(file.Fd()), 0, ringPackets+size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.reset()
	return r, nil
}

// reset makes the ring as new.
func (r *ring) reset() {
	clear(r.memory)
	le.AppendUint64(append(r.memory[:0], "KRNG\x01\x00\x00\x00"...), uint64(len(r.memory)-ringPackets))
}

func (r *ring) close() error { return errors.Join(syscall.Munmap(r.memory), r.file.Close()) }

func (r *ring) word(place int) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&r.memory[place]))
}

// put writes a packet, if there is room.
func (r *ring) put(packet []byte) bool {
	data := r.memory[ringPackets:]
	size, n, head := uint64(len(data)), uint64(len(packet)), r.word(ringHead).Load()
	start := head
	if head%size+n > size {
		start += size - head%size
	}
	if start+n > r.word(ringTail).Load()+size {
		return false
	}
	le.PutUint64(data[head%size:], 0)
	copy(data[start%size:], packet)
	r.word(ringHead).Store(start + n)
	return true
}

// attachRing connects to the readout's socket, and says hello with the ring attached.
func (f *feeder) attachRing(ctx context.Context) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(f.Dir, f.node.Name(), "boards.sock"))
	if err != nil {
		return nil, err
	}
	if _, _, err := conn.(*net.UnixConn).WriteMsgUnix(f.hello(), syscall.UnixRights(int(f.ring.file.Fd())), nil); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// fillRing writes each run that was welcomed, by the clock, whether or not the readout is there.
func (f *feeder) fillRing(ctx context.Context) {
	for done := 0; sleep(ctx, markEvery); {
		f.guard.Lock()
		feeds := f.feeds[done:]
		f.guard.Unlock()
		for _, fd := range feeds {
			for t := time.Duration(0); sleep(ctx, time.Until(fd.Start.Add(t))); t += markEvery {
				if f.writePacket(fd, t); f.advance(fd, t) {
					break
				}
			}
			done++
		}
	}
}

// writePacket writes the events that the mark at t adds.
func (f *feeder) writePacket(fd *feed, t time.Duration) {
	first, end := fd.Beam.Next(max(0, t-markEvery)), fd.Beam.Next(t)
	if first == end {
		return
	}
	packet := fd.appendPacket(nil, first, end, f.node.Served())
	f.guard.Lock()
	defer f.guard.Unlock()
	if f.spoils(fd.run) {
		// A header with a wrong kind, length or number of events goes before the sound packet, so nothing is missing.
		bad := slices.Clone(packet[:48])
		le.PutUint32(bad[[]int{0, 4, 12}[t/markEvery%3]:], 0x7FFFFFF1)
		f.ring.put(bad)
	}
	if !f.ring.put(packet) {
		f.noteGap(fd.run, record.Gap{First: first, End: end, Overflow: true})
	}
}

// awaitRing waits until the events before t are written, and reports false if they never will be.
func (f *feeder) awaitRing(ctx context.Context, fd *feed, t time.Duration) bool {
	for {
		f.guard.Lock()
		made, over := fd.made, fd.over
		f.guard.Unlock()
		if made >= t || over || !sleep(ctx, time.Millisecond) {
			return made >= t
		}
	}
}

// oldest gives the run and first ID of the packet at the tail. If there is none, the run is beyond all.
func (r *ring) oldest() (run uint32, first uint64) {
	data, tail := r.memory[ringPackets:], r.word(ringTail).Load()
	if tail == r.word(ringHead).Load() {
		return math.MaxUint32, 0
	}
	if packet := data[tail%uint64(len(data)):]; le.Uint64(packet) != 0 {
		data = packet
	}
	return le.Uint32(data[8:]), le.Uint64(data[24:])
}

// noteRingLoss records that everything which has already left the ring is now lost.
func (f *feeder) noteRingLoss() {
	run, first := f.ring.oldest()
	for _, fd := range f.feeds {
		if fd.Beam.Run < run {
			f.noteGap(fd.run, record.Gap{First: fd.Beam.FirstID, End: fd.Beam.Next(fd.made + markEvery)})
		} else if fd.Beam.Run == run {
			f.noteGap(fd.run, record.Gap{First: fd.Beam.FirstID, End: first})
		}
	}
}
