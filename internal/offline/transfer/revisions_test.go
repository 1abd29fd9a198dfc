package transfer_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// revisingControl has block 1 revised just before the first request to free it, which it then refuses as control does.
type revisingControl struct {
	rig
	revise func()
}

func (c revisingControl) Free(ctx context.Context, request userapi.Free) (int, error) {
	if freed, asked := request.Blocks[1]; asked {
		c.revise()
		if freed.Segment != c.Block(1).Archive.Segment {
			return 0, rpc.ErrConflict.With("what was copied is not the archive of block 1")
		}
	}
	return c.rig.Free(ctx, request)
}

func TestABlockThatIsRevisedJustBeforeItIsFreedIsCopiedAgain(t *testing.T) {
	r := newRig(t)
	c, notices := r.config(true), ""
	c.Control = revisingControl{r, sync.OnceFunc(r.CloseWithDeadTime(t, 1))}
	c.Notice = func(format string, args ...any) { notices += fmt.Sprintf(format, args...) }
	result, err := transfer.Run(t.Context(), c)
	r.must(err)
	if m := r.manifest(); !m.Complete || m.Blocks[1].Revision != 1 || m.Blocks[1].State != model.Complete || r.Block(1).Freed == nil {
		t.Errorf("the result is %+v, and the manifest %+v", result, m)
	}
	if !strings.Contains(notices, "REVISED: block 1") {
		t.Errorf("the user is told %q", notices)
	}
}

func TestAnOlderCopyDoesNotReplaceTheExportOfALaterRevision(t *testing.T) {
	r := newRig(t)
	revise := r.CloseWithDeadTime(t, 1)
	r.want(false, 3, 0, 0)
	revise()
	c := export.Config{Reader: r.Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: t.TempDir(), Workers: 1, Progress: func(export.File) {}}
	_, err := export.Run(t.Context(), c)
	r.must(err)
	fromTheCopy := func() (export.Result, error) {
		copied, err := manifest.Open(t.Context(), "file://"+r.to, 1)
		r.must(err)
		defer copied.Close()
		c.Reader = copied.Reader
		return export.Run(t.Context(), c)
	}
	if _, err := fromTheCopy(); err == nil || !strings.Contains(err.Error(), "has only revision 0") {
		t.Errorf("from the older copy: %v", err)
	}
	r.want(false, 1, 2, 0)
	if result, err := fromTheCopy(); err != nil || result.Written > 0 {
		t.Errorf("from the current copy: %+v, %v", result, err)
	}
}

func TestFlagsReachADestinationThatHasTheOnlyCopy(t *testing.T) {
	r := newRig(t)
	setFlags := func(flags model.BoardFlags) {
		r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
			run.Flags = flags
			return blocks
		})
	}
	wantBad := func(want ...uint64) {
		t.Helper()
		if flags := r.manifest().Run.Flags; flags.Checking || len(flags.Bad) != 1 || flags.Bad[0].Blocks.Len() != uint64(len(want)) || flags.BadIn(want[len(want)-1]).Empty() {
			t.Errorf("blocks %v are flagged, and the manifest has %+v", want, flags)
		}
	}
	stuckIn := func(block uint64) model.BoardFlag {
		return model.BoardFlag{Boards: parcel.SetOf(4), Blocks: ids.Of(ids.One(block)), Cause: model.StuckBoard}
	}
	flags := model.BoardFlags{}.With(stuckIn(0))
	setFlags(model.BoardFlags{Checking: true})
	c := r.config(true)
	c.Progress = func(transfer.Progress) { time.AfterFunc(500*time.Millisecond, func() { setFlags(flags) }) } // control's check ends after the copy
	_, err := transfer.Run(t.Context(), c)
	r.must(err)
	wantBad(0)

	time.Sleep(500 * time.Millisecond)
	setFlags(flags.With(stuckIn(2)))
	r.want(false, 0, 3, 0)
	wantBad(0, 2)
}
