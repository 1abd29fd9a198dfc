package system

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/internal/launch/firewall"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

const (
	faultAt, faultLasts = 4 * time.Second, 12 * time.Second
	// noticeWithin is the promise: by then the status, the metrics and the page all show a fault.
	noticeWithin = 10 * time.Second
	// clearWithin is mostly for repair and catching up, which are not what is tested.
	clearWithin = 2 * time.Minute
)

// watched has one node of each role in each rack, so `rack: 1` hits the one numbered 1.
// Each readout has 8 boards.
const watched = `{rate: 500, detector: {boards: 24, event_bytes: 8000}, busy: {fraction: 0}, menu: {stage1_pass: 0.1, saved: 0.03},
  cluster: {readout: 3, farm: 3, store: 3, control: 1}, block: 500ms, readout_buffer: 4s, buffer_bytes: 256MiB, spill_bytes: 64MiB, beam: [{for: 10m}]}`

// shownFault is a fault, and what the crew must see while it lasts.
type shownFault struct {
	site  string // what differs from watched
	steps string // of the scenario, without their times
	// What no step can do. With neither steps nor do, the fault is in the site from the start.
	do, undo func(*shifter)
	// spoil has the test itself feed the readouts, and changes what it sends while the fault lasts.
	spoil func(*fedEvent)

	banner  string // a regular expression
	tone    view.Tone
	alarm   string
	parties string // that it names, unless any of also will do; no alarm may name any others, but for those in also
	also    string
	lost    bool // whether the run has lost events afterwards
	// standing is an alarm that the site has before, during and after the fault.
	standing string
}

const (
	takingData    = `^Taking data, live time 100%$`
	stale         = `^Stale`
	threeControls = "cluster: {readout: 3, farm: 3, store: 3, control: 3}"
	twoMuons      = "{algorithm: muons, count: 2}"
	wholeFarm     = "farm-0, farm-1, farm-2"
	// noRoom leaves the readouts about 3 s before dead time.
	noRoom = "detector: {boards: 24, event_bytes: 60000}, readout_buffer: 1s, spill_bytes: 1MiB"
)

