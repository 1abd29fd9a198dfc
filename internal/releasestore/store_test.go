package releasestore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
)

const modelBytes = 9<<20 + 17

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(err error) { must(0, err) }

// weekly returns the files of a release. Only the program changes from week to week.
func weekly(week int) map[string][]byte {
	model := make([]byte, modelBytes)
	must(rand.NewChaCha8([32]byte{}).Read(model))
	return map[string][]byte{
		"program": fmt.Append(nil, "week ", week), "models/tagger.onnx": model, "models/zeros": make([]byte, 8<<20),
		"cuts/a": []byte("a"), "cuts/empty": nil, "zz-empty": nil,
	}
}

func wantFiles(t *testing.T, got *release.Copy, want map[string][]byte) {
	t.Helper()
	for name, data := range want {
		if !bytes.Equal(must(os.ReadFile(filepath.Join(got.Folder, name))), data) {
			t.Errorf("%s differs", name)
		}
	}
}

func flipByte(path string) {
	data := must(os.ReadFile(path))
	data[len(data)/2] ^= 1
	check(os.Chmod(path, must(os.Stat(path)).Mode()|0o200))
	check(os.WriteFile(path, data, 0))
}

// farmNode is a cache that reads from a test's stores with no control, and counts the bytes that it asks them for.
type farmNode struct {
	*releasestore.Cache
	asked   atomic.Int64
	damaged []release.Hash
}

func newFarmNode(t *testing.T, stores *storetest.Cluster, folder string) *farmNode {
	n, config := &farmNode{}, stores.Config()
	config.Admit = func(_ context.Context, bytes int) (func(), error) {
		n.asked.Add(int64(bytes))
		return func() {}, nil
	}
	client := storeclient.New(config)
	t.Cleanup(client.Close)
	n.Cache = releasestore.NewCache(releasestore.CacheConfig{
		Folder: folder, Origin: releasestore.FromStoresUnderBeam(nil, client),
		OnDamage: func(hash release.Hash, _ error) { n.damaged = append(n.damaged, hash) },
	})
	return n
}

func TestAModelThatAnEarlierReleaseHasIsNotSentStoredOrFetchedAgain(t *testing.T) {
	stores := storetest.Start(t, 6)
	node := newFarmNode(t, stores, t.TempDir())
	for week, most := range []int64{modelBytes + 9<<20, 64 << 10} {
		local := releasetest.Seal(t, t.TempDir(), weekly(week))
		sent := releasetest.Put(t, stores, local).SentBytes
		wantFiles(t, must(node.Fetch(t.Context(), local.Hash())), weekly(week))
		if fetched := node.asked.Swap(0); sent == 0 || sent > most || fetched > most {
			t.Errorf("in week %d, %d bytes were sent and %d fetched, want at most %d", week, sent, fetched, most)
		}
	}
}

func TestAReleaseIsFetchedWithOneRackDownOrDamaged(t *testing.T) {
	stores, local := storetest.Start(t, 3), releasetest.Seal(t, t.TempDir(), weekly(1))
	releasetest.Put(t, stores, local)
	for _, id := range stores.Sealed(0) {
		flipByte(stores.Path(0, id))
	}
	wantFiles(t, must(newFarmNode(t, stores, t.TempDir()).Fetch(t.Context(), local.Hash())), weekly(1))
	stores.Stop(0)
	wantFiles(t, must(newFarmNode(t, stores, t.TempDir()).Fetch(t.Context(), local.Hash())), weekly(1))
}

func TestAFileThatChangesAfterSealingIsNotStored(t *testing.T) {
	stores := storetest.Start(t, 3)
	for _, name := range []string{"models/tagger.onnx", "program"} {
		folder := t.TempDir()
		local := releasetest.Seal(t, folder, weekly(1))
		flipByte(filepath.Join(folder, name))
		_, err := releasestore.Put(t.Context(), releasetest.Registrar{Stores: stores}, stores.Client(), "week1", local)
		if err == nil || !strings.Contains(err.Error(), name+" has changed") || len(stores.Sealed(0))+len(stores.Sealed(1)) > 0 {
			t.Errorf("after a change of %s: %v", name, err)
		}
	}
}

