package transfer_test

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/selection/release"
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

func TestAReleaseIsWrittenAgainOnceEvenIfTheSiteHasLostIt(t *testing.T) {
	for name, siteHasIt := range map[string]bool{"from the site": true, "from the bucket": false} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t), newStampingBucket(t)
			local := releasetest.Seal(t, t.TempDir(), map[string][]byte{"program": make([]byte, 2000)})
			useCache := func(has bool) {
				r.Reader.Releases = releasestore.NewCache(releasestore.CacheConfig{Folder: t.TempDir(), Origin: func(ctx context.Context, _ release.Hash, into *releasestore.Draft) error {
					if !has {
						return releasestore.ErrLost
					}
					return local.CopyTo(ctx, into)
				}})
			}
			useCache(true)
			b.setRule(true)
			_, err := r.toBucket(b, false)
			r.must(err)
			var m manifest.Manifest // gets a menu that names the release, which the next transfer then copies
			r.must(json.Unmarshal(b.files["run-1/manifest.json"], &m))
			m.Menus.Add("own", []byte("name: own\nrelease: "+local.Hash()+"\nstreams: {s: {priority: protected}}\nlines: [{name: all, stream: s}]\n"))
			b.files["run-1/manifest.json"], err = m.Encode()
			r.must(err)
			_, err = r.toBucket(b, false)
			r.must(err)
			b.setRule(false)
			useCache(siteHasIt)

			c := r.config(true)
			c.To, c.Control = b.url, trusting{}
			freer, err := r.newFreer([]transfer.Config{c})
			r.must(err)
			for block := range 3 {
				r.must(freer.Free(r.Context(), []model.Block{r.Block(block)}))
			}
			if r.wantNoStamps(b); b.versions["run-1/"+releasestore.TarName(local.Hash())] != 2 {
				t.Errorf("the files were written %v times", b.versions)
			}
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

func TestARepeatedClaimWritesNoFileAgainUnlessARuleHasBeenSeen(t *testing.T) {
	r, b := newRig(t), newStampingBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	var m manifest.Manifest
	r.must(json.Unmarshal(b.files["run-1/manifest.json"], &m))
	claim := model.Freed{URL: strings.Replace(b.url, "?", "/run-1?", 1), Segment: r.Block(1).Archive.Segment, SHA256: m.Blocks[1].SHA256}
	claims := freeing.NewClaims(r.Context())
	check := func() error {
		return claims.Check(r.Context(), r.config(false).Config, map[uint64]model.Freed{1: claim})
	}
	wantVersions := func(want int) {
		t.Helper()
		b.Lock()
		defer b.Unlock()
		if got := b.versions["run-1/"+m.Blocks[1].File]; got != want {
			t.Errorf("the file has %d versions, want %d", got, want)
		}
	}
	for range 3 {
		r.must(check())
	}
	wantVersions(2)
	if b.setRule(true); !errors.Is(check(), destination.ErrUnfit) {
		t.Error("the rule does not refuse the claim")
	}
	b.setRule(false)
	r.must(check())
	wantVersions(3)
}
