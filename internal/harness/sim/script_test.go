package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// A script in testdata tells how a bug came about. The site's first run starts at about 2 s.
//
//	site readouts=1 farm=2 stores=3 racks=3 beam=6s   store N is in rack N mod racks; with resend=1 feeders use TCP
//	site extra-feeder=1                               the last readout has a second board, with a feeder of its own
//	3s power store-0 readouts for 1.5s                a time, a verb, nodes or roles, and how long
//	3s cut readout-0 from farm control for 2s         the one verb with two lists of nodes
//	lossless                                          no event may be incomplete or dead time
//	punctual                                          every mask must begin at the ID that its command gave
//	prompt                                            no attempt may go on waiting for a readout that its dispatcher skips
//	exact                                             every event that a dispatcher reports as dead time must end as that
//	keeps-uncommitted                                 results that were written before --lose-data may stay, though none counts
//	expect recovery                                   a path that some seed must take
//	seeds 200                                         play at least so many, if few seeds hit the bug's moment
//
// The seed draws only the delays and the rest of the site. The checker says what is right.
type script struct {
	counts   map[string]int
	beam     time.Duration
	steps    []scriptStep
	expected []string
	seeds    uint64
	demands

	keepsUncommitted bool
}

type scriptStep struct {
	at, lasts time.Duration
	verb      string
	nodes     []string
}

var scriptSeeds = flag.Uint64("script-seeds", 40, "how many seeds each script is played with")

// nodeVerbs are done to each node that a step names.
var nodeVerbs = map[string]func(m *machine, lasts time.Duration){
	"kill":            func(m *machine, lasts time.Duration) { m.crash(lasts, false) },
	"power":           func(m *machine, lasts time.Duration) { m.crash(lasts, true) },
	"pause":           (*machine).pause,
	"fail-disk":       (*machine).failDisk,
	"slow-disk":       func(m *machine, lasts time.Duration) { m.slowDiskUntil = m.now + lasts },
	"fail-state-file": func(m *machine, lasts time.Duration) { m.badStateUntil = m.now + lasts },
	"wipe": func(m *machine, lasts time.Duration) {
		if m.wipeReadout(lasts); m.node.Role == site.Store {
			m.storeDisk, m.lostRack, m.lostAt = storeDisk{}, m.node.Rack, m.now+lasts
			m.harm()
		}
	},
	"destroy": func(m *machine, _ time.Duration) { m.crash(0, true); m.storeDisk, m.destroyed = storeDisk{}, true },
	"present": func(m *machine, lasts time.Duration) {
		m.operator.setStanding(m, model.Present)
		m.operator.awayUntil = m.now + lasts
	},
	// Until the store is present again, and has offered what it holds, the blocks may lack its results.
	"write-off": func(m *machine, _ time.Duration) {
		m.operator.setStanding(m, model.Absent)
		m.writtenOff, m.operator.awayUntil = true, time.Hour
	},
	// A readout comes back after a while with the state file that it has now, and no spill.
	"roll-back": func(m *machine, lasts time.Duration) {
		old := m.stateFile
		m.after(lasts, func() { m.wipeReadout(100 * time.Millisecond); m.stateFile = old })
	},
	"unplug":        func(m *machine, lasts time.Duration) { m.cardsOf(m)[0].unplug(lasts) },
	"lag":           func(m *machine, lasts time.Duration) { m.cardsOf(m)[0].delay(harmlessLag, lasts) },
	"clock-forward": (*machine).stepClock,
	"clock-back":    func(m *machine, step time.Duration) { m.stepClock(-step) },
	"mask":          func(m *machine, _ time.Duration) { m.orderMask(true) },
	// The shifter's commands wait for no other.
	"shift-mask":   func(m *machine, _ time.Duration) { m.orderBoard(m.node.Index, true) },
	"shift-unmask": func(m *machine, _ time.Duration) { m.orderBoard(m.node.Index, false) },
}

// siteVerbs name no node. backup is control's records as last saved.
func siteVerbs() map[string]func(w *world, lasts time.Duration) {
	var backup map[string][]byte
	return map[string]func(w *world, lasts time.Duration){
		"backup-control":    func(w *world, _ time.Duration) { backup = maps.Clone(w.quorum.records) },
		"restore-control":   func(w *world, lasts time.Duration) { w.restartControl(lasts, maps.Clone(backup)) },
		"refound-control":   func(w *world, lasts time.Duration) { w.refoundControl(lasts, maps.Clone(backup)) },
		"wipe-control":      func(w *world, lasts time.Duration) { w.restartControl(lasts, map[string][]byte{}) },
		"mask-feeder-ahead": maskFeederAhead,
		"elect":             changeLeader,
		"hold-stage-two":    holdStageTwo,
		"transfer":          transferAndFree,
		"store-release":     storeRelease,
		"switch-menu":       switchMenu,
		"shift-stop":        func(w *world, _ time.Duration) { w.orderStop() },
		"shift-menus":       func(w *world, _ time.Duration) { w.orderOtherMenu() },
		"wipe-at-all-clear": wipeAtAllClear,
		"dither":            func(w *world, lasts time.Duration) { w.operator.dithers = lasts },
		// Nobody reads the blocks until so long after the next result is on two racks.
		"read-after-next-result": func(w *world, lasts time.Duration) {
			w.operator.awayUntil = time.Hour
			w.atSecondSync = func() { w.operator.awayUntil = w.now + lasts }
		},
		"stop-without-boards": func(w *world, _ time.Duration) {
			w.dark = w.operator.started
			w.operator.stopDarkRun()
		},
	}
}

