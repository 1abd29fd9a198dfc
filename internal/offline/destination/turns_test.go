package destination

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyALaterTurnOfTheSameSiteTakesALockAway(t *testing.T) {
	for _, d := range []Destination{Folder(t.TempDir()), newBucket(t)} {
		ctx := t.Context()
		paused, err := d.LockInTurn(ctx, Turn{"site", 5})
		must(t, err)
		for _, other := range []Turn{{}, {"site", 4}, {"another site", 6}} {
			if _, err := d.LockInTurn(ctx, other); !errors.Is(err, ErrBusy) {
				t.Errorf("%s: turn %v gets %v", d.URL(), other, err)
			}
		}
		next, err := d.LockInTurn(ctx, Turn{"site", 6})
		must(t, err)
		if err := paused.Put(ctx, ManifestName, Bytes(nil)); !errors.Is(err, ErrBusy) {
			t.Errorf("%s: the earlier writer writes with %v", d.URL(), err)
		}
		paused.Unlock()
		must(t, next.Held(ctx))
		next.Unlock()

		command, err := d.Lock(ctx)
		must(t, err)
		if _, err := d.LockInTurn(ctx, Turn{"site", 7}); !errors.Is(err, ErrBusy) {
			t.Errorf("%s: while a command writes, the site gets %v", d.URL(), err)
		}
		command.Unlock()
	}
}

func TestAWriteThatIsPausedHalfwayCannotLandAfterATakeover(t *testing.T) {
	for _, d := range []Destination{Folder(t.TempDir()), newBucket(t)} {
		for _, name := range []string{ManifestName, "run000001-block000002-muons.parquet"} {
			ctx := t.Context()
			paused, err := d.LockInTurn(ctx, Turn{"site", 1})
			must(t, err)
			err = paused.Put(ctx, name, func(w io.Writer) error {
				next, err := d.LockInTurn(ctx, Turn{"site", 2})
				if err != nil {
					return err
				}
				defer next.Unlock()
				return errors.Join(next.Put(ctx, name, Bytes([]byte("new"))), Bytes([]byte("old"))(w))
			})
			paused.Unlock()
			var got strings.Builder
			if must(t, d.ReadBack(ctx, name, &got)); err == nil || got.String() != "new" {
				t.Errorf("%s has the %s %s, and the paused write ends with %v", d.URL(), &got, name, err)
			}
		}
	}
}

func TestABucketsLockIsNotWrittenAgainUnlessSomeoneAsks(t *testing.T) {
	b := newBucket(t)
	b.lease = 6 * time.Millisecond
	w, err := b.Lock(t.Context())
	must(t, err)
	defer w.Unlock()
	time.Sleep(20 * b.lease)
	if h, _, err := b.readLock(t.Context()); err != nil || h.Beat != 0 {
		t.Errorf("the lock has been written %d more times: %v", h.Beat, err)
	}
}

func TestTheUmaskDecidesWhoMayUseAFolder(t *testing.T) {
	defer unix.Umask(unix.Umask(0))
	for _, umask := range []os.FileMode{0o002, 0o077} {
		f := Folder(t.TempDir() + "/run-1")
		unix.Umask(int(umask))
		w, err := f.Lock(t.Context())
		must(t, err)
		must(t, w.Put(t.Context(), "file", Bytes(nil)))
		for name, most := range map[string]os.FileMode{"": 0o777, lockName: 0o666, "file": 0o666} {
			if info, err := os.Stat(f.path(name)); err != nil || info.Mode().Perm() != most&^umask {
				t.Errorf("under the umask %o, %q is %v, %v", umask, name, info, err)
			}
		}
		w.Unlock()
	}
}
