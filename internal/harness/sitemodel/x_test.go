package sitemodel

import (
	"fmt"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/transport/link"
)

func TestX(t *testing.T) {
	for _, spare := range []float64{1.07, 1.04, 1.11} {
		site := Site{
			Readouts: 3, Builders: 6, Rate: 1000, EventBytes: 12_672, SliceBytes: 16 << 20, Window: 16,
			ReadoutPort: 10 * gigabit, BuilderPort: spare * 12_672_000 / 4, StorePorts: 20 * gigabit, LeastTimeout: link.LeastRetransmit,
			Workers: 1, Costs: Costs{Message: 30 * us, Send: 8 * us, Receive: 14 * us, Judge: 8 * us},
		}
		f := Fill{Site: site, Length: 8 * s, Faults: []Fault{{2 * s, Pause(Dispatcher, 2500*ms)}, {2 * s, Slow(Builders(2), 2, 2500*ms)}}}
		n, un, dead, worst, waste := 0, 0.0, 0.0, time.Duration(0), time.Duration(0)
		for seed := range uint64(150) {
			o := f.Play(seed + 1)
			if os.Getenv("V") != "" {
				fmt.Println(spare, seed+1, o)
				if fmt.Sprint(spare, "/", seed+1) == os.Getenv("V") {
					fmt.Println(o.Timeline())
				}
			}
			if o.Shed > 0 {
				n++
			}
			un, dead, worst, waste = un+o.Unexamined, dead+float64(o.Dead), worst+o.Worst, waste+o.Wasted
		}
		fmt.Printf("%.2f: shed %d unex %.0f dead %.0f worst %v waste %v\n", spare, n, un, dead, worst/150/ms*ms, waste/150/ms*ms)
	}
}
