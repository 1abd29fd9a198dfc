package system

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/test/system/rig"
)

// feed gives a readout one event each 100 ms of beam time, and ends its run after so many. It returns once the readout has taken them all.
func feed(s rig.Scratch, cluster *site.Site, readout int, events uint64) {
	const hello, fragment, mark, end, status, spacing = 1, 2, 3, 4, 102, uint64(100 * time.Millisecond)
	le, n := binary.LittleEndian, cluster.Of(site.Readout)[readout]
	var out []byte
	send := func(kind uint32, body []byte) {
		out = append(le.AppendUint32(le.AppendUint32(out, kind), uint32(len(body))), body...)
	}
	send(hello, le.AppendUint32([]byte("KBRD"), 1))
	for id := range events {
		send(mark, le.AppendUint64(le.AppendUint64(nil, id*spacing), id))
		body := le.AppendUint64(nil, id)
		for board := range n.Boards {
			body = event.AppendFragment(body, uint16(n.FirstBoard+board), 1, id, int64(id*spacing), nil)
		}
		send(fragment, body)
	}
	send(end, le.AppendUint64(le.AppendUint64(nil, events*spacing), events))

	creds, err := credentials.Load(cluster.Credentials, credentials.Node)
	if err != nil {
		s.Fatal(err)
	}
	s.Eventually("the end taken", func() bool {
		conn, err := link.Dial(s.Context(), site.Node{}, n.ExtraAddr(), creds.BoardKey)
		if err != nil {
			return false
		}
		s.Cleanup(func() { _ = conn.Close() })
		head := make([]byte, 8)
		for _, err = conn.Write(out); err == nil; {
			if _, err = io.ReadFull(conn, head); err != nil {
				break
			}
			body := make([]byte, le.Uint32(head[4:]))
			if _, err = io.ReadFull(conn, body); err == nil && le.Uint32(head) == status && le.Uint64(body[40:]) != 0 { // its field `ended`
				return true
			}
		}
		return false
	})
}

// Promise 1: an ID that entered any readout is decided, whichever readout dispatches.
func TestAFedRunEndsWhereItsFurthestReadoutDoes(t *testing.T) {
	s := rig.New(t)
	s.Write("small.yaml", rig.Small)
	up := s.Start("up small.yaml --dir data")
	s.Await(up, "ready: ")
	s.Run("run start --boards --dir data", 0)
	cluster, err := sitefile.Load(s.Path("data/" + site.FileName))
	if err != nil {
		t.Fatal(err)
	}
	feed(s, cluster.Site, 0, 7)
	feed(s, cluster.Site, 1, 12)
	var run model.RunInfo
	s.Eventually("the run drained", func() bool {
		return json.Unmarshal([]byte(s.Run("run list --json --dir data", 0)), &run) == nil && run.Drained
	})
	if run.IDs != (ids.Range{End: 12}) || run.Complete != 3 || run.Totals.Incomplete != 5 {
		t.Errorf("the run ended as %+v", run)
	}
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
}
