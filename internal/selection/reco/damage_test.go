package reco_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/trigger"
)

// chain runs every built-in algorithm, also on rows that were cut short, as menus of the first releases do.
type chain struct {
	specs      []trigger.Spec
	algorithms []trigger.Algorithm
	exhausted  map[string]int
}

func newChain(boards int) *chain {
	c := &chain{exhausted: map[string]int{}}
	for _, name := range []string{"muon_stubs", "muons", "clusters", "cluster_tracks", "tracks", "vertices", "dimuons", "jets", "kaon_pions"} {
		spec, _ := trigger.Lookup(name)
		c.specs, c.algorithms = append(c.specs, spec), append(c.algorithms, spec.New(trigger.Setup{Boards: boards, Calibration: spec.Calibration}))
	}
	return c
}

// describe is each algorithm's work, whether it was cut short, and a hash of its rows.
func (c *chain) describe(e *event.Event) (text string) {
	tables := map[string]*trigger.Table{}
	for i, spec := range c.specs {
		in, out := trigger.Input{Event: e}, &trigger.Table{Width: len(spec.Columns)}
		for _, need := range spec.Needs {
			in.Needs = append(in.Needs, tables[need])
		}
		c.algorithms[i].Run(&in, out)
		var bits []byte
		for _, value := range out.Values {
			bits = binary.LittleEndian.AppendUint64(bits, math.Float64bits(value))
		}
		if tables[spec.Name] = out; in.Exhausted {
			c.exhausted[spec.Name]++
		}
		text += fmt.Sprintf("%s %d %t %d %.8x\n", spec.Name, in.Work, in.Exhausted, out.Len(), sha256.Sum256(bits))
	}
	return text
}

// damaged is a collision of which some boards are absent, or send what none should.
func damaged(s sample, seed uint64) *event.Event {
	random := rand.New(rand.NewPCG(seed, 0))
	collision, oneIn := random.IntN(s.Len()), 1+random.IntN(12)
	e := build(new(event.Event), s.Detector.Boards, func(board int) []byte {
		payload := s.Payload(collision, board)
		if len(payload) == 0 || random.IntN(oneIn) > 0 {
			return payload
		}
		var hits []detector.Hit
		for i := range len(payload) / detector.HitBytes {
			hits = append(hits, detector.HitAt(payload, i))
		}
		i, j := random.IntN(len(hits)), random.IntN(len(hits))
		switch random.IntN(6) {
		case 0:
			hits[i], hits[j] = hits[j], hits[i]
		case 1:
			hits[i] ^= 1 << random.IntN(64)
		case 2: // in order, but outside the sector
			hits = append(hits, detector.Hit(random.Uint64())&^(0xff<<12))
			slices.Sort(hits)
		case 3:
			hits = hits[:i]
		case 4: // near and exact twins
			for _, h := range hits {
				hits = append(hits, h^detector.Hit(random.IntN(2)<<20|random.IntN(2)<<40|random.IntN(2)))
			}
			slices.Sort(hits)
		case 5:
			return s.Payload(collision, random.IntN(s.Detector.Boards))
		}
		return detector.AppendHits(nil, hits...)
	})
	for range random.IntN(3) {
		e.Offsets[random.IntN(len(e.Offsets))] = event.Absent
	}
	return e
}

// crowded has up to most hits in each layer, so near one line that searches run out of steps or room.
func crowded(boards, most int, seed uint64) *event.Event {
	random := rand.New(rand.NewPCG(seed, 1))
	layout, _ := detector.NewLayout(boards)
	phi, dPhi, dZ := random.IntN(4)*detector.PhiSteps/4, 200<<random.IntN(12), 16<<random.IntN(10)
	hits := make([][]detector.Hit, boards)
	for layer := range detector.Layer(detector.Layers) {
		for range most >> random.IntN(8) {
			h := detector.NewHit(phi+random.IntN(2*dPhi)-dPhi, random.IntN(2*dZ)-dZ, 0, random.IntN(40))
			hits[layout.Board(layer, h.Phi())] = append(hits[layout.Board(layer, h.Phi())], h)
		}
	}
	return build(new(event.Event), boards, func(board int) []byte {
		slices.Sort(hits[board])
		return detector.AppendHits(nil, hits[board]...)
	})
}

