package monitor

import (
	"testing"
	"time"

	"valmont.example/kestrel/event"
	sampling "valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/util/telemetry"
)

// The nodes take turns to build ten events a second, and the second board stands still for the last six seconds.
func TestTheAlarmNamesAStuckBoardOnAWideFarmWithThinBeam(t *testing.T) {
	named := func(nodes int) bool {
		var heard contents
		farm, metrics := make([]sampling.Contents, nodes), telemetry.NewSet()
		for id := range uint64(360) {
			at, s := time.Duration(id)*100*time.Millisecond, sampling.Slice{First: id, Boards: 2}
			for board, value := range []uint64{id, min(id, 299)} {
				s.Offsets = append(s.Offsets, uint32(len(s.Data)))
				s.Data = event.AppendFragment(s.Data, uint16(board), 1, id, int64(at), []byte{byte(value)})
			}
			farm[int(id)%nodes].Sample(metrics, time.Unix(0, 0).Add(at), &parcel.Sheet{Fill: 1}, s)
			heard.hear(metrics.Report().Tallies, s.Boards)
		}
		return len(heard.stuck("")) == 1
	}
	if !named(2) {
		t.Fatal("the board is not named on a farm of two nodes")
	}
	openbug.Expect(t, !named(64), "board_stuck misses a standstill that ends before each farm node has sampled it twice")
}
