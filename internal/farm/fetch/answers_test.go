package fetch

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// answer is a readout's record of an event, and what the network makes of it. With none, the event is released.
type answer struct{ held, delivered []byte }

// play answers one builder's grants, one answer each.
func play(l net.Listener, answers []answer) {
	conn, err := l.Accept()
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	in := wire.NewReader(conn)
	_, _ = in.Expect(wire.KindHello)
	_, _ = conn.Write(wire.JSON(wire.KindGreeting, site.Node{Role: site.Readout}))
	_, _ = in.Expect(wire.KindGrant) // for no events, to exercise the link
	_, err = conn.Write((&wire.Piece{Answer: wire.NotYet}).Append(nil))
	for ; err == nil; answers = answers[1:] {
		body, _ := in.Expect(wire.KindGrant)
		grant, bad := wire.DecodeGrant(body)
		if bad != nil || len(answers) == 0 {
			return
		}
		a, piece := answers[0], wire.Piece{Answer: wire.Released, Gone: ids.Of(ids.Range{End: 9})}
		if a.held != nil {
			piece = wire.Piece{Bytes: len(a.held), Index: []uint32{uint32(len(a.held))}}
		}
		if grant.WantHash {
			piece.Hash = xxh3.Hash(a.held)
		}
		_, err = conn.Write(append(piece.Append(nil), a.delivered...))
	}
}

// fetchFrom builds event 5 from a readout of one board that gives these answers.
func fetchFrom(t *testing.T, answers ...answer) (*Job, error) {
	key := []byte("the key of these tests")
	l, err := link.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	sc := scenario.Default()
	sc.Detector.Boards = 1
	readout := site.Node{Role: site.Readout, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port, Boards: 1}
	f := New(node.Env{Site: &site.Site{Nodes: []site.Node{readout}, Config: sitefile.ConfigOf(sc)}, Credentials: &credentials.Set{DataKey: key}, Log: slog.Default()})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer func() { cancel(); _ = l.Close(); running.Wait() }()
	running.Go(func() { play(l, answers) })
	running.Go(func() { f.Run(ctx) })
	for ctx.Err() == nil && !f.Connected(nil) {
		time.Sleep(time.Millisecond)
	}
	job := &Job{Readouts: []site.Node{readout}, Fill: 1, Range: ids.One(5), Data: make([]byte, 1024), To: 1024, Offsets: make([]uint32, 1)}
	job.AskAll()
	return job, f.Fetch(ctx, job)
}

// Rule 1.
func TestOnlyAReadoutsWordMakesAnEventIncomplete(t *testing.T) {
	intact := event.AppendFragment(nil, 0, 1, 5, 0, []byte("the hits"))
	damaged := slices.Clone(intact)
	damaged[event.HeadBytes] ^= 1

	job, err := fetchFrom(t, answer{intact, damaged}, answer{intact, damaged}, answer{intact, intact})
	if err != nil || len(job.Flaws) > 0 || job.Offsets[0] == event.Absent {
		t.Errorf("damaged twice in transit: flaws %v, error %v", job.Flaws, err)
	}
	job, err = fetchFrom(t, answer{damaged, damaged}, answer{damaged, damaged})
	if err != nil || len(job.Flaws) != 1 || !slices.Equal(job.Flaws[0].Record, damaged) {
		t.Errorf("damaged at the source: flaws %v, error %v", job.Flaws, err)
	}
	job, err = fetchFrom(t, answer{intact, damaged}, answer{})
	if !errors.Is(err, ErrReleased) || len(job.Flaws) > 0 || job.Released.Len() != 9 {
		t.Errorf("released meanwhile: flaws %v, released %v, error %v", job.Flaws, job.Released, err)
	}
}
