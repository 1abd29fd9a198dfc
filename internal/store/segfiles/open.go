package segfiles

import (
	"errors"
	"fmt"
	"path"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk"
)

// Purpose says why a segment is being written, which settles the room it may
// take and what becomes of it if the writing stops short.
type Purpose int

const (
	// Live is a builder's buffer segment. Whatever Sync has covered is kept.
	Live Purpose = iota
	// Whole is a result, an archive or a copy. It is kept only if sealed.
	Whole
	// Replacement is a Whole that takes the place, and the room, of another file.
	Replacement
	// Unblocking is a copy without which the ledger cannot count some results. Only the disk bounds its room.
	Unblocking
	// Beside is a copy of a buffer segment that takes the disk's room, and not the buffer's.
	Beside
)

// ErrEmpty is Seal's answer when a Live segment has no whole parcel.
var ErrEmpty = errors.New("the segment has no parcel")

// OpenSegment is a segment being written, by one goroutine. Records arrive in the
// memory from which they are written, and are not copied on the way. It must end with
// one call to Seal or Discard.
type OpenSegment struct {
	files   *Files
	purpose Purpose
	path    string
	file    disk.File
	builder *segment.Builder
	parts   partList
	charged int64
	flushed int64 // the end of what the file holds, without the zeros that fill its last block
	opened  bool  // the Observer knows of it

	// buffer[:ready] is the file from base on, and buffer[ready:filled] is the
	// start of a record's head. The last, partial block is kept after a write and
	// written again with what follows, so the file's bytes do not depend on when
	// it was synced.
	buffer        *disk.Buffer
	base          int64
	ready, filled int
	staging       int    // how much of buffer is filled between writes
	free          func() // gives buffer back

	// poison is the first failure of the disk. The kernel may then have dropped
	// the data and forgotten the error, so the file is never written again.
	poison error
}

// Create starts a segment. A Live one has a durable name when Create returns.
func (s *Files) Create(kind segment.Kind, name uint64, purpose Purpose) (*OpenSegment, error) {
	if s.room.isFailing() {
		return nil, ErrFailing
	}
	return s.create(kind, name, purpose)
}

