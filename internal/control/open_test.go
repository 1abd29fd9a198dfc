package control

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/api"
)

func TestATasksCommitIsNeverRefusedForItsSize(t *testing.T) {
	c := newCluster(t)
	part := api.Part{Run: 1}
	for id := uint64(1 << 60); len(part.IDs) < 1000; id += 2 {
		part.IDs.Add(ids.One(id))
	}
	parts := slices.Repeat([]api.Part{part}, api.MaxRequestBytes/len(must(json.Marshal(part)))+1)
	err := c.node.Commit(t.Context(), api.Commit{Parts: parts})
	openbug.Expect(t, err != nil && strings.Contains(err.Error(), "may have at most"), "a commit of over 32 MiB is refused every time, so its block stays open")
}
