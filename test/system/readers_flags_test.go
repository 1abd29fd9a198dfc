package system

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func TestAnOperatorsFlagsReachFreedRunsAndSurviveARecovery(t *testing.T) {
	t.Parallel()
	m := rig.NewMachines(t)
	flagFreedRuns(m, "file://"+m.NewTape(), "file://"+m.NewTape())
}

func TestAnOperatorsFlagsReachBuckets(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS")
	}
	t.Parallel()
	m := rig.NewMachines(t)
	port := 20000 + 8*rand.IntN(1500)
	m.StartS3(port)
	endpoint := fmt.Sprintf("?endpoint=http://%s20:%d", m.Net, port)
	flagFreedRuns(m, "s3://tape/by-policy"+endpoint, "s3://tape/by-hand"+endpoint)
}

// flagFreedRuns frees run 1 to the shelf by hand, while the site's policy frees run 2 to the tape.
func flagFreedRuns(m *rig.Machines, tape, shelf string) {
	t := m.T
	m.StartSite(siteWithMovers+fmt.Sprintf("parts: {ecal: 20-23}\ntransfer: {to: [%q], free: true, from_run: 2}", tape), rig.Small)
	m.Do("run start --wait 2m")
	m.AwaitBlocks(1, 6)
	m.Do("run next")
	m.AwaitBlocks(2, 3)
	m.Do("block flag --run 2 --block 3- --bad ecal --why tripped")
	m.AwaitBlocks(2, 3)
	m.Do("run stop --drain")
	m.Do("transfer --run 1 --free --to " + shelf)
	awaitMovers := func() {
		m.Eventually("run 2 to be transferred and freed", func() bool {
			return m.Runs()[1].Transferred && rig.RowsOf[model.Status](m, "status")[0].Transfer.FreeableBlocks == 0
		})
	}
	// want checks which of a run's first six blocks are left out, on the site and at its destination.
	want := func(run int, options string, bad ...uint64) {
		t.Helper()
		awaitMovers()
		command := fmt.Sprintf("lumi --good --block 0-5 --run %d %s", run, options)
		var good ids.Set
		for _, r := range rig.RowsOf[lumi.GoodList](m, command)[0][uint32(run)] {
			good.Add(ids.Range{First: r[0], End: r[1] + 1})
		}
		for block := range uint64(6) {
			if good.Has(block) == slices.Contains(bad, block) {
				t.Fatalf("%s gives %v, and the bad blocks are %v", command, good, bad)
			}
		}
		age := flagsNotice(run, m.Runs()[run-1].Flags)
		if onSite, copied := m.Do(command), m.Run(command+" --from "+[]string{1: shelf, 2: tape}[run], 0); copied != age+onSite {
			t.Fatalf("%s gives %s on the site, and %s at the destination", command, onSite, copied)
		}
	}
	want(1, "")
	want(2, "", 3, 4, 5)

	m.Do("block flag --run 1 --block 1-4 --bad ecal,7 --why noisy")
	said := m.Do("block flag --run 2 --block 4 --good ecal --why mistaken")
	if folder, _, _ := strings.Cut(tape, "?"); !strings.Contains(said, folder) || !strings.Contains(said, m.Runs()[1].Flags.Amended.UTC().Format(time.RFC3339Nano)) {
		t.Errorf("the operator is not told of the destination, or of the flags' date:\n%s", said)
	}
	want(1, "", 1, 2, 3, 4)
	want(1, "--needs 0-6")
	want(2, "--needs ecal", 3, 5)
	if again := m.Do("block flag --run 1 --block 2 --bad 7 --why noisy"); !strings.Contains(again, "Nothing to do") {
		t.Errorf("a repeat says %q", again)
	}

	m.Do("site user bob")
	if refusal := m.Run("block flag --run 1 --bad 0 --why curious --dir kestrel-bob", 1); !strings.Contains(refusal, "reader credentials may not") {
		t.Errorf("a reader is told %q", refusal)
	}

	m.ReplaceDisk("control-0", "")
	m.Do("recover")
	want(1, "", 1, 2, 3, 4)
	m.Do("block flag --run 1 --block 1-2 --bad ecal,7 --good --why mistaken")
	m.Do("block flag --run 2 --block 0 --bad readout-0 --why unplugged")
	want(1, "", 3, 4)
	want(2, "", 0, 3, 5)
	if b := rig.RowsOf[archive.Summary](m, "blocks --run 1 --block 3")[0]; b.BadBoards != parcel.SetOf(7, 20, 21, 22, 23) || b.State != model.Complete || b.Revision != 0 {
		t.Errorf("a flagged block is %+v", b)
	}
	if history := m.Do("history"); strings.Count(history, "flag bad") != 3 || !strings.Contains(history, "boards 20-23 in block 4 of run 2: mistaken") {
		t.Errorf("the history is:\n%s", history)
	}
	for _, alarm := range rig.RowsOf[model.Status](m, "status")[0].Alarms {
		if strings.HasPrefix(alarm.Name, "transfer_") || strings.HasPrefix(alarm.Name, "destination_") {
			t.Errorf("flags have raised %+v", alarm)
		}
	}
	m.Do("audit --run 1")
	m.Do("audit --run 2")
}

// flagsNotice is the line with which `lumi --from` begins.
func flagsNotice(run int, flags model.BoardFlags) string {
	has := "no flag"
	if flags.Changes > 0 {
		has = fmt.Sprintf("the flags as of %s, up to change %d", flags.Amended.UTC().Format(time.RFC3339Nano), flags.Changes)
	}
	return fmt.Sprintf("This copy of run %d has %s, and cannot tell whether the site has later flags. To be sure, ask the site or repeat the transfer.\n", run, has)
}
