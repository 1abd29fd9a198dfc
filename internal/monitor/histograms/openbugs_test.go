package histograms

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestOpenBugANewLeaderDropsARunsFirstCountsOfAnEditedForm(t *testing.T) {
	r := newRig(t, oneBin)
	underWay := r.report(1, 10)
	r.put(strings.Replace(oneBin, "[1,", "[2,", 1))
	r.newLeader()
	r.add(underWay)
	openbug.Expect(t, len(r.find(userapi.HistogramQuery{Run: 1}).Histograms) == 0, "a new leader does not know the forms from before an edit")
}