func TestAUserWhoIsNoOperatorCannotWriteAReleasesSegment(t *testing.T) {
	client := storeclient.New(storetest.Start(t, 3).UserConfig())
	defer client.Close()
	_, _, err := client.Put(t.Context(), segment.Release, 1, func(add func(*parcel.Parcel) error) error { return add(&parcel.Parcel{}) })
	if !errors.Is(err, storewire.Refused) {
		t.Errorf("got %v", err)
	}
}

func TestADamagedCopyIsReportedAndReplaced(t *testing.T) {
	stores, local := storetest.Start(t, 3), releasetest.Seal(t, t.TempDir(), weekly(1))
	releasetest.Put(t, stores, local)
	for name, damage := range map[string]func(folder string){
		"a changed byte": func(folder string) { flipByte(filepath.Join(folder, "models/tagger.onnx")) },
		"a missing file": func(folder string) { check(os.Remove(filepath.Join(folder, "cuts/a"))) },
		"an extra file":  func(folder string) { check(os.WriteFile(filepath.Join(folder, "cuts/b"), nil, 0o600)) },
	} {
		t.Run(name, func(t *testing.T) {
			folder := t.TempDir()
			first := must(newFarmNode(t, stores, folder).Fetch(t.Context(), local.Hash()))
			restarted := newFarmNode(t, stores, folder)
			inUse := must(restarted.Fetch(t.Context(), local.Hash()))
			if inUse.Folder != first.Folder || restarted.asked.Load() > 0 {
				t.Fatal("an intact copy was fetched again after a restart")
			}
			damage(inUse.Folder)
			wantFiles(t, must(restarted.Fetch(t.Context(), local.Hash())), weekly(1))
			if inUse.Done(); len(restarted.damaged) != 1 || len(must(os.ReadDir(folder))) != 1 {
				t.Errorf("damage was reported %d times, and the folder has %v", len(restarted.damaged), must(os.ReadDir(folder)))
			}
		})
	}
}

func cacheOf(folder string, fetches *atomic.Int64, locals ...releasestore.Local) *releasestore.Cache {
	return releasestore.NewCache(releasestore.CacheConfig{Folder: folder, Origin: func(ctx context.Context, hash release.Hash, into *releasestore.Draft) error {
		fetches.Add(1)
		for _, local := range locals {
			if local.Hash() == hash {
				return local.CopyTo(ctx, into)
			}
		}
		return fs.ErrNotExist
	}})
}

func TestACacheMakesItsNodesFolderAgain(t *testing.T) {
	local := releasetest.Seal(t, t.TempDir(), weekly(1))
	cache := cacheOf(filepath.Join(t.TempDir(), "deleted", "releases"), new(atomic.Int64), local)
	wantFiles(t, must(cache.Fetch(t.Context(), local.Hash())), weekly(1))
}