// The digest is of the first releases' search, which took one hit and one candidate at a time.
func TestDamagedAndCrowdedEventsKeepTheirRows(t *testing.T) {
	if raceDetector {
		t.Skip("it takes too long for -race, and has one goroutine")
	}
	s := smallSample(t)
	reco.EachInstructionSet(func(name string) {
		c, digest := newChain(s.Detector.Boards), sha256.New()
		for seed := range uint64(1000) {
			digest.Write([]byte(c.describe(damaged(s, seed))))
		}
		for _, seed := range []uint64{7, 10, 20} {
			digest.Write([]byte(c.describe(crowded(s.Detector.Boards, 4000, seed))))
		}
		if got := hex.EncodeToString(digest.Sum(nil)[:16]); got != "76abb9864b6f79d32f53316e407056e0" {
			t.Errorf("%s: the digest is %s", name, got)
		}
		for _, algorithm := range []string{"muon_stubs", "muons", "cluster_tracks", "tracks"} {
			if c.exhausted[algorithm] == 0 {
				t.Errorf("%s was never cut short", algorithm)
			}
		}
	})
}

// A child may read an event while it is overwritten. A panic then does no harm, but a fault would end the process.
func TestKernelsStayInsideTheEvent(t *testing.T) {
	s := smallSample(t)
	const room = 1 << 20
	memory, err := unix.Mmap(-1, 0, 2*room, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		defer func() { _ = unix.Munmap(memory) }()
		err = unix.Mprotect(memory[room:], unix.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	e := s.event(new(event.Event), 0)
	want := newChain(s.Detector.Boards).describe(e)
	e.Data = append(memory[room-len(e.Data):room-len(e.Data):room], e.Data...)
	reco.EachInstructionSet(func(name string) {
		c := newChain(s.Detector.Boards)
		for _, at := range e.Offsets {
			length := binary.LittleEndian.Uint32(e.Data[at+4:])
			for _, wrong := range []uint32{0, 31, uint32(len(e.Data)) - at + 64, 1 << 31, math.MaxUint32} {
				binary.LittleEndian.PutUint32(e.Data[at+4:], wrong)
				func() {
					defer func() { _ = recover() }()
					c.describe(e)
				}()
			}
			binary.LittleEndian.PutUint32(e.Data[at+4:], length)
		}
		if got := c.describe(e); got != want {
			t.Errorf("%s: at the end of its memory the event gives\n%sand elsewhere\n%s", name, got, want)
		}
	})
}

func FuzzKernels(f *testing.F) {
	f.Add(uint64(1), []byte("any bytes at all, unsorted and out of their sectors"))
	f.Add(uint64(2), make([]byte, 520))
	f.Add(uint64(3), slices.Concat(craftMuonPair(detector.MinBoards)...))
	s := smallSample(f)
	f.Fuzz(func(t *testing.T, seed uint64, data []byte) {
		data = data[:min(len(data), 1024)]
		boards := detector.MinBoards + int(seed%500)
		for _, e := range []*event.Event{
			damaged(s, seed),
			crowded(boards, 100, seed),
			build(new(event.Event), detector.MinBoards, func(board int) []byte { return data[min(board*int(seed%8)*8, len(data)):] }),
		} {
			var want string
			reco.EachInstructionSet(func(name string) {
				c := newChain(len(e.Offsets))
				for range 2 { // the kernels leave to the portable code what they have no room for at first
					if got := c.describe(e); want == "" {
						want = got
					} else if got != want {
						t.Fatalf("%s gives\n%sbut the portable code gives\n%s", name, got, want)
					}
				}
			})
		}
	})
}
