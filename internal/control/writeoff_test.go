package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestALastCopyIsNotWrittenOffUnasked(t *testing.T) {
	status := model.Status{Nodes: []model.NodeStatus{{Name: "store-0", Segments: 3}, {Name: "readout-1"}}}
	if err := checkWriteOff(status, "store-0"); err != nil {
		t.Errorf("with every segment on a live store: %v", err)
	}
	status.Storage.Unchecked = 1
	if checkWriteOff(status, "store-0") == nil {
		t.Error("a store was written off before its older segments were checked")
	}
	status.Storage = model.Storage{Unreachable: 1}
	if checkWriteOff(status, "store-0") == nil {
		t.Error("a store that may hold a last copy was written off")
	}
	if err := checkWriteOff(status, "readout-1"); err != nil {
		t.Errorf("a readout holds no copies: %v", err)
	}
}

func TestAnAwaitedStoreIsNotWrittenOffUnasked(t *testing.T) {
	status := model.Status{Backlog: model.Backlog{Awaited: []string{"store-2"}}}
	if checkWriteOff(status, "store-2") == nil {
		t.Error("the awaited store may be written off")
	}
	if err := checkWriteOff(status, "store-1"); err != nil {
		t.Error(err)
	}
}
