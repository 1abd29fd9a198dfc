package main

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
)

// feed gives a readout one event each 100 ms of beam time, and ends its run after so many. It returns once the readout has taken them all.
func (s scratch) feed(cluster *site.Site, readout int, events uint64) {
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
	s.eventually("the end taken", func() bool {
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
	s := newScratch(t)
	s.write("small.yaml", small)
	up := s.start("up small.yaml --dir data")
	s.await(up, "ready: ")
	s.run("run start --boards --dir data", 0)
	cluster, err := sitefile.Load(s.path("data/" + site.FileName))
	if err != nil {
		t.Fatal(err)
	}
	s.feed(cluster.Site, 0, 7)
	s.feed(cluster.Site, 1, 12)
	var run model.RunInfo
	s.eventually("the run drained", func() bool {
		return json.Unmarshal([]byte(s.run("run list --json --dir data", 0)), &run) == nil && run.Drained
	})
	if run.IDs != (ids.Range{End: 12}) || run.Complete != 3 || run.Totals.Incomplete != 5 {
		t.Errorf("the run ended as %+v", run)
	}
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)
}
