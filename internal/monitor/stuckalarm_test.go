package monitor

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	sampling "valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/stuck"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

// The nodes take turns to build ten events a second, and each reports once a second. The second board stands still from 30 s to 36 s,
// and the third has a hit in one event of 37.
func TestTheAlarmNamesAStuckBoardOnAWideFarmWithThinBeam(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 64, 500} {
		var heard contents
		var digests stuck.Digests
		farm, metrics := make([]sampling.Contents, nodes), make([]*telemetry.Set, nodes)
		for node := range metrics {
			metrics[node] = telemetry.NewSet()
		}
		for id := range 400 {
			at, s := time.Duration(id)*100*time.Millisecond, sampling.Slice{First: uint64(id), Boards: 3}
			values, now := []int{id, id, min(id%37, 1)}, time.Unix(0, 0).Add(at)
			if 300 <= id && id < 360 {
				values[1] = 0
			}
			for board, value := range values {
				s.Offsets = append(s.Offsets, uint32(len(s.Data)))
				s.Data = event.AppendFragment(s.Data, uint16(board), 1, uint64(id), int64(at), []byte{byte(value)})
			}
			farm[id%nodes].Sample(metrics[id%nodes], now, &parcel.Sheet{Fill: 1}, s)
			for node := range farm {
				if node*7%10 == id%10 {
					var beat nodeapi.Heartbeat
					farm[node].Amend(&beat, now)
					heard.hear(metrics[node].Report().Tallies, s.Boards)
					heard.hearRecords(beat.Samples, &digests)
				}
			}
			named := heard.stuck("")
			if id == 359 && !slices.Equal(named, []int{1}) || (id < 300 || id >= 375) && len(named) > 0 {
				t.Fatalf("with %d farm nodes, the alarm names %v at %v", nodes, named, at)
			}
		}
	}
}
