package histograms

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestOpenBugANewLeaderCountsACommittedReportAgain(t *testing.T) {
	r := newRig(t, oneBin)
	unanswered := r.report(3, 10)
	r.add(unanswered)
	r.commit()
	r.newLeader()
	r.add(unanswered)
	openbug.Expect(t, r.find(userapi.HistogramQuery{Run: 3}).Histograms[0].Events != 10, "a report whose answer was lost counts twice under a new leader")
}
