package changes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boardwatch"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

// play samples a scenario's beam of 5,000 events a second as a farm does, and returns the second in which each board is first named.
func play(t *testing.T, sc scenario.Scenario, faults []profile.BoardFault, seconds int) (named map[int]int) {
	const rate, samplesPerS = 5000, 50
	n, schedule := sc.Detector.Boards, beam.NewSchedule(rate, nil)
	source, err := beam.NewSource(sc, 0, n)
	if err != nil {
		t.Fatal(err)
	}
	source, named = source.WithFaults(faults, schedule), map[int]int{}
	var histograms []model.Histogram
	for _, s := range boardwatch.Specs(n, trigger.All()) {
		histograms = append(histograms, model.Histogram{Spec: s, Cells: make([]uint64, s.Cells())})
	}
	var w Watcher
	var record []byte
	for second := range seconds {
		histograms = slices.Clone(histograms)
		for i := range histograms {
			histograms[i].Cells = slices.Clone(histograms[i].Cells)
		}
		for id := uint64(second * rate); id < uint64((second+1)*rate); id += rate / samplesPerS {
			record = source.Append(record[:0], 1, id, schedule.TimeOf(id))
			e, _ := event.Parse(record, 1, id, n)
			table, _ := boardwatch.Table(&e, parcel.SetBelow(n), true)
			for i := range histograms {
				h := &histograms[i]
				y, column := &h.Spec.Axes[1], slices.Index(boardwatch.Columns, h.Spec.Axes[1].Column)
				h.Events++
				for row := range slices.Chunk(table.Values, table.Width) {
					if len(h.Spec.Cuts) == 0 || row[1] > 0 {
						h.Cells[(int(row[0])+1)*(y.Bins+2)+y.Cell(row[column])]++
					}
				}
			}
		}
		w.Check(histograms, Moment{Time: time.Unix(int64(second), 0), Place: Place{1, uint64(second)}, Fill: 1})
		for _, f := range w.Findings() {
			if _, before := named[f.Board]; !before {
				named[f.Board] = second + 1
			}
		}
	}
	return named
}

func TestInEachKindOfLayerAHalvedGainIsNamedAndNoSoundBoard(t *testing.T) {
	skipIfShort(t)
	for seed, size := range [][2]int{{11, 4000}, {24, 8000}, {100, 25_000}, {480, 40_000}, {480, 120_000}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			sc := scenario.Default()
			sc.Seed, sc.Detector.Boards, sc.Detector.EventBytes, sc.Busy.Fraction, sc.Busy.Burst = uint64(seed), size[0], size[1], 0.05, 5000
			layout, _ := detector.NewLayout(size[0])
			var faults []profile.BoardFault
			const halvedAt = 41
			for _, layer := range []detector.Layer{0, detector.ECal, detector.HCal, detector.MuonOuter} {
				board, _ := layout.Boards(layer)
				faults = append(faults, profile.BoardFault{Do: string(scenario.ScaleBoard), Board: board, Factor: 0.5, At: halvedAt * time.Second})
			}
			named := play(t, sc, faults, halvedAt+20)
			for _, f := range faults {
				if named[f.Board] <= halvedAt {
					t.Errorf("the gain of board %d is halved in second %d, and these are named: %v", f.Board, halvedAt, named)
				}
			}
			if len(named) != len(faults) {
				t.Errorf("%d boards are faulty, and these are named: %v", len(faults), named)
			}
		})
	}
}

// halveAQuietBoard halves the gain of an inner muon board, which has no noise in this detector and so seldom has a hit.
func halveAQuietBoard(t *testing.T, at, watched int) (board int, named map[int]int) {
	skipIfShort(t)
	t.Parallel()
	sc := scenario.Default()
	sc.Seed, sc.Detector.Boards, sc.Detector.EventBytes, sc.Busy.Fraction, sc.Busy.Burst = 2, 100, 25_000, 0.05, 5000
	layout, _ := detector.NewLayout(sc.Detector.Boards)
	board, _ = layout.Boards(detector.MuonInner)
	fault := profile.BoardFault{Do: string(scenario.ScaleBoard), Board: board, Factor: 0.5, At: time.Duration(at) * time.Second}
	return board, play(t, sc, []profile.BoardFault{fault}, at+watched)
}

func TestAQuietBoardsHalvedGainIsNamedByTheLongerWindows(t *testing.T) {
	const halvedAt = 300
	if board, named := halveAQuietBoard(t, halvedAt, 150); named[board] <= halvedAt || len(named) != 1 {
		t.Errorf("the gain of board %d is halved in second %d, and these are named: %v", board, halvedAt, named)
	}
}

func TestAQuietBoardsGainIsNamedIfItIsHalvedWhileTheUsualIsLearnt(t *testing.T) {
	const halvedAt = 41
	if board, named := halveAQuietBoard(t, halvedAt, 1100); named[board] <= halvedAt || len(named) != 1 {
		t.Errorf("the gain of board %d is halved in second %d, and these are named: %v", board, halvedAt, named)
	}
}
