package beam

import (
	"fmt"
	"runtime/debug"
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/emulator/recording"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

// Source makes the fragments of a range of boards. They depend only on the
// scenario, run, ID and time, however the boards are split among sources. It is
// safe for concurrent use.
type Source struct {
	firstBoard, boards int
	signalSums         []string
	pickAll            func(first uint64, collisions []int32)
	blanks             *blanks
	spoiler            spoiler
	meanBytes          float64
	faults             []profile.BoardFault // those that keep its own boards out of events, in the boards' order
	gains              []profile.BoardFault // those that scale its own boards' amplitudes
	schedule           Schedule             // set with faults
}

// library is the collisions that a source draws on.
type library struct {
	collisions int
	payload    func(collision, board int) []byte
	pickAll    func(first uint64, collisions []int32) // of consecutive events
}

// libraryOf simulates the scenario's collisions for some boards, or reads the export that it plays.
func libraryOf(sc scenario.Scenario, firstBoard, boards int) (library, error) {
	if !sc.Plays() {
		l, err := collision.NewLibrary(simulated(sc), firstBoard, boards)
		if err != nil {
			return library{}, err
		}
		return library{l.Len(), l.Payload, l.Picker()}, nil
	}
	r, err := recording.Read(sc.Play.Folder, firstBoard, boards)
	if err != nil {
		return library{}, err
	}
	if r.Sum != sc.Play.Sum {
		return library{}, fmt.Errorf("%s no longer has just the events that it had when the fill began", sc.Play.Folder)
	}
	return library{r.Events, r.Payload, func(first uint64, collisions []int32) {
		for i := range collisions {
			collisions[i] = int32((first + uint64(i)) % uint64(r.Events))
		}
	}}, nil
}

// NewSource lays out the scenario's collisions for these boards.
func NewSource(sc scenario.Scenario, firstBoard, boards int) (*Source, error) {
	library, err := libraryOf(sc, firstBoard, boards)
	if err != nil {
		return nil, err
	}
	blanks, err := newBlanks(library.collisions, firstBoard, boards, library.payload)
	if err != nil {
		return nil, fmt.Errorf("scenario %q: %w", sc.Name, err)
	}
	s := &Source{firstBoard: firstBoard, boards: boards, signalSums: sc.SignalSums, pickAll: library.pickAll, blanks: blanks, spoiler: newSpoiler(sc)}
	debug.FreeOSMemory() // the library's payloads, which are as large as their copy in blanks
	sample := make([]int32, 1<<16)
	s.pickAll(0, sample)
	for _, collision := range sample {
		s.meanBytes += float64(len(blanks.record(int(collision)))) / float64(len(sample))
	}
	return s, nil
}

// pick returns the collision that an event shows.
func (s *Source) pick(id uint64) int {
	var collision [1]int32
	s.pickAll(id, collision[:])
	return int(collision[0])
}

// simulated returns the scenario whose collisions are used. A detector with too few boards for its layers can still be
// built, although not judged. It is simulated as the first boards of a wider detector.
func simulated(sc scenario.Scenario) scenario.Scenario {
	if d := &sc.Detector; sc.Menu.None && d.Boards < detector.MinBoards {
		times := scenario.Default().Detector.Boards / d.Boards
		d.Boards, d.EventBytes = times*d.Boards, times*d.EventBytes
	}
	return sc
}

// SignalSums is the checksums of the signal files that the source plays, if its scenario had them.
func (s *Source) SignalSums() []string { return s.signalSums }

// MeanBytes is the mean length of a record.
func (s *Source) MeanBytes() float64 { return s.meanBytes }

// Bad says how an event is spoiled. The board may be another source's.
func (s *Source) Bad(id uint64) Bad { return s.spoiler.bad(id) }

// Append appends this source's record of an event: its fragments in board order.
func (s *Source) Append(dst []byte, fill ids.Fill, id uint64, beamNs int64) []byte {
	blank := s.blanks.record(s.pick(id))
	start := len(dst)
	dst = slices.Grow(dst, len(blank))[:start+len(blank)]
	fillIn(dst[start:], blank, fill, id, beamNs)
	s.scale(dst[start:], fill, id, beamNs)

	// Fragments are changed from the last to the first, so each is still where the blank has it.
	bad, spoiled := s.spoils(id)
	spoil := func() {
		at, end := s.place(blank, bad.Board)
		dst = s.spoiler.spoil(dst, start+at, start+end, bad, fill, id, beamNs)
	}
	for _, f := range slices.Backward(s.faultsAt(beamNs)) {
		if spoiled && bad.Board > f.Board {
			spoil()
		}
		spoiled = spoiled && bad.Board < f.Board
		at, end := s.place(blank, f.Board)
		dst = s.sicken(dst, start+at, start+end, f, fill, id)
	}
	if spoiled {
		spoil()
	}
	return dst
}

// place finds a board's fragment in a record that has them all.
func (s *Source) place(record []byte, board int) (at, end int) {
	for range board - s.firstBoard + 1 {
		at, end = end, end+fragmentBytes(record[end:])
	}
	return at, end
}

func (s *Source) serves(board int) bool {
	return board >= s.firstBoard && board < s.firstBoard+s.boards
}

func (s *Source) spoils(id uint64) (bad Bad, mine bool) {
	bad = s.spoiler.bad(id)
	return bad, bad.Kind != None && s.serves(bad.Board)
}

func fragmentBytes(fragment []byte) int { return int(le.Uint32(fragment[event.HeadBytes-4:])) }