func shownFaults() map[string]shownFault {
	faults := map[string]shownFault{
		"slow farm node":    {steps: "do: slow, role: farm, rack: 1, factor: 10", banner: takingData, also: "farm-1"},
		"limping farm node": {steps: "do: slow, role: farm, rack: 1, factor: 100", banner: takingData, tone: view.Warning, alarm: "farm_slow", parties: "farm-1"},
		"frozen judging":    {do: freezeJudging, banner: takingData, tone: view.Warning, alarm: "judging_frozen", parties: "farm-1"},
		"hot boards":        {spoil: heatMuonBoards, banner: `^(Taking data|Data is being lost at .*line)`, alarm: "algorithm_exhausted", parties: "algorithm muon_stubs", also: "line jpsi, line upsilon, line z"},
		"dead data":         {spoil: emptyBoard, banner: `^Data is being lost at board 1$`, tone: view.Warning, alarm: "board_stuck", parties: "board 1"},
		"wrong marks":       {spoil: glitchMarks, banner: takingData, tone: view.Good},
		"lagging counter": {spoil: missTriggers, banner: `^Data is being lost at boards 10-14, .*: live time 0%$`, tone: view.Critical, alarm: "marks_outvoted",
			parties: "the feeder of readout-1", also: "readout-1, board 10, board 11, board 12, board 13, board 14", lost: true},
		"counter ahead": {spoil: runAhead, banner: `^Data is being lost at .*: live time 0%$`, tone: view.Critical, alarm: "marks_outvoted",
			parties: "the feeder of readout-1", also: "readout-1, board 10, board 11, board 12, board 13, board 14", lost: true},
		"most readouts": {site: noRoom, steps: "do: kill, role: readout, rack: 0; do: kill, role: readout, rack: 1",
			banner: `^Data is being lost at readout-0, readout-1: live time 0%$`, tone: view.Critical, alarm: "readout_absent", parties: "readout-0, readout-1", lost: true},
		"rollback control": {steps: "do: rollback, role: control, for: 1s", undo: command("recover"),
			banner: `^Data is at risk at the control nodes$`, tone: view.Critical, alarm: "ledger_stale", parties: "the control nodes"},
		"short farm": {site: noRoom + ", cost: {stage1: 400us}", steps: "do: slow, role: farm, count: 3, factor: 200",
			banner: `^Data is being lost at the farm nodes`, alarm: "prescaled", parties: "the farm nodes", also: wholeFarm},
		"no farm": {site: noRoom, steps: "do: kill, role: farm, count: 3",
			banner: `^Data is being lost at farm-0, farm-1, farm-2: live time`, tone: view.Critical, alarm: "dead_time", parties: wholeFarm, also: "the farm nodes", lost: true},
		"one full store": {steps: "do: fill_disk, role: store, rack: 1", banner: takingData, tone: view.Warning, alarm: "store_full", parties: "store-1"},
		"full stores": {site: noRoom, steps: "do: fill_disk, role: store, count: 3",
			banner: `^Data is being lost at store-0, store-1, store-2: live time`, tone: view.Critical, alarm: "dead_time", parties: "store-0, store-1, store-2", lost: true},
		"corrupt_disk": {steps: "do: corrupt_disk, role: store, rack: 1", do: scrub, banner: takingData, tone: view.Warning, alarm: "store_damage", parties: "store-1"},
		"hold_stage2":  {steps: "do: hold_stage2", banner: takingData, tone: view.Warning, alarm: "stage2_held", parties: "the hold on stage two"},
		"prescales": {site: "buffer_bytes: 2MiB, menu: {stage1_pass: 0.1, saved: 0.03, low_priority: 0.9}", steps: "do: hold_stage2",
			banner: `^Data is being lost because of the hold on stage two$`, alarm: "prescaled", parties: "the hold on stage two"},
		"switch_menu": {steps: "do: switch_menu", banner: takingData, tone: view.Good},
		"kill rack": {steps: "do: kill, role: farm, rack: 1; do: kill, role: store, rack: 1",
			banner: takingData, tone: view.Warning, alarm: "store_silent", parties: "store-1", also: "farm-1"},
		"kill leader":  {site: threeControls, steps: "do: kill, role: control, leader: true", banner: takingData, tone: view.Warning, alarm: "control_silent", parties: "LEADER"},
		"pause leader": {site: threeControls, steps: "do: pause, role: control, leader: true", banner: takingData, tone: view.Warning, alarm: "control_silent", parties: "LEADER"},
		"no control":   {steps: "do: kill, role: control", banner: stale},
		"power cut":    {steps: "do: kill, role: control; do: kill, role: readout, count: 3; do: kill, role: farm, count: 3; do: kill, role: store, count: 3", banner: stale},
		"wipe control": {steps: "do: wipe, role: control, for: 1s", undo: command("recover"),
			banner: `^Data is at risk at the control nodes$`, tone: view.Critical, alarm: "ledger_stale", parties: "the control nodes"},
		"stalled stage two": {site: "menu: {stage1_pass: 0.5, saved: 0.03}, cost: {stage2: 4ms}", steps: "do: pause, role: farm, count: 3", standing: "line_hot",
			banner: `^Data is at risk at farm-0, farm-1, farm-2$`, tone: view.Critical, alarm: "stage2_stalled", parties: wholeFarm, also: "the farm nodes"},
		"slow readout": {site: noRoom, steps: "do: slow, role: readout, rack: 1, factor: 400",
			banner: `^Data is (at risk|being lost) at readout-1(:|$)`, tone: view.Critical, alarm: "spill_full", parties: "readout-1", also: "the readout nodes"},
		"slow stores": {site: noRoom, steps: "do: slow, role: store, count: 3, factor: 800",
			banner: `^Data is (at risk|being lost) at (the store nodes|store-)`, tone: view.Critical, alarm: "spill_full", also: "the store nodes, store-0, store-1, store-2"},
		"stuck feeder": {do: signalFeeder(syscall.SIGSTOP), undo: signalFeeder(syscall.SIGCONT),
			banner: `^Data is being lost at the feeder of readout-1(:|$)`, tone: view.Critical, alarm: "feeder_stalled", parties: "the feeder of readout-1"},
		"masked board": {steps: "do: silence_board, board: 9", do: command("board mask 9"), undo: command("board unmask 9"),
			banner: `^Taking data, live time 100%.*; board 9 masked$`, tone: view.Warning, alarm: "boards_masked", parties: "board 9"},
		"menu that saves nothing": {do: switchTo("{algorithm: muons, count: 50}"), undo: switchTo(twoMuons),
			banner: `^Data is being lost at menu`, tone: view.Warning, alarm: "menu_saves_nothing", parties: "MENU"},
		"panicking line": {site: "bad: {poison: 0.05}", undo: switchTo(twoMuons),
			banner: `^Data is being lost at algorithm trap, line trap$`, alarm: "lines_off", parties: "algorithm trap, line trap", also: "MENU"},
		"hanging line": {site: "bad: {fatal: 0.02}", undo: switchTo(twoMuons),
			banner: `^Data is being lost at algorithm trap, line trap$`, alarm: "lines_off", parties: "algorithm trap, line trap", also: "MENU"},
		"flood of debug": {site: "bad: {poison: 0.05}", do: switchTo("{algorithm: trap}"), undo: switchTo(twoMuons),
			banner: `^Data is being lost at algorithm trap, line mine$`, tone: view.Critical, alarm: "debug_flood", parties: "line mine", also: "algorithm trap, line trap, MENU"},
	}
	for _, do := range []string{"kill", "pause", "cut", "wipe", "rollback"} {
		faults[do+" farm node"] = shownFault{steps: "do: " + do + ", role: farm, rack: 1", banner: takingData, tone: view.Warning, alarm: "farm_silent", parties: "farm-1"}
		faults[do+" store"] = shownFault{steps: "do: " + do + ", role: store, rack: 1", banner: takingData, tone: view.Warning, alarm: "store_silent", parties: "store-1"}
	}
	for do, rack := range map[string]int{"kill": 0, "pause": 1, "cut": 0, "wipe": 1, "rollback": 0} { // readout-0 dispatches
		name := fmt.Sprint("readout-", rack)
		faults[do+" "+name] = shownFault{steps: fmt.Sprintf("do: %s, role: readout, rack: %d", do, rack),
			banner: `^Data is (at risk|being lost) at ` + name + `(:|$)`, tone: view.Critical, alarm: "readout_silent", parties: name}
	}
	for do, alarm := range map[string]string{"silence_board": "board_silent", "garble_board": "board_garbled", "slip_board": "board_out_of_step"} {
		faults[do] = shownFault{steps: "do: " + do + ", board: 9", banner: `^Data is being lost at board 9: live time 0%$`, tone: view.Critical, alarm: alarm, parties: "board 9", lost: true}
	}
	return faults
}

