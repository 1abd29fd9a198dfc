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
		steps := plan(seed, nodes, time.Minute)
		if !reflect.DeepEqual(steps, plan(seed, nodes, time.Minute)) {
			t.Fatalf("seed %d gives two plans", seed)
		}
		wipedRacks := map[string]map[int]bool{"store": {}, "control": {}, "farm": {}, "readout": {}}
		for _, s := range steps {
			for _, n := range s.nodes {
				if s.do == record.Wipe {
					wipedRacks[n.Role][n.Rack] = true
				}
			}
		}
		if len(wipedRacks["store"]) > 1 || len(wipedRacks["control"]) > 1 || len(wipedRacks["readout"]) > 0 {
			t.Fatalf("seed %d wipes %v", seed, wipedRacks)
		}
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
