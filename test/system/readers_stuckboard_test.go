package system

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func TestTheBlocksOfAStuckBoardAreNotGood(t *testing.T) {
	const block = 500 * time.Millisecond
	stuck := ids.Range{First: uint64(faultAt / block), End: uint64((faultAt + faultLasts) / block)}
	s := takeShift(t, shownFault{site: threeControls}.scenario(t), emptyBoard, nil)
	good := func(flags string) (blocks ids.Set) {
		for _, r := range rig.JSONRows[lumi.GoodList](s.Scratch, "lumi --good --run 1"+flags)[0][1] {
			blocks.Add(ids.Range{First: r[0], End: r[1] + 1})
		}
		return blocks
	}
	time.Sleep(time.Until(s.beam.Add(faultAt + 100*time.Millisecond))) // before any alarm
	leader := "control --index " + strings.TrimPrefix(s.leader, "control-")
	s.signalProcess(s.processes(func(_ procfs.Proc, line string) bool { return strings.Contains(line, leader) })[0], syscall.SIGKILL)
	s.Eventually("good blocks after the fault", func() bool {
		now := good("")
		if now.Overlaps(stuck) {
			t.Fatalf("board 1 is stuck in blocks %v, and the good ones are %v", stuck, now)
		}
		return now.Has(stuck.End + 2)
	})
	run := s.StopAndAudit()

	tape := "file://" + s.NewTape()
	s.Run("transfer --run 1 --free --dir data --to "+tape, 0)
	onSite := good("")
	if left := onSite.Missing(ids.Range{End: run.Blocks - 1}); !left.Covers(stuck) || left.Len() > stuck.Len()+3 {
		t.Errorf("board 1 was stuck in blocks %v, and the good ones are %v", stuck, onSite)
	}
	if all := good(" --allow bad_boards"); !all.Covers(ids.Range{End: run.Blocks - 1}) {
		t.Errorf("with bad boards allowed, the good blocks are %v", all)
	}
	if others, itself := good(" --needs 0,2-23"), good(" --needs 1"); !others.Covers(ids.Range{End: run.Blocks - 1}) || !slices.Equal(itself, onSite) {
		t.Errorf("the good blocks are %v for the other boards, and %v for board 1", others, itself)
	}
	s.Run("lumi --good --needs 24 --dir data", 1)
	for _, b := range rig.JSONRows[archive.Summary](s.Scratch, "blocks --run 1") {
		if flagged := b.BadBoards == parcel.SetOf(1); b.Events > 0 && flagged == onSite.Has(b.Block) {
			t.Errorf("block %d has the bad boards %v, and the good blocks are %v", b.Block, b.BadBoards, onSite)
		}
	}
	list := s.Run("lumi --good --run 1 --dir data", 0)
	if copied := s.Run("lumi --good --run 1 --from "+tape, 0); copied != flagsNotice(1, rig.JSONRows[model.RunInfo](s.Scratch, "run list")[0].Flags)+list {
		t.Errorf("the site says %s, and the copy %s", list, copied)
	}

	s.leave()
	for i := range 3 {
		s.must(os.RemoveAll(s.Path(fmt.Sprint("data/control-", i))))
	}
	defer s.Up("up --dir data")()
	s.Run("recover --dir data", 0)
	if recovered := good(""); !slices.Equal(recovered, onSite) {
		t.Errorf("the good blocks were %v, and after a recovery they are %v", onSite, recovered)
	}
	if history := s.Run("history --dir data", 0); strings.Count(history, "boards flagged") != 2 {
		t.Errorf("the history is:\n%s", history)
	}
}

func TestABoardThatSticksInABacklogSpoilsItsBlocksAndNoOthers(t *testing.T) {
	const block, lasts, rate = 500 * time.Millisecond, 3 * time.Second, 500
	stuck := ids.Range{First: uint64(faultAt / block), End: uint64((faultAt + lasts) / block)}
	s := takeShift(t, shownFault{}.scenario(t), func(e *fedEvent) {
		if e.sinceFault < uint64(rate*lasts/time.Second) {
			emptyBoard(e)
		}
	}, nil)
	defer s.leave()
	time.Sleep(time.Until(s.beam.Add(faultAt - time.Second)))
	farm := s.processes(func(_ procfs.Proc, line string) bool { return strings.Contains(line, "farm --index") })
	for _, process := range farm {
		s.signalProcess(process, syscall.SIGSTOP)
	}
	time.Sleep(time.Until(s.beam.Add(faultAt + lasts + time.Second)))
	for _, process := range farm {
		s.signalProcess(process, syscall.SIGCONT)
	}
	s.Eventually("blocks after the fault", func() bool { return s.NewestRun().Complete > stuck.End+4 })
	run := s.StopAndAudit()
	var good ids.Set
	for _, r := range rig.JSONRows[lumi.GoodList](s.Scratch, "lumi --good --run 1")[0][1] {
		good.Add(ids.Range{First: r[0], End: r[1] + 1})
	}
	if left := good.Missing(ids.Range{End: run.Blocks - 1}); !left.Covers(stuck) || left.Len() > stuck.Len()+3 {
		t.Errorf("board 1 was stuck in blocks %v, and the good ones are %v", stuck, good)
	}
}
