package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

type keepsVersions struct{ destination.Writer }

func (keepsVersions) KeepsVersions() bool { return true }

func TestAFlagOfACheckedBlockDoesNotWaitForAVersionedBucketsNextManifest(t *testing.T) {
	for block, waits := range map[uint64]bool{3: false, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			tr := newTransfer(Config{})
			tr.writer, tr.run.Blocks, tr.run.Flags = keepsVersions{}, 10, model.BoardFlags{Checking: true, Checked: 8}
			tr.lastWritten = tr.run
			time.Sleep(time.Hour)
			tr.run.Flags = tr.run.Flags.With(model.BoardFlag{Boards: parcel.SetOf(1), Blocks: ids.Of(ids.One(block)), Cause: model.StuckBoard})
			began := time.Now()
			if tr.awaitCheckpoint(t.Context()); (time.Since(began) >= longestCheckpointPeriod) != waits || !waits && time.Since(began) > 2*time.Second {
				t.Errorf("the flag of block %d waits %v", block, time.Since(began))
			}
		})
	}
}