func TestCopiesThatNothingUsesLeaveTheDisk(t *testing.T) {
	var locals []releasestore.Local
	for week := range 50 {
		locals = append(locals, releasetest.Seal(t, t.TempDir(), map[string][]byte{"program": fmt.Append(nil, week)}))
	}
	folder := t.TempDir()
	check(os.Mkdir(filepath.Join(folder, ".draft-of-a-node-that-was-killed"), 0o700))
	synctest.Test(t, func(t *testing.T) {
		cache := cacheOf(folder, new(atomic.Int64), locals...)
		ofBacklog := must(cache.Fetch(t.Context(), locals[0].Hash()))
		for _, local := range locals {
			must(cache.Fetch(t.Context(), local.Hash())).Done()
			if time.Sleep(time.Second); len(must(os.ReadDir(folder))) > 3 {
				t.Fatalf("the folder has %v", must(os.ReadDir(folder)))
			}
		}
		if _, err := cache.Fetch(t.Context(), release.Hash(strings.Repeat("0", 64))); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("an unknown release gives %v", err)
		}
		time.Sleep(2 * time.Minute)
		if left := must(os.ReadDir(folder)); len(left) != 1 || ofBacklog.Verify(t.Context(), ofBacklog.Folder) != nil {
			t.Errorf("with one copy in use, the folder has %v", left)
		}
		cacheOf(folder, nil) // the node restarts, and needs no release
		if time.Sleep(2 * time.Minute); len(must(os.ReadDir(folder))) > 0 {
			t.Errorf("the folder still has %v", must(os.ReadDir(folder)))
		}
	})
}

func TestCallersThatComeTogetherShareOneDownload(t *testing.T) {
	var fetches atomic.Int64
	local := releasetest.Seal(t, t.TempDir(), weekly(1))
	cache := cacheOf("", &fetches, local)
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() { wantFiles(t, must(cache.Fetch(t.Context(), local.Hash())), weekly(1)) })
	}
	callers.Wait()
	if _, err := cache.Fetch(t.Context(), "../../elsewhere"); err == nil || fetches.Load() != 1 {
		t.Errorf("there were %d downloads, and a path in place of a hash gives %v", fetches.Load(), err)
	}
	cache.Close()
	if _, err := os.Stat(cache.Folder); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the temporary folder is left: %v", err)
	}
}

func TestATarFileGivesTheReleaseBackOrIsRefused(t *testing.T) {
	local, folder := releasetest.Seal(t, t.TempDir(), weekly(1)), t.TempDir()
	var tar bytes.Buffer
	check(cacheOf(t.TempDir(), new(atomic.Int64), local).WriteTar(t.Context(), local.Hash(), &tar))
	read, path := releasestore.InFolders(t.TempDir(), folder), filepath.Join(folder, releasestore.TarName(local.Hash()))
	fetch := func() (*release.Copy, error) {
		return releasestore.NewCache(releasestore.CacheConfig{Folder: t.TempDir(), Origin: releasestore.FromTars(read)}).Fetch(t.Context(), local.Hash())
	}
	want := func(what string, want error) {
		t.Helper()
		if _, err := fetch(); !errors.Is(err, want) || !errors.Is(releasestore.CheckTar(t.Context(), read, local.Hash()), want) {
			t.Errorf("%s gives %v, want %v", what, err, want)
		}
	}
	want("no file", fs.ErrNotExist)
	check(os.WriteFile(path, tar.Bytes(), 0o600))
	want("an intact file", nil)
	wantFiles(t, must(fetch()), weekly(1))
	flipByte(path)
	want("a changed byte", release.ErrDamaged)
	for _, length := range []int{0, 100, 600, tar.Len() / 2} {
		check(os.WriteFile(path, tar.Bytes()[:length], 0o600))
		want(fmt.Sprint("a file cut at ", length), release.ErrDamaged)
	}
}

func TestTheCheckOfACopyRestsLikeItsDownload(t *testing.T) {
	local := releasetest.Seal(t, t.TempDir(), map[string][]byte{"model": make([]byte, 64<<20)})
	var rests int
	cache := releasestore.NewCache(releasestore.CacheConfig{
		Folder: t.TempDir(), Share: func() float64 { rests++; return 0.5 },
		Origin: func(ctx context.Context, _ release.Hash, into *releasestore.Draft) error {
			return local.CopyTo(ctx, into)
		},
	})
	for _, work := range []string{"making a copy", "checking the copy that is there"} {
		rests = 0
		if must(cache.Fetch(t.Context(), local.Hash())).Done(); rests == 0 {
			t.Errorf("there was no rest in %s", work)
		}
	}
}
