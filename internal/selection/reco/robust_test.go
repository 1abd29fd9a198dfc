package reco_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
	fixed "valmont.example/kestrel/internal/selection/sample"
)

// The digests hold on amd64 v1 and v3 and on arm64. If the first changes, old
// runs can no longer be audited from their seeds. If only the second does, an
// algorithm has changed and needs a new version.
const (
	goldenCollisions = "98a21b198ce9e8901fa7bf3d43c93a9f"
	goldenTables     = "6e75ddce12da5f86631b61270d4f2eb6"
)

func TestSameBitsOnEveryProcessor(t *testing.T) {
	reco.EachInstructionSet(func(name string) { t.Run(name, testDigests) })
}

func testDigests(t *testing.T) {
	s := smallSample(t)
	m := releasedMenu(t)
	ev := menutest.NewEvaluator(m, s.Detector.Boards)
	collisions, tables := sha256.New(), sha256.New()
	var e event.Event
	for i := range s.Len() {
		collisions.Write(binary.LittleEndian.AppendUint32(s.event(&e, i).Data, uint32(s.Pick(uint64(i)))))
		ev.Load(&e)
		for _, algorithm := range m.Algorithms {
			if err := binary.Write(tables, binary.LittleEndian, ev.Table(algorithm.Name).Values); err != nil {
				t.Fatal(err)
			}
		}
		tables.Write(binary.LittleEndian.AppendUint64(nil, ev.Work()))
	}
	if got := hex.EncodeToString(collisions.Sum(nil)[:16]); got != goldenCollisions {
		t.Errorf("the collisions' digest is %s", got)
	}
	if got := hex.EncodeToString(tables.Sum(nil)[:16]); got != goldenTables {
		t.Errorf("the tables' digest is %s", got)
	}
}

func TestNothingIsRememberedOrAllocated(t *testing.T) {
	s := smallSample(t)
	m := referenceMenu(t, 0, true)
	used := menutest.NewEvaluator(m, s.Detector.Boards)
	var e event.Event
	judgeMany := func() {
		for i := 0; i < s.Len(); i += 13 {
			e.Data = e.Data[:0]
			for board := range e.Offsets {
				e.Offsets[board] = uint32(len(e.Data))
				e.Data = event.AppendFragment(e.Data, uint16(board), 1, 1, 0, s.Payload(i, board))
			}
			used.Full(&e, parcel.Setting{})
		}
	}
	s.event(&e, 0)
	if allocations := testing.AllocsPerRun(1, judgeMany); allocations != 0 {
		t.Errorf("a warm evaluator allocated %v times", allocations)
	}
	for i := 0; i < s.Len(); i += 101 {
		fresh := menutest.NewEvaluator(m, s.Detector.Boards)
		fresh.Load(s.event(&e, i))
		used.Load(&e)
		for _, a := range m.Algorithms {
			if !slices.Equal(fresh.Table(a.Name).Values, used.Table(a.Name).Values) {
				t.Errorf("%s depends on the events before collision %d", a.Name, i)
			}
		}
	}
}

// runAll fails if any algorithm panics, or does not stop near its limit of work.
func runAll(t *testing.T, m *menu.Menu, e *event.Event) (work uint64) {
	ev := menutest.NewEvaluator(m, len(e.Offsets))
	ev.Load(e)
	for _, a := range m.Algorithms {
		before := ev.Work()
		ev.Table(a.Name)
		panicked := slices.ContainsFunc(ev.Failures(), func(f menu.Failure) bool { return f.Kind != menu.Exhausted })
		if panicked || ev.Work()-before > 1.1*reco.WorkLimit {
			t.Fatalf("%s did %d of work: %v", a.Name, ev.Work()-before, ev.Failure())
		}
	}
	return ev.Work()
}

func TestAbsentBoardsAreEmpty(t *testing.T) {
	s, m := smallSample(t), referenceMenu(t, 0, true)
	var e event.Event
	for first := range s.Detector.Boards {
		s.event(&e, s.Len()-1-40*first)
		for board := first; board < min(first+6, len(e.Offsets)); board++ {
			e.Offsets[board] = event.Absent
		}
		runAll(t, m, &e)
	}
	for _, boards := range []int{1, 4, 48} {
		nothing := event.Event{Fill: 1, ID: 1, Offsets: slices.Repeat([]uint32{event.Absent}, boards)}
		if got := menutest.NewEvaluator(m, boards).Full(&nothing, parcel.Setting{}); got.Reason != parcel.Stage1 {
			t.Errorf("an event with none of its %d boards gave %v", boards, got.Reason)
		}
	}
}

