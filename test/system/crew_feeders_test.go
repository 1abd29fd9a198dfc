package system

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// fedEvent is what a feeder is about to send of one collision.
type fedEvent struct {
	readout, firstBoard int
	id, mark            uint64 // the mark comes first, and is right if it has the same ID
	sinceFault          uint64 // in events
	payloads            [][]byte
}

// startFedRun starts a run, and feeds it the scenario's collisions by the clock until the test ends.
func (s *shifter) startFedRun(layout *sitefile.File, spoil func(*fedEvent)) {
	creds, err := credentials.Load(layout.Credentials, credentials.Node)
	s.must(err)
	source, err := beam.NewSource(layout.Scenario, 0, layout.Boards())
	s.must(err)
	s.Run("run start --boards --dir data", 0)
	start, spacing := s.NewestRun().Start, time.Duration(float64(time.Second)/layout.Scenario.Rate)
	var feeders sync.WaitGroup
	s.Cleanup(feeders.Wait)
	for _, n := range layout.Of(site.Readout) {
		var conn net.Conn
		connect := func() bool { conn = welcomed(s.Context(), n, creds, &feeders); return conn != nil }
		s.Eventually("a welcome", connect)
		feeders.Go(func() {
			var boundaries []byte // the true marks, for a readout that lacks them
			for id := uint64(0); s.Context().Err() == nil; id++ {
				at := time.Duration(id) * spacing
				whole, _ := event.Parse(source.Append(nil, 1, id, int64(at)), 1, id, layout.Boards())
				e := fedEvent{readout: n.Index, firstBoard: n.FirstBoard, id: id, mark: id, sinceFault: id - uint64(faultAt/spacing)}
				for i := range n.Boards {
					e.payloads = append(e.payloads, whole.Payload(n.FirstBoard+i))
				}
				if at >= faultAt && at < faultAt+faultLasts {
					spoil(&e)
				}
				if at%layout.Scenario.Block == 0 {
					boundaries = append(boundaries, board.Encode(board.KindMark, uint64(at), id)...)
				}
				time.Sleep(time.Until(start.Add(at)))
				messages := e.messages(at)
				if conn == nil && id%50 == 0 && connect() {
					messages = slices.Concat(boundaries, messages)
				}
				if conn != nil {
					if _, err := conn.Write(messages); err != nil {
						conn = nil
					}
				}
			}
		})
	}
}

// welcomed connects a feeder of version 1, or gives nil. The connection closes when the readout ends it.
func welcomed(ctx context.Context, n site.Node, creds *credentials.Set, readers *sync.WaitGroup) net.Conn {
	conn, err := link.Dial(ctx, site.Node{}, n.ExtraAddr(), creds.BoardKey)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	kind := make([]byte, 1)
	if _, err = conn.Write(board.Encode(board.KindHello, []byte(board.Magic), uint32(1))); err == nil {
		_, err = io.ReadFull(conn, kind)
	}
	if err != nil || kind[0] != board.KindWelcome {
		return nil
	}
	readers.Go(func() { _, _ = io.Copy(io.Discard, conn); _ = conn.Close() })
	return conn
}

func (e *fedEvent) messages(at time.Duration) []byte {
	var record []byte
	for i, payload := range e.payloads {
		record = event.AppendFragment(record, uint16(e.firstBoard+i), 1, e.id, int64(at), payload)
	}
	mark := board.Encode(board.KindMark, uint64(at), e.mark)
	if record == nil {
		return mark
	}
	return append(mark, board.Encode(board.KindFragment, e.id, record)...)
}

// glitchMarks flips a bit in some of readout-1's marks, at blocks' boundaries too.
func glitchMarks(e *fedEvent) {
	if e.readout == 1 && e.id%100 == 0 {
		e.mark += 1 << 15
	}
}

// missTriggers has readout-1's boards miss some collisions, and count on from where they were.
func missTriggers(e *fedEvent) {
	const missed = 50
	if e.readout == 1 {
		if e.sinceFault < missed {
			e.payloads = nil
		}
		e.id -= min(e.sinceFault, missed)
		e.mark = e.id
	}
}

// runAhead flips a high bit in the event counter of readout-1's boards.
func runAhead(e *fedEvent) {
	if e.readout == 1 {
		e.id += 1 << 20
		e.mark = e.id
	}
}

// heatMuonBoards gives one event in 200 a hot patch in each muon station.
func heatMuonBoards(e *fedEvent) {
	layout, _ := detector.NewLayout(24) // as in watched
	for _, layer := range []detector.Layer{detector.MuonInner, detector.MuonMiddle, detector.MuonOuter} {
		first, _ := layout.Boards(layer)
		if i := first - e.firstBoard; e.id%200 == 0 && i >= 0 && i < len(e.payloads) {
			random, hits := rand.New(rand.NewPCG(e.id, 0)), make([]detector.Hit, 4000)
			for j := range hits {
				hits[j] = detector.NewHit(detector.PhiStep(0.3+0.05*random.Float64()), detector.ZStep(100*random.Float64()), 0, 0)
			}
			slices.Sort(hits)
			e.payloads[i] = detector.AppendHits(nil, hits...)
		}
	}
}