func readScript(path string) (*script, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := &script{counts: map[string]int{}}
	for number, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if err := s.add(strings.Fields(line)); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, number+1, err)
		}
	}
	return s, nil
}

func (s *script) add(words []string) (err error) {
	switch {
	case len(words) == 0:
	case len(words) == 1 && words[0] == "lossless":
		s.lossless = true
	case len(words) == 1 && words[0] == "punctual":
		s.punctual = true
	case len(words) == 1 && words[0] == "prompt":
		s.prompt = true
	case len(words) == 1 && words[0] == "exact":
		s.exact = true
	case len(words) == 1 && words[0] == "keeps-uncommitted":
		s.keepsUncommitted = true
	case len(words) == 1:
		return fmt.Errorf("%q is no step", words[0])
	case words[0] == "expect":
		s.expected = append(s.expected, strings.Join(words[1:], " "))
	case words[0] == "seeds":
		s.seeds, err = strconv.ParseUint(words[1], 10, 64)
	case words[0] == "site":
		for i := 1; i < len(words) && err == nil; i++ {
			if key, value, _ := strings.Cut(words[i], "="); key == "beam" {
				s.beam, err = time.ParseDuration(value)
			} else {
				s.counts[key], err = strconv.Atoi(value)
			}
		}
	default:
		step := scriptStep{verb: words[1], nodes: words[2:]}
		if step.at, err = time.ParseDuration(words[0]); err == nil && len(words) > 3 && words[len(words)-2] == "for" {
			step.nodes = words[2 : len(words)-2]
			step.lasts, err = time.ParseDuration(words[len(words)-1])
		}
		s.steps = append(s.steps, step)
	}
	return err
}

func (s *script) begin(w *world) {
	w.readoutCount, w.farmCount, w.storeCount, w.racks = s.counts["readouts"], s.counts["farm"], s.counts["stores"], s.counts["racks"]
	w.beam, w.rate, w.runs, w.bufferBytes, w.scripted = s.beam, 20, 1, 1_000_000, true
	w.feedersResend, w.noAftermath = s.counts["resend"] > 0, true
	if s.keepsUncommitted {
		w.mayBeCommitted = map[segment.ID]bool{}
	}
	if slices.ContainsFunc(s.steps, func(step scriptStep) bool { return strings.HasPrefix(step.verb, "clock-") }) {
		w.family = steppedClocks
	}
	if w.feedersResend {
		w.fed, w.extraBoard = true, false
	}
	extraFeeder := s.counts["extra-feeder"] > 0
	if extraFeeder {
		w.fed, w.extraBoard = true, true
	}
	w.build()
	if w.demands = s.demands; s.lossless || extraFeeder {
		w.spillEvents = 100 * w.memoryEvents
	}
	verbs := siteVerbs()
	for _, step := range s.steps {
		w.plan(fault{step.verb, func(w *world, lasts time.Duration) {
			if at := slices.Index(step.nodes, "from"); step.verb == "cut" && at > 0 {
				cutApart(w.named(step.nodes[:at]), w.named(step.nodes[at+1:]), lasts)
				return
			}
			if len(step.nodes) == 0 {
				verbs[step.verb](w, lasts)
			}
			for _, m := range w.named(step.nodes) {
				nodeVerbs[step.verb](m, lasts)
			}
		}}, step.at, step.lasts)
	}
	w.calmAt += time.Second
}

func cutApart(some, others []*machine, lasts time.Duration) {
	for _, a := range some {
		for _, b := range others {
			if a != b {
				a.cutUntil[b.number], b.cutUntil[a.number] = a.now+lasts, a.now+lasts
			}
		}
	}
}

// orderOtherMenu has the shifter switch to a menu that is not in force.
func (w *world) orderOtherMenu() {
	if l := w.quorum.leader; l != nil && l.Ledger.Orders().Menu == w.menus[0].Version {
		w.orderMenu(w.menus[1].Version)
	} else {
		w.orderMenu(w.menus[0].Version)
	}
}

func (w *world) named(names []string) (machines []*machine) {
	groups := map[string][]*machine{"readouts": w.readouts, "farm": w.farm, "stores": w.stores, "control": w.controls}
	for _, m := range w.machines {
		groups[m.node.Name()] = []*machine{m}
	}
	for _, name := range names {
		if machines = append(machines, groups[name]...); groups[name] == nil {
			w.failf("the site has no %s", name)
		}
	}
	return machines
}

func (s *script) play(seed uint64, trace io.Writer) error {
	_, err := play(seed, trace, s.begin)
	return err
}

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("there are no scripts", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			s, err := readScript(path)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(plantedBugs, func(bug plantedBug) bool { return scriptPath(bug.name) == path }) {
				t.Error("no planted bug has this name, so nothing shows that the script can fail")
			}
			if *oneSeed != 0 {
				if err := s.play(*oneSeed, os.Stdout); err != nil {
					t.Error(err)
				}
				return
			}
			missed := slices.Clone(s.expected)
			var failed int64
			for n := range shortened(max(*scriptSeeds, s.seeds)) {
				seed := *firstSeed + n
				outcome, err := play(seed, nil, s.begin)
				if err != nil {
					t.Errorf("%v\nreplay: go test ./internal/harness/sim -run '%s$' -v -seed %d", err, t.Name(), seed)
					if failed++; failed >= *failures {
						return
					}
				}
				missed = slices.DeleteFunc(missed, func(path string) bool { return outcome.Seen[path] > 0 })
			}
			if len(missed) > 0 && !testing.Short() {
				t.Errorf("no seed had: %q", missed)
			}
		})
	}
}
