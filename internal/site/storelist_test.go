package site

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestAListOfStoresIsShortAndReadsBackExactly(t *testing.T) {
	var stores []Node
	for i := range 2400 {
		stores = append(stores, Node{Role: Store, Index: i, Host: string(rune('a' + i/12%26)), Port: 11400 + PortsPerNode*(i%12), Rack: i / 240})
	}
	stores[5].Port, stores[6].Port, stores[30].Rack, stores[41].RackByTurn = stores[6].Port, stores[5].Port, 7, true
	stores = slices.Delete(stores, 100, 101)
	plain, _ := json.Marshal(stores)
	short, _ := json.Marshal(StoreList(stores))
	if len(short) > len(plain)/8 {
		t.Errorf("the list takes %d bytes, and a plain one %d", len(short), len(plain))
	}
	for _, text := range [][]byte{plain, short} {
		var read StoreList
		if err := json.Unmarshal(text, &read); err != nil || !slices.Equal(read, stores) {
			t.Errorf("%d stores are read from %.100s: %v", len(read), text, err)
		}
	}
	if json.Unmarshal([]byte(`[{"more_disks": 1000000000}]`), new(StoreList)) == nil {
		t.Error("a few bytes make a list of any length")
	}
}
