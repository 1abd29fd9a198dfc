package archivetest

import (
	"sync"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// TakeUnder generates and judges a scenario. Each menu judges two blocks, and the last all the rest.
func TakeUnder(sc scenario.Scenario, menus []*menu.Menu, level func(block int) int) (run *Run, err error) {
	t := taker{schedule: beam.NewSchedule(sc.Rate, sc.Beam), boards: sc.Detector.Boards}
	if t.source, err = beam.NewSource(sc, 0, t.boards); err != nil {
		return nil, err
	}
	run = &Run{Scenario: sc, Source: t.source, Menus: menus, Blocks: make([]Block, sc.Length()/sc.Block)}
	var taking sync.WaitGroup
	defer taking.Wait()
	for b := range run.Blocks {
		m, startNs := menus[min(b/2, len(menus)-1)], int64(b)*int64(sc.Block)
		cut := api.BlockCut{
			Block: uint64(b), First: t.schedule.IDAt(startNs), End: t.schedule.IDAt(startNs + int64(sc.Block)),
			Menu: m.Version, Level: level(b),
		}
		taking.Go(func() { run.Blocks[b] = t.block(cut, m) })
	}
	return run, nil
}