// Full fragments whose hits all lie along one line make every combination succeed.
func TestWorkIsLimited(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	e := build(new(event.Event), detector.MinBoards, func(int) []byte {
		hits := make([]detector.Hit, 8000)
		for i := range hits {
			hits[i] = detector.NewHit(random.IntN(2000), random.IntN(64), 0, 100)
		}
		slices.Sort(hits)
		return detector.AppendHits(nil, hits...)
	})
	if work := runAll(t, referenceMenu(t, 0, false), e); work < reco.WorkLimit {
		t.Errorf("the event took only %d of work, which tests no limit", work)
	}
	m := referenceMenu(t, 0, false)
	if got := menutest.NewEvaluator(m, detector.MinBoards).Full(e, parcel.Setting{}); got.Reason != parcel.Debug || !slices.Contains(m.LineNames(got.Failed), "z") {
		t.Errorf("a search that was cut short gave %+v", got)
	}
}

func FuzzPayloads(f *testing.F) {
	f.Add([]byte("any bytes at all, unsorted and out of their sectors"), uint8(1))
	f.Add(make([]byte, 2000), uint8(0))
	f.Add(slices.Concat(craftMuonPair(detector.MinBoards)...), uint8(16))
	m := referenceMenu(f, 0, false)
	f.Fuzz(func(t *testing.T, data []byte, stride uint8) {
		data = data[:min(len(data), 4096)]
		runAll(t, m, build(new(event.Event), detector.MinBoards+int(stride)%3*20, func(board int) []byte {
			payload := data[min(board*int(stride), len(data)):]
			return payload[:len(payload)&^7]
		}))
	})
}

// Traps that exit or hang are sprung in the tests of whole fills.
func TestTrapBreaksOnlyAMenuThatAsksForIt(t *testing.T) {
	s := smallSample(t)
	trapped := func(kind collision.TrapKind) *event.Event {
		return build(new(event.Event), s.Detector.Boards, func(board int) []byte {
			if board == collision.TrapBoard {
				return collision.Trap(kind, s.Payload(0, board))
			}
			return s.Payload(0, board)
		})
	}
	if got := menutest.NewEvaluator(referenceMenu(t, 0, true), s.Detector.Boards).Full(trapped(collision.TrapPanic), parcel.Setting{}); got.Reason != parcel.Debug {
		t.Errorf("a poisoned event gave %v", got.Reason)
	}
	plain := menutest.NewEvaluator(referenceMenu(t, 0, false), s.Detector.Boards)
	for _, kind := range []collision.TrapKind{collision.TrapPanic, collision.TrapExit, collision.TrapHang} {
		if got := plain.Full(trapped(kind), parcel.Setting{}); got.Reason != parcel.Stage1 {
			t.Errorf("without the trap algorithm, %q gave %v", kind, got.Reason)
		}
	}
}

// Stored menus hold these, and are refused by a program or processor that gives others.
func TestFingerprintsNeverChange(t *testing.T) {
	m, got := referenceMenu(t, 0, false), map[string]uint64{}
	ev := menutest.NewEvaluator(m, fixed.FixedBoards)
	for i, spec := range m.Algorithms {
		var tables []boundary.Table
		for _, e := range fixed.Fixed() {
			ev.Load(&e)
			ev.Table(spec.Name)
			tables = append(tables, boundary.Table{Status: ev.Workings.Tables[i].Status, Values: slices.Clone(ev.Workings.Tables[i].Values)})
		}
		got[spec.Name], _ = strconv.ParseUint(fixed.Hash(tables), 16, 64)
	}
	if want := (map[string]uint64{
		"cluster_tracks": 0x6a4dc63bcc827576, "clusters": 0x43ca0ed9a724ab85, "dimuons": 0xd4bb9a8af19b6b33,
		"jets": 0xdca5ffec8fa24968, "kaon_pions": 0x50d58286821ff0d6, "muon_stubs": 0xff4fe7d1b382625a,
		"muons": 0xb3b0f4e33e850b5a, "tracks": 0xccecdf32d6a25f2c, "vertices": 0xcabf0a036f086a1c,
	}); !maps.Equal(got, want) {
		t.Errorf("the fingerprints are %#v", got)
	}
}