var crew = flag.Bool("crew", false, "apply each fault to a site, and demand that it shows within 10 s; needs an idle machine")

func TestTheCrewSeesEachFault(t *testing.T) {
	if !*crew {
		t.Skip("run with -crew, and with no other tests beside it: a starved site has faults of its own")
	}
	var chromium *browser.Tab
	if browser.Installed() {
		chromium = new(browser.Open(t, "about:blank"))
	}
	faults := shownFaults()
	var running sync.WaitGroup
	defer running.Wait()
	turns := make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/rig.CoresPerSite, 1), 6))
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		turns <- struct{}{}
		running.Go(func() {
			defer func() { <-turns }()
			t.Run(name, func(t *testing.T) { faults[name].watch(t, chromium) })
		})
	}
}

func (f shownFault) scenario(t *testing.T) string {
	var steps []string
	for step := range strings.SplitSeq(f.steps, "; ") {
		if regexp.MustCompile("corrupt_disk|switch_menu|for:").MatchString(step) {
			steps = append(steps, fmt.Sprintf("{at: %v, %s}", faultAt, step))
		} else if step != "" {
			steps = append(steps, fmt.Sprintf("{at: %v, for: %v, %s}", faultAt, faultLasts, step))
		}
	}
	keys := map[string]any{}
	for _, text := range []string{watched, "{" + f.site + "}", "{steps: [" + strings.Join(steps, ", ") + "]}"} {
		if err := yaml.Unmarshal([]byte(text), &keys); err != nil {
			t.Fatal(err)
		}
	}
	text, err := yaml.Marshal(keys)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func (f shownFault) watch(t *testing.T, chromium *browser.Tab) {
	if err := firewall.New("kestrel_check").Check(); err != nil && strings.Contains(f.steps, "do: cut") {
		t.Skip(err)
	}
	if strings.Contains(f.site, "fatal") { // the farm keeps starting new judging processes
		rig.NeedsCores(t, 8)
	}
	s := takeShift(t, f.scenario(t), f.spoil, chromium)
	defer s.leave()
	begins := s.beam
	if f.steps != "" || f.do != nil || f.spoil != nil {
		begins = begins.Add(faultAt)
	}
	time.Sleep(time.Until(begins))
	if f.do != nil {
		f.do(s)
		begins = time.Now()
	}
	s.look()
	names := strings.NewReplacer("LEADER", s.leader, "MENU", fmt.Sprintf("menu %.12s", s.status.Menu))
	parties, guilty := names.Replace(f.parties), names.Replace(f.parties+", "+f.also)
	if f.alarm == "" && f.banner != stale { // nothing is to change, so all the time is waited
		s.until(begins.Add(noticeWithin), "waiting", func() string { return unless(time.Since(begins) > noticeWithin-2*time.Second, "time passes") })
	}
	s.until(begins.Add(noticeWithin), "the fault is not shown", func() string {
		s.blamesOnly(guilty, f.standing)
		return f.amiss(s, parties)
	})
	s.story = append(s.story, fmt.Sprintf("        shown everywhere after %.1f s", time.Since(begins).Seconds()))

	ends := s.beam.Add(faultAt + faultLasts)
	s.until(ends.Add(time.Minute), "waiting", func() string {
		s.blamesOnly(guilty, f.standing)
		return unless(f.steps == "" && f.spoil == nil || time.Now().After(ends), "time passes")
	})
	if f.undo != nil {
		f.undo(s)
	}
	s.until(time.Now().Add(clearWithin), "the fault does not clear", func() string { return f.uncleared(s) })
	recorded := regexp.MustCompile(`(?s)alarm start +` + f.alarm + `:.*alarm end +` + f.alarm)
	s.until(time.Now().Add(clearWithin), "the history lacks the alarm's start or end", func() string {
		history := s.Run("history --dir data", 0)
		return unless(f.alarm == "" || recorded.MatchString(history), "\n%s", history)
	})
}

func unless(holds bool, format string, args ...any) string {
	if holds {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

// blamesOnly fails if any alarm names a party that is not at fault, or says that there is no beam.
func (s *shifter) blamesOnly(guilty, standing string) {
	s.Helper()
	for _, a := range s.status.Alarms {
		innocent := slices.ContainsFunc(a.Parties, func(p model.Party) bool { return !slices.Contains(strings.Split(guilty, ", "), p.String()) })
		if innocent && a.Name != standing && a.Name != "farm_slow" || a.Name == "no_collisions" { // a busy machine makes nodes slow in earnest
			s.Fatalf("%s names %v: %s", a.Name, a.Parties, a.Message)
		}
	}
}

func (f shownFault) matches(b view.Banner) bool {
	return regexp.MustCompile(f.banner).MatchString(b.Headline) && (f.tone == "" || b.Tone == f.tone)
}

// amiss says where the fault is not yet shown as it should be.
func (f shownFault) amiss(s *shifter, parties string) string {
	var named []string
	for _, p := range s.alarm(f.alarm).Parties {
		named = append(named, p.String())
	}
	switch {
	case (f.banner == stale) != (s.status.Leader == ""), f.banner != stale && !f.matches(s.banner):
		return fmt.Sprintf("the status has the banner %+v", s.banner)
	case f.alarm != "" && len(named) == 0, parties != "" && strings.Join(named, ", ") != parties:
		return fmt.Sprintf("%s names %v", f.alarm, named)
	}
	for _, p := range s.alarm(f.alarm).Parties {
		if series := fmt.Sprintf("kestrel_alarm_party{kind=%q,name=%q,party=%q} 1", p.Kind, f.alarm, p.Name); !strings.Contains(s.metrics(), series) {
			return "the metrics lack " + series
		}
	}
	if s.page == nil {
		return ""
	}
	banner, alarms := s.onPage()
	action := strings.ReplaceAll(s.alarm(f.alarm).Action, "`", "") // the page sets commands as code
	return unless(f.matches(banner) && strings.Contains(alarms, action), "the page has the banner %+v, and the alarms %q", banner, alarms)
}

// uncleared says what is left of the fault. A loss stays on the banner for the rest of its run.
func (f shownFault) uncleared(s *shifter) string {
	calm, lost := shownFault{banner: `^Taking data, live time 100%`, tone: view.Good}, s.status.Losses()
	if lost.DeadTime+lost.Incomplete > 0 || f.lost {
		calm.banner += `; run 1 has lost [\d,]+ events?`
	}
	if lost.Masked > 0 {
		calm.banner += `; [\d,]+ events were taken with boards masked`
	}
	if len(lost.Prescaled)+len(lost.Unexamined) > 0 {
		calm.banner += `; prescales have [^;]+`
	}
	if calm.banner += "$"; lost.Any() || f.standing != "" {
		calm.tone = view.Warning
	}
	for _, a := range s.status.Alarms {
		if a.Name != "events_lost" && a.Name != f.standing {
			return a.Name + " is still raised: " + a.Message
		}
	}
	if drops := view.Total(s.status.Rates.Prescaled); drops > 0 {
		return fmt.Sprintf("prescales still drop %v Hz", drops)
	}
	if f.alarm != "" && strings.Contains(s.metrics(), fmt.Sprintf("name=%q", f.alarm)) {
		return "the metrics still have it"
	}
	return calm.amiss(s, "")
}

func scrub(s *shifter) {
	time.Sleep(500 * time.Millisecond) // for the step
	command("scrub")(s)
}

func command(line string) func(*shifter) {
	return func(s *shifter) { s.Run(line+" --dir data", 0) }
}

// switchTo puts in force a menu with one protected line, which has this requirement.
func switchTo(requirement string) func(*shifter) {
	return func(s *shifter) {
		s.Write("menu.yaml", "{name: mine, streams: {muons: {priority: protected}}, lines: [{name: mine, stream: muons, stage1: ["+requirement+"]}]}")
		command("menu switch menu.yaml")(s)
	}
}

// processes is those of this site's that are wanted.
func (s *shifter) processes(want func(proc procfs.Proc, line string) bool) procfs.Procs {
	s.Helper()
	all, err := procfs.AllProcs()
	s.must(err)
	all = slices.DeleteFunc(all, func(proc procfs.Proc) bool {
		args, _ := proc.CmdLine() // it may have ended
		return !s.Owns(proc) || !want(proc, strings.Join(args, " "))
	})
	if len(all) == 0 {
		s.Fatal("the site has no such process")
	}
	return all
}

func (s *shifter) signalProcess(proc procfs.Proc, signal os.Signal) {
	process, err := os.FindProcess(proc.PID)
	s.must(err)
	s.must(process.Signal(signal))
	s.Cleanup(func() { _ = process.Signal(syscall.SIGCONT) })
}

// signalFeeder signals the synthetic boards of readout-1.
func signalFeeder(signal os.Signal) func(*shifter) {
	return func(s *shifter) {
		s.signalProcess(s.processes(func(_ procfs.Proc, line string) bool { return strings.Contains(line, "detector --owned --index 1") })[0], signal)
	}
}

// freezeJudging stops the children of farm-1.
func freezeJudging(s *shifter) {
	node := s.processes(func(_ procfs.Proc, line string) bool { return strings.Contains(line, "farm --index 1") })[0]
	for _, child := range s.processes(func(proc procfs.Proc, _ string) bool {
		stat, _ := proc.Stat()
		return stat.PPID == node.PID
	}) {
		s.signalProcess(child, syscall.SIGSTOP)
	}
}

// emptyBoard has board 1, of the tracker, send fragments with no hits.
func emptyBoard(e *fedEvent) {
	if e.firstBoard == 0 {
		e.payloads[1] = nil
	}
}
