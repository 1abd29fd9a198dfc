package system

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/test/system/rig"
	"valmont.example/kestrel/trigger"
)

// The algorithm last_digit gives the last digit of an event's ID, and the digit that begins its payload. So the saved
// events show which payload each stage has used.
func init() {
	trigger.Register(trigger.Spec{
		Name: "last_digit", Version: 1, Stage: 1, Columns: []string{"digit", "wanted"}, Conditions: map[string][]byte{"wanted_digit": []byte("0")},
		New: func(setup trigger.Setup) trigger.Algorithm {
			wanted := setup.Payload("wanted_digit")[0] - '0'
			if wanted > 9 {
				panic("the payload must begin with a digit")
			}
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(float64(in.Event.ID%10), float64(wanted)) })
		},
	})
}

// digitSite is a site whose run 2 waits for the condition wanted_digit.
type digitSite struct{ *rig.Machines }

func newDigitSite(t *testing.T, scenario, fallback string) digitSite {
	s := digitSite{rig.StartMachines(t, scenario, false)}
	s.Do("run stop --drain")
	s.Write("digits.yaml", `name: digits
conditions: {wanted_digit: {stage2: wait`+fallback+`}}
streams: {first: {priority: protected}, second: {priority: protected}, bulk: {priority: low, prescales: [1, 4, 1000]}}
lines:
  - {name: by_stage_one, stream: first, stage1: ["any(last_digit, digit == wanted)"]}
  - {name: by_stage_two, stream: second, stage1: ["any(last_digit, digit < 5)"], stage2: ["any(last_digit, digit == wanted)"]}
  - {name: bulk, stream: bulk, stage1: ["any(last_digit, digit >= 5)"], stage2: ["any(last_digit, digit > 9)"]}
`)
	s.Do("run start --menu digits.yaml")
	return s
}

// put stores a payload that begins with a digit, and returns its hash.
func (s digitSite) put(digit, bytes int, flags string) string {
	s.Helper()
	payload := fmt.Sprint(digit) + strings.Repeat(" ", bytes-1)
	s.Write("digit.txt", payload)
	s.Do("conditions put wanted_digit digit.txt " + flags)
	return fmt.Sprintf("%x", sha256.Sum256([]byte(payload)))
}

func (s digitSite) awaitRun(run int, what string, holds func(model.RunInfo) bool) {
	s.Helper()
	s.Eventually(fmt.Sprint("run ", run, " ", what), func() bool { runs := s.Runs(); return len(runs) >= run && holds(runs[run-1]) })
}

func (s digitSite) awaitTaken(run int) {
	s.Helper()
	s.awaitRun(run, "has blocks", func(r model.RunInfo) bool { return r.Blocks >= 3 })
}

func (s digitSite) awaitDrained(run int) {
	s.Helper()
	s.awaitRun(run, "drains", func(r model.RunInfo) bool { return r.Drained })
}

// wantDigits checks that each block has saved just the events that its recorded payloads call for, and returns the blocks.
func (s digitSite) wantDigits(run int, digits map[string]uint64) []archive.Summary {
	s.Helper()
	saved := map[uint64][]string{}
	for _, e := range rig.RowsOf[archive.Event](s.Machines, fmt.Sprint("events --run ", run)) {
		saved[e.ID] = e.Streams
	}
	blocks := rig.RowsOf[archive.Summary](s.Machines, fmt.Sprint("blocks --run ", run))
	for _, b := range blocks {
		counted := map[string]uint64{"bulk": 0, "first": 0, "second": 0}
		for id := b.First; id < b.First+b.Events; id++ {
			share := b
			for _, other := range b.Shares {
				if slices.ContainsFunc(other.IDs, func(r archive.IDRange) bool { return r.First <= id && id <= r.Last }) {
					share = other
				}
			}
			var want []string
			if id%10 == digits[share.StageOnePayloads["wanted_digit"]] {
				want = append(want, "first")
			}
			if id%10 == digits[b.StageTwoPayloads["wanted_digit"]] {
				want = append(want, "second")
			}
			if !slices.Equal(saved[id], want) || b.State != model.Complete {
				s.Fatalf("event %d is saved to %v, and should be to %v, in %+v", id, saved[id], want, b)
			}
			for _, stream := range want {
				counted[stream]++
			}
		}
		if !maps.Equal(b.Streams, counted) {
			s.Fatalf("block %d counts %v, and has saved %v", b.Block, b.Streams, counted)
		}
	}
	s.Do(fmt.Sprint("audit --run ", run))
	return blocks
}

