// Command boundary measures the two places where the boundary between Kestrel and a release could lie. Both
// prototypes use the real evaluator and the reference algorithms, on events that are not in the processor's caches.
//
//	cc -shared -fPIC -O2 -o /tmp/nothing.so -xc - <<<'int nothing(void) { return 0; }'
//	CGO_ENABLED=0 go run . -library /tmp/nothing.so [-menu FILE]
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
)

var (
	menuFile = flag.String("menu", "", "a menu in place of the reference menu")
	library  = flag.String("library", "", "a shared library with a function called nothing")
	eager    = flag.Bool("eager", true, "ask at once for the tables with which every line begins, without judging first")
	server   = flag.Bool("server", false, "be the release's process")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readMenu() *menu.Menu {
	if *menuFile == "" {
		return must(menu.Parse("reference", reco.ReferenceMenu(0, false)))
	}
	return must(menu.Parse(*menuFile, must(menu.ReadFile(*menuFile))))
}

// design judges all the events, and stores each one's outcome.
type design struct {
	name  string
	judge func(events []event.Event, full bool, outcomes []parcel.Outcome)
}

func judgeOne(ev *menu.Evaluator, e *event.Event, full bool) *menu.Result {
	result := ev.StageOne(e, parcel.Setting{})
	if full {
		return ev.StageTwo()
	}
	return result
}

func main() {
	flag.Parse()
	if *server {
		serve()
		return
	}
	memory := newShared()
	release := startRelease(memory)
	designs := []design{
		{"built in", beside(false)}, {"beside, by foreign calls", beside(true)},
		{"rounds of 1", release.rounds(1, false)}, {"rounds of 16", release.rounds(16, false)}, {"rounds of 128", release.rounds(128, false)},
		{"rounds of 1024", release.rounds(1024, false)},
		{"rounds of 16, by algorithm", release.rounds(16, true)}, {"rounds of 128, by algorithm", release.rounds(128, true)},
	}
	collisions := must(collision.NewLibrary(scenario.Default(), 0, boards))
	for _, full := range []bool{false, true} {
		events := memory.layOut(collisions, full)
		want, got := make([]parcel.Outcome, len(events)), make([]parcel.Outcome, len(events))
		designs[0].judge(events, full, want)
		micros := make([][]float64, len(designs))
		rounds := make([]float64, len(designs))
		for range 8 { // in turn, so that a drift in the machine's speed hits all alike
			for i, d := range designs {
				release.roundCount, release.batchCount = 0, 0
				began := cpu(release.pid)
				d.judge(events, full, got)
				micros[i] = append(micros[i], float64(cpu(release.pid)-began)/1e3/float64(len(events)))
				rounds[i] = float64(release.roundCount) / float64(max(release.batchCount, 1))
				if !slices.Equal(got, want) {
					panic(d.name + " decides differently")
				}
			}
		}
		for i, d := range designs {
			warm := slices.Sorted(slices.Values(micros[i][1:]))
			fmt.Printf("both stages %-5v %-30s %7.2f µs (%.2f to %.2f), %.1f rounds\n", full, d.name, warm[3], warm[0], warm[6], rounds[i])
		}
	}
}

// cpu is the processor time of this process and the release's together.
func cpu(releasePID int) (sum time.Duration) {
	for _, pid := range []int{os.Getpid(), releasePID} {
		var t unix.Timespec
		must(0, unix.ClockGettime(int32(^pid<<3|2), &t))
		sum += time.Duration(t.Nano())
	}
	return sum
}