func (s *Files) create(kind segment.Kind, name uint64, purpose Purpose) (*OpenSegment, error) {
	suffix := scratchSuffix
	if purpose == Live {
		suffix = openSuffix
	}
	d := &OpenSegment{files: s, purpose: purpose, builder: segment.NewBuilder(kind, name)}
	d.path = path.Join(kind.String(), fmt.Sprintf("%016x-%08x%s", name, uint32(s.Clock.Uint64()), suffix))
	standby := purpose == Live && d.ID().Standby(s.Store)
	err := d.allocate(standby)
	if err != nil {
		return nil, err
	}
	if d.file, err = s.FS.Create(d.path); err != nil {
		d.free()
		return nil, d.fail(err)
	}
	if standby {
		d.file.Uncache()
	}
	d.ready = len(segment.AppendHeader(d.buffer[:0], kind, name))
	d.filled = d.ready
	if kind == segment.Buffer {
		d.builder.OnSheet = d.parts.add
		if purpose != Replacement && purpose != Beside {
			d.builder.Admit = d.admit
			err = d.admit(int(d.builder.ID().Bytes), false)
		}
	}
	if err == nil && purpose == Live && d.Flush() == nil {
		_ = d.fail(s.FS.SyncDir(kind.String())) // kept as poison
	}
	if err = errors.Join(err, d.poison); err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

// cachedStagingBytes is taken between writes to the page cache: little enough to stay in the core's cache.
const cachedStagingBytes = 256 << 10

// allocate takes the memory in which records wait. Each write of a standby copy waits for the disk,
// so it is as large as can be (journal/stores-processor-time.md).
func (d *OpenSegment) allocate(standby bool) error {
	if !standby {
		d.buffer = disk.NewBuffer()
		d.staging, d.free = cachedStagingBytes, d.buffer.Free
		return nil
	}
	huge, err := disk.NewHugeBuffer()
	if err == nil {
		d.buffer, d.staging, d.free = huge.Bytes, disk.BufferBytes, huge.Free
	}
	return err
}

func (d *OpenSegment) admit(bytes int, event bool) error {
	err := d.files.room.take(d.purpose, event, int64(bytes))
	if err == nil {
		d.charged += int64(bytes)
	}
	return err
}

// fail poisons the segment if err is not nil, and returns the poison.
func (d *OpenSegment) fail(err error) error {
	if err != nil && d.poison == nil {
		d.poison = err
		d.files.noteRefusal(err)
	}
	return d.poison
}

// Space is where the writer's next bytes go. When it is empty, Flush or Sync.
func (d *OpenSegment) Space() []byte { return d.buffer[d.filled:d.staging] }

// Announce tells the Observer that a Live segment may hold parcels from now on. Its first byte does so too.
func (d *OpenSegment) Announce() {
	if d.purpose == Live && !d.opened {
		d.opened = true
		d.files.Observer.Opened(d.path)
	}
}

// Withdraw undoes Announce, until the next byte. The segment must hold no whole parcel that is still to be sealed.
func (d *OpenSegment) Withdraw() {
	if d.opened {
		d.opened = false
		d.files.Observer.Closed(d.path)
	}
}

// Advance takes n bytes that were put in Space. After ErrFull or
// segment.ErrDamaged the parcels before the refused record can be synced and sealed.
func (d *OpenSegment) Advance(n int) error {
	if n > 0 {
		d.Announce()
	}
	d.filled += n
	fed, err := d.builder.Feed(d.buffer[d.ready:d.filled])
	if err != nil { // what was refused must be neither written nor acknowledged
		fed = int(max(0, d.builder.Committed()-d.base-int64(d.ready)))
	}
	d.ready += fed
	if err != nil || d.builder.Ended() {
		d.filled = d.ready
	}
	return err
}

// Write takes a writer's records from memory.
func (d *OpenSegment) Write(records []byte) (int, error) {
	for n := 0; n < len(records); {
		if len(d.Space()) == 0 && d.Flush() != nil {
			return n, d.poison
		}
		copied := copy(d.Space(), records[n:])
		if err := d.Advance(copied); err != nil {
			return n, err
		}
		n += copied
	}
	return len(records), nil
}

// Taken is how many of the writer's bytes have been accepted. The next Sync makes the whole parcels among them durable.
func (d *OpenSegment) Taken() int64 { return d.base + int64(d.ready) - segment.HeaderBytes }

// Committed is how many of the writer's bytes are in whole parcels.
func (d *OpenSegment) Committed() int64 { return d.builder.Committed() - segment.HeaderBytes }

// Ended reports whether the writer's end mark has come.
func (d *OpenSegment) Ended() bool { return d.builder.Ended() }

// ID is what Seal would now return.
func (d *OpenSegment) ID() segment.ID { return d.builder.ID() }

// Flush frees Space. It writes all that was taken, but for at most a few bytes of an unfinished parcel.
func (d *OpenSegment) Flush() error {
	return d.writeUpTo(int(segment.WriteEnd(d.base+int64(d.ready), d.builder.Committed()) - d.base))
}

// writeUpTo writes buffer[:end], with zeros to fill its last block, and keeps the rest for the next write.
func (d *OpenSegment) writeUpTo(end int) error {
	if d.poison != nil {
		return d.poison
	}
	var few [4 * segment.HeadBytes]byte
	waiting := append(few[:0], d.buffer[end:d.filled]...)
	blocks := d.buffer[:disk.RoundUp(end)]
	clear(blocks[end:])
	_, err := d.file.WriteAt(blocks, d.base)
	if copy(d.buffer[end:], waiting); err != nil {
		return d.fail(err)
	}
	d.flushed = d.base + int64(end)
	done := end &^ (disk.BlockBytes - 1)
	d.files.written.Add(int64(done))
	d.base, d.ready, d.filled = d.base+int64(done), d.ready-done, copy(d.buffer[:], d.buffer[done:d.filled])
	return nil
}

// Sync makes all whole parcels durable.
func (d *OpenSegment) Sync() error {
	if err := d.Flush(); err != nil {
		return err
	}
	return d.fail(d.file.Sync())
}

// Seal closes the segment after its last whole parcel, and gives it its name.
// If that fails, a Live segment is left for Tend to salvage.
func (d *OpenSegment) Seal() (segment.ID, error) {
	if d.purpose == Live && d.Committed() == 0 {
		d.Discard()
		return segment.ID{}, ErrEmpty
	}
	id, at := d.ID(), d.path
	if d.writeTail() == nil && d.fail(d.file.Truncate(id.Bytes)) == nil && d.fail(d.file.Sync()) == nil {
		at = d.publish(id)
	}
	d.close()
	switch {
	case d.poison == nil:
		d.forget()
		return id, nil
	case d.purpose == Live || id.Kind == segment.Buffer && at != d.path: // a copy may have replaced a Live one
		d.files.abandon(abandoned{path: at, opened: d.path, name: id.Name, fileBytes: d.builder.Committed(), charged: d.charged})
	default:
		d.files.remove(at)
		d.forget()
	}
	return segment.ID{}, d.poison
}

// writeTail puts the index in place of a parcel that was cut short.
func (d *OpenSegment) writeTail() error {
	if d.poison != nil {
		return d.poison
	}
	end := d.builder.Committed()
	if end < d.base {
		d.base = end &^ (disk.BlockBytes - 1)
		if _, err := disk.ReadSpan(d.file, d.buffer[:], d.base, disk.BlockBytes); err != nil {
			return d.fail(err)
		}
	}
	if d.purpose == Live && d.cutBack(end) != nil {
		return d.poison
	}
	d.ready = int(end - d.base)
	for tail := d.builder.Tail(); len(tail) > 0 && d.poison == nil; {
		n := copy(d.buffer[d.ready:], tail)
		d.ready, d.filled, tail = d.ready+n, d.ready+n, tail[n:]
		_ = d.writeUpTo(d.ready) // kept as poison
	}
	d.files.written.Add(int64(d.ready))
	return d.poison
}

// cutBack durably removes what the file holds beyond end, if anything. Salvage knows a torn
// write by its zeros, so it would take an index that was torn over older bytes for damage.
//
// Whole blocks go first. A file system may zero the rest of a block before it stores the new
// length, and salvage takes zeros for damage too if they are far from the file's end.
func (d *OpenSegment) cutBack(end int64) error {
	for _, size := range [...]int64{int64(disk.RoundUp(int(end))), end} {
		if size >= d.flushed {
			continue
		}
		if d.fail(d.file.Truncate(size)) != nil || d.fail(d.file.Sync()) != nil {
			return d.poison
		}
		d.flushed = size
	}
	return nil
}

// publish renames the synced file, and returns where it now is.
func (d *OpenSegment) publish(id segment.ID) string {
	s := d.files
	defer s.lock(id)()
	if d.purpose == Beside && d.fail(s.markBeside(id)) != nil || d.fail(s.FS.Rename(d.path, Path(id))) != nil {
		return d.path
	}
	if d.fail(s.FS.SyncDir(id.Kind.String())) == nil {
		s.room.add(-d.charged)
		d.charged = 0
		s.enter(id, d.purpose == Beside)
		s.Observer.Sealed(id, d.parts)
	}
	return Path(id)
}

// Discard drops a segment of which nothing was acknowledged.
func (d *OpenSegment) Discard() {
	d.close()
	d.files.remove(d.path)
	d.forget()
}

func (d *OpenSegment) close() {
	_ = d.file.Close() // only Sync's word counts
	d.free()
	d.buffer = nil
}

func (d *OpenSegment) forget() {
	d.files.room.add(-d.charged)
	d.Withdraw()
}