func TestEachRunIsDecidedWithItsOwnPayloadWhileNodesDie(t *testing.T) {
	t.Parallel()
	s := newDigitSite(t, rig.Small+"page_segments: 2\n", "")
	s.awaitTaken(2)
	s.Do("run next")
	s.awaitTaken(3)
	s.Write("bad.txt", "x")
	if output := s.Run("--site site.yaml conditions put wanted_digit bad.txt --run 2", 1); !strings.Contains(output, "must begin with a digit") {
		t.Errorf("a malformed payload is refused with: %s", output)
	}
	if output := s.Do("menu try digits.yaml --run 2 --parked --condition wanted_digit=" + s.digitFile(7)); !regexp.MustCompile(`(?s)Stage 2 uses the payload 7902699be42c.*AGAINST.*line by_stage_two`).MatchString(output) {
		t.Errorf("a trial with a payload's file says: %s", output)
	}

	two := s.put(2, 9<<20, "--run 2")
	s.ReplaceDisk("farm-0", "")
	s.awaitDrained(2)
	if waiting := s.Runs()[2]; waiting.Complete > 0 || !strings.Contains(s.Do("conditions list --run 3"), "waiting") {
		t.Fatalf("run 3 does not wait: %+v", waiting)
	}
	s.Eventually("stage one takes the payload", func() bool { return strings.Contains(s.Do("blocks --json --run 3"), two) })
	s.Do("run stop")
	s.Do("stage2 hold --run 3")
	s.put(4, 1, "--run 3")
	three := s.put(3, 1, "--run 3")

	s.ReplaceDisk("control-0", "")
	s.Do("recover")
	s.ReplaceDisk("store-0", "")
	s.ReplaceDisk("farm-0", "")
	if s.Runs()[2].Complete > 0 {
		t.Fatal("run 3 is judged although it is held")
	}
	s.Do("stage2 resume --run 3")
	s.awaitDrained(3)
	s.Do("scrub")
	for run, hash := range map[int]string{2: two, 3: three} {
		for _, b := range s.wantDigits(run, map[string]uint64{two: 2, three: 3}) {
			if b.StageTwoPayloads["wanted_digit"] != hash || len(b.FellBack) > 0 {
				t.Errorf("run %d has the block %+v", run, b)
			}
		}
	}

	tape := "file://" + s.NewTape()
	s.Do("export --run 3 --format raw --out raw")
	s.Do("transfer --run 3 --free --to " + tape)
	for _, store := range []string{"store-0", "store-1"} {
		s.Kill(store)
	}
	for _, replay := range []string{"replay raw", "replay --run 3 --from " + tape} {
		if output := s.Run(replay, 0); !strings.Contains(output, " 0 different") || strings.Contains(output, "Replayed 0") {
			t.Errorf("%s says: %s", replay, output)
		}
	}
	s.Run("export --run 3 --format parquet --out tables --from "+tape, 0)
}

func (s digitSite) digitFile(digit int) string {
	s.Write("tried.txt", fmt.Sprint(digit))
	return "tried.txt"
}

// The buffer holds about fifteen seconds of beam, and the menu would wait for an hour.
func TestACalibrationJobThatDiesCausesNoDeadTime(t *testing.T) {
	t.Parallel()
	s := newDigitSite(t, rig.Small+"buffer_bytes: 20MiB\n", ", fallback_after: 1h")
	hash := s.put(3, 1, "--run 2 --block 0-1")
	raised := map[string]bool{}
	var withoutTask []time.Time
	s.Eventually("a fallback", func() bool {
		status := rig.RowsOf[model.Status](s.Machines, "status")[0]
		if status.Backlog.Leases == 0 {
			withoutTask = append(withoutTask, status.Time)
		}
		for _, alarm := range status.Alarms {
			raised[alarm.Name] = true
			// A wait for a payload is no stall. A task that a node holds for 6 s, while it sets its workers up, is one.
			during := func(at time.Time) bool { return !at.After(alarm.Since) && alarm.Since.Sub(at) < 5*time.Second }
			if alarm.Name == "stage2_stalled" && slices.ContainsFunc(withoutTask, during) {
				t.Fatalf("stage two had no task, and yet there is the alarm %+v", alarm)
			}
		}
		return raised["payload_fallback"]
	})
	s.ReplaceDisk("farm-0", "")
	s.AwaitBlocks(2, 4)
	s.Do("run stop")
	late := s.put(4, 1, "--run 2")
	s.awaitDrained(2)

	var states string
	prescaled := false
	for _, b := range s.wantDigits(2, map[string]uint64{hash: 3, late: 4}) {
		states += fmt.Sprint(map[string]string{hash: "a", late: "b"}[b.StageTwoPayloads["wanted_digit"]], len(b.FellBack), " ")
		prescaled = prescaled || b.Prescaled["bulk"] > 0
	}
	if !regexp.MustCompile(`^a0 a0 (a1 |b0 )*a1 (b0 )+$`).MatchString(states) || !prescaled || !raised["payload_late"] {
		t.Errorf("the blocks' payloads and fallbacks are %s; prescaled: %v; alarms: %v", states, prescaled, raised)
	}
	if output := s.Do("lumi --run 2"); !strings.Contains(output, "fallback") {
		t.Errorf("lumi says: %s", output)
	}
}

func TestTheConditionsExampleSavesWhatItsTwinDoesWhileNodesDie(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	if _, err := sandbox.Command(t.Context(), sandbox.Access{}, ""); err != nil {
		t.Skip(err)
	} else if _, err := exec.LookPath("cc"); err != nil {
		t.Skip(err)
	}
	self, _ := os.Executable()
	script, _ := filepath.Abs("../../examples/conditions/run.sh")
	if err := os.Symlink(self, s.Path("kestrel")); err != nil {
		t.Fatal(err)
	}
	s.Env = []string{"PATH=" + s.Dir + ":" + os.Getenv("PATH"), "SITE_HOST=" + sitefile.Local(rig.SmallScenario(t), s.Dir).Nodes[0].Host}
	example := s.StartAs(script, "")
	for _, moment := range []string{"is the gains of run 1", "is the gains of run 2"} {
		s.Await(example, moment)
		killAFarmNode(s)
	}
	output := s.Finish(example, 0)
	if strings.Count(output, "saved the same 113 events as its twin") != 3 {
		t.Fatal(output)
	}
}

func killAFarmNode(s rig.Scratch) {
	procs, _ := procfs.AllProcs()
	for _, proc := range procs {
		if words, _ := proc.CmdLine(); slices.Contains(words, "farm") && s.Owns(proc) && syscall.Kill(proc.PID, syscall.SIGKILL) == nil {
			return
		}
	}
	s.Fatal("no farm node is running")
}
