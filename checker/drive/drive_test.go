package drive

import (
	"hash/crc32"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel-checker/record"
)

func TestPlansStayWithinThePromises(t *testing.T) {
	var nodes []record.Node
	for _, role := range []string{"readout", "farm", "store", "store", "control"} {
		first := len(slices.DeleteFunc(slices.Clone(nodes), func(n record.Node) bool { return n.Role != role }))
		for rack := range racks {
			nodes = append(nodes, record.Node{Role: role, Index: first + rack, Rack: rack})
		}
	}
	for seed := range uint64(200) {
		drill := Drills[seed%uint64(len(Drills))]
		steps := plan(seed, drill, true, nodes, time.Minute)
		if !reflect.DeepEqual(steps, plan(seed, drill, true, nodes, time.Minute)) {
			t.Fatalf("seed %d gives two plans", seed)
		}
		// Only a step that waits for an all-clear or for a recovery may destroy more.
		destroyed := map[string]map[int]bool{"store": {}, "control": {}, "farm": {}, "readout": {}}
		for _, s := range steps {
			if s.do == record.LoseLedger && drill != StaleClear {
				destroyed["store"][s.then[0].Rack] = true
			}
			for _, n := range s.nodes {
				if s.do == record.Wipe || s.do == record.Rollback || s.do == record.Corrupt {
					destroyed[n.Role][n.Rack] = true
				}
			}
		}
		if stores := len(destroyed["store"]); stores > 1 || stores > 0 && (drill == AllClear || drill == StaleClear) || len(destroyed["control"]) > 1 {
			t.Fatalf("seed %d destroys %v", seed, destroyed)
		}
	}
}

func TestARingWrapsAndNeverPassesItsTail(t *testing.T) {
	r, err := newRing(t.TempDir(), 200)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.close() }()
	packet := func(id uint64) []byte {
		p := append(appendHead(nil, kindPacket, 72), make([]byte, 72)...)
		le.PutUint64(p[24:], id)
		return p
	}
	if !r.put(packet(1)) || !r.put(packet(2)) || r.put(packet(3)) {
		t.Fatal("200 bytes should take two packets of 80")
	}
	r.word(ringTail).Store(160)
	if !r.put(packet(4)) || r.word(ringHead).Load() != 280 {
		t.Fatalf("the head is at %d after a packet that starts the second lap", r.word(ringHead).Load())
	}
	if _, first := r.oldest(); first != 4 {
		t.Errorf("the oldest packet has ID %d", first)
	}
}

func FuzzParseRaw(f *testing.F) {
	file := []byte("KRAW\x01\x00\x00\x00")
	for _, payload := range []string{`{"block":7}`, "menu", "sheet", "\x09\x00\x00\x00\x00\x00\x00\x00bytes"} {
		framed := append(le.AppendUint32(nil, uint32(len(payload))), payload...)
		file = le.AppendUint32(append(file, framed...), crc32.Checksum(framed, crc32.MakeTable(crc32.Castagnoli)))
	}
	if got, err := parseRaw(file); err != nil || got.Header.Block != 7 || len(got.Events) != 1 || got.Events[0].ID != 9 {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := parseRaw(data); err != nil {
			return
		}
		if _, err := parseRaw(data[:len(data)-1]); err == nil {
			t.Error("a file that was cut short is accepted")
		}
	})
}
