package ring

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
)

var update = flag.Bool("update", false, "write the golden file of a new format version")

const golden = "testdata/v1.ring"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// put writes a packet of one event, all of whose bytes are its ID's lowest.
func put(r *Ring, id uint64, size int) bool {
	room, next := r.Reserve(r.Head(), board.PacketBytes(1, size))
	if room != nil {
		head := board.PacketHead{Range: ids.One(id), Fill: 3, StartUnixNs: 77, FirstNs: 5, LastNs: 5}
		copy(head.Lay(room, []uint32{uint32(size)}), bytes.Repeat([]byte{byte(id)}, size))
		r.Publish(next)
	}
	return room != nil
}

func intact(p board.Packet) (id uint64, good bool) {
	return p.First, !p.Empty() && bytes.Count(p.Data, []byte{byte(p.First)}) == len(p.Data)
}

func openCopy(t testing.TB, data []byte) (*Ring, error) {
	path := filepath.Join(t.TempDir(), "ring")
	must(t, os.WriteFile(path, data, 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer func() { must(t, file.Close()) }()
	r, err := Open(file)
	if err == nil {
		t.Cleanup(func() { must(t, r.Close()) })
	}
	return r, err
}

// Readers come and go, and give packets back in any order. None that is lent is
// overwritten, and a new reader finds all from the oldest of those.
func TestALentPacketOutlivesLapsAndReaders(t *testing.T) {
	writer, file, err := Create(1)
	must(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var written, next uint64
	for range 20 {
		memory, err := Open(file)
		must(t, err)
		var frozen atomic.Bool
		reader, lent, messages := NewReader(memory, &frozen), []*Lease{}, []board.Packet{}
		for range 400 {
			if put(writer, written, 8*random.IntN(40000)) {
				written++
			}
			if message, lease, err := reader.Next(); lease != nil {
				must(t, err)
				if id, good := intact(message); !good || id != next {
					t.Fatalf("packet %d where %d was due; intact: %v", id, next, good)
				}
				lent, messages, next = append(lent, lease), append(messages, message), next+1
			} else {
				must(t, err)
			}
			if i := random.IntN(12); i < len(lent) {
				if id, good := intact(messages[i]); !good {
					t.Fatalf("packet %d was overwritten while lent", id)
				}
				lent[i].Unpin()
				lent, messages = slices.Delete(lent, i, i+1), slices.Delete(messages, i, i+1)
			}
		}
		if len(lent) > 0 {
			next, _ = intact(messages[0])
		}
		frozen.Store(true)
		for _, lease := range lent {
			lease.Unpin()
		}
		if !reader.CloseIfIdle(0) {
			t.Fatal("a reader with nothing lent stayed open")
		}
	}
	if writer.Head() < 50*writer.Size() {
		t.Errorf("only %d bytes passed through a ring of %d", writer.Head(), writer.Size())
	}
}

func TestGoldenRing(t *testing.T) {
	if *update {
		r, err := openCopy(t, append(le.AppendUint64([]byte("KRNG\x01\x00\x00\x00"), 256), make([]byte, headerBytes+240)...))
		must(t, err)
		put(r, 1, 40)
		r.Free(r.Head())
		put(r, 2, 40)
		put(r, 3, 32)
		must(t, os.WriteFile(golden, r.mapping.Bytes, 0o600))
	}
	data, err := os.ReadFile(golden)
	must(t, err)
	r, err := openCopy(t, data)
	must(t, err)
	reader := NewReader(r, new(atomic.Bool))
	for _, want := range []uint64{2, 3} {
		message, _, err := reader.Next()
		must(t, err)
		if id, good := intact(message); id != want || !good {
			t.Errorf("packet %d where %d was due; intact: %v", id, want, good)
		}
	}
	for text, at := range map[string]int{"begins with": 0, "format 9": 4, "size is": 9} {
		bad := slices.Clone(data)
		bad[at] = 9
		if _, err := openCopy(t, bad); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("with byte %d changed: %v", at, err)
		}
	}
}

// FuzzRing reads whatever a driver may leave in a ring.
func FuzzRing(f *testing.F) {
	data, err := os.ReadFile(golden)
	must(f, err)
	f.Add(le.Uint64(data[headAt:]), le.Uint64(data[tailAt:]), data[headerBytes:])
	f.Add(uint64(8), uint64(0), make([]byte, 256))
	r, err := openCopy(f, data)
	must(f, err)
	f.Fuzz(func(t *testing.T, head, tail uint64, messages []byte) {
		copy(r.messages, messages)
		r.Publish(head)
		r.Free(tail)
		reader := NewReader(r, new(atomic.Bool))
		for read := 0; ; {
			p, lease, _ := reader.Next()
			if lease == nil {
				break
			}
			if !slices.IsSorted(p.Offsets) || int(p.Offsets[p.Len()]) != len(p.Data) {
				t.Fatalf("offsets %v in %d bytes", p.Offsets, len(p.Data))
			}
			if read += board.PacketBytes(int(p.Len()), len(p.Data)); read > len(r.messages) {
				t.Fatal("more was read than the ring holds")
			}
			lease.Unpin()
		}
		// Whatever it was, the ring is empty now, and the next packet gets through.
		if head%8 == 0 && head < 1<<63 {
			written := put(r, 7, 8)
			p, _, err := reader.Next()
			if id, good := intact(p); !written || id != 7 || !good || err != nil {
				t.Fatalf("written: %v; then %+v, %v", written, p, err)
			}
		}
	})
}

func TestARenewalThatWouldFindNoRoomLeavesTheLease(t *testing.T) {
	var frozen atomic.Bool
	r := NewReader(OnHeap(512), &frozen)
	room, oldest := r.Reserve(64)
	r.Reserve(448)
	_, longer := oldest.Renew(make([]byte, 72))
	frozen.Store(true)
	if _, same := oldest.Renew(room); longer != nil || same != nil || oldest.users.Load() != 1 || r.Tail() != 0 {
		t.Errorf("renewed as %v and %v; the old lease has %d users, and the tail is at %d", longer, same, oldest.users.Load(), r.Tail())
	}
}

func TestAFullRingsOldestMessageCanAlwaysBeRenewed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := NewReader(OnHeap(512), new(atomic.Bool))
	type message struct {
		data  []byte
		lease *Lease
		fill  byte
	}
	var lent []message
	for round := range 10000 {
		if room, lease := r.Reserve(8 * (2 + random.IntN(20))); lease != nil {
			lent = append(lent, message{room[8*random.IntN(2):], lease, byte(round) | 1})
			copy(room, bytes.Repeat([]byte{byte(round) | 1}, len(room)))
			continue
		}
		if _, lease := lent[len(lent)-1].lease.Renew(nil); lease != nil {
			t.Fatal("the newest message was renewed")
		}
		m := lent[0]
		if lent = lent[1:]; random.IntN(3) == 0 {
			m.lease.Unpin()
		} else if m.data, m.lease = m.lease.Renew(m.data); m.lease == nil {
			t.Fatalf("round %d: not renewed", round)
		} else {
			lent = append(lent, m)
		}
		for _, m := range lent {
			if bytes.Count(m.data, []byte{m.fill}) != len(m.data) {
				t.Fatalf("round %d: a message of %x has become %x", round, m.fill, m.data)
			}
		}
	}
}
