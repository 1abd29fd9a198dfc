package transfer_test

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

// newStampingBucket behaves as SeaweedFS does.
func newStampingBucket(t *testing.T) *bucket {
	b := newBucket(t)
	b.stamped = map[string]bool{}
	return b
}

// setRule adds the rule, which stamps every file, or removes it, which changes no file.
func (b *bucket) setRule(on bool) {
	b.Lock()
	defer b.Unlock()
	b.expires = on
	for key := range b.files {
		b.stamped[key] = b.stamped[key] || on
	}
}

func (r rig) wantNoStamps(b *bucket) {
	r.Helper()
	b.Lock()
	defer b.Unlock()
	for key, stamped := range b.stamped {
		if stamped && !strings.HasSuffix(key, "lock") {
			r.Errorf("%s is an only copy, and will be deleted", key)
		}
	}
}

// asMover copies the run, and returns a function that frees it with a new Freer. They share a witness, as in a mover's turn.
func (r rig) asMover(b *bucket) (free func() error) {
	c := r.config(false)
	c.To, c.Control, c.Witness = b.url, trusting{}, new(destination.Witness)
	_, err := transfer.Run(r.Context(), c)
	r.must(err)
	c.Free = true
	return func() error {
		freer, err := r.newFreer([]transfer.Config{c})
		r.must(err)
		return freer.Free(r.Context(), []model.Block{r.Block(0), r.Block(1), r.Block(2)})
	}
}

func TestACommandWritesAgainWhatARemovedRuleMayHaveStamped(t *testing.T) {
	for name, writtenUnderIt := range map[string]bool{"written under it": true, "added and removed unseen": false} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t), newStampingBucket(t)
			b.setRule(writtenUnderIt)
			_, err := r.toBucket(b, false)
			r.must(err)
			b.setRule(true)
			b.setRule(false)
			if got, err := r.toBucket(b, true); err != nil || got.Freed != 3 {
				t.Fatalf("%+v, %v", got, err)
			}
			r.wantNoStamps(b)
		})
	}
}

func TestAMoverWritesAgainWhatItHasSeenUnderARule(t *testing.T) {
	for name, writtenUnderIt := range map[string]bool{"written under it": true, "added later": false} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t), newStampingBucket(t)
			b.setRule(writtenUnderIt)
			free := r.asMover(b)
			if b.setRule(true); !errors.Is(free(), destination.ErrUnfit) {
				t.Fatal("the rule does not refuse freeing")
			}
			b.setRule(false)
			r.must(free())
			r.wantNoStamps(b)
		})
	}
}

func TestNothingIsFreedIfARuleComesWhileFilesAreWrittenAgain(t *testing.T) {
	r, b := newRig(t), newStampingBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	b.onPut = func(key string) { b.expires = b.expires || strings.HasSuffix(key, ".seg") }
	if got, err := r.toBucket(b, true); !errors.Is(err, destination.ErrUnfit) || got.Freed != 0 {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAServerThatGoesByItsPresentRulesGetsEachArchiveOnce(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	before := maps.Clone(b.versions)
	if got, err := r.toBucket(b, true); err != nil || got.Freed != 3 {
		t.Fatalf("%+v, %v", got, err)
	}
	for key, versions := range b.versions {
		if strings.HasSuffix(key, ".seg") && versions != before[key] {
			t.Errorf("%s was written again", key)
		}
	}
}
