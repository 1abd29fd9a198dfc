package destination

// S3 has no locks, so a bucket's is a lease in a file. Every write of that file is conditional on the
// version that the writer last read, and so of two writers that race, one is refused. A writer that finds
// the lock held marks it as *asked*. The holder reads the file every few seconds, and answers by changing it. The other
// writer takes over once it has waited a whole lease for an answer, which needs no agreement between clocks. The holder
// also reads the file before each of its writes, and so stops if it was cut off or suspended for long enough to be replaced.
//
// A holder that nobody asks writes only once an hour, because a bucket with Object Lock keeps every version of the file.
// That is enough to keep a lifecycle rule from deleting it, since no rule takes a file that is less than a day old.
//
// A lifecycle rule may move the file to tape. Its size and version can still be had. The size shows whether anybody holds
// the lock, and the holder knows it by its version. It counts as asked, so a holder that lives writes it again.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"valmont.example/kestrel/internal/util/pace"
)

// leasePeriod is how long a holder may be silent. It looks at the lock beatsInLease times as often.
const leasePeriod, beatsInLease = 30 * time.Second, 6

// leasesInRenewal is after how many leases a holder writes the lock again unasked.
const leasesInRenewal = 120

type bucketWriter struct {
	*bucket
	self     holder
	version  atomic.Value // the ETag under which the lock last named this writer
	stop     context.CancelFunc
	renewing sync.WaitGroup
}

func (b *bucket) Lock(ctx context.Context) (Writer, error) { return b.LockInTurn(ctx, Turn{}) }

func (b *bucket) LockInTurn(ctx context.Context, turn Turn) (Writer, error) {
	var exists bool
	err := whileOverloaded(ctx, func() (err error) {
		exists, err = b.client.BucketExists(ctx, b.name)
		return err
	})
	if err == nil && !exists {
		err = errors.New("there is no such bucket; create it first")
	}
	if err != nil {
		return nil, b.explain("", err)
	}
	w := &bucketWriter{bucket: b, self: thisProcess()}
	w.self.Turn = turn
	etag, err := w.awaitVacancy(ctx)
	if err == nil {
		err = w.sign(ctx, w.self, etag)
	}
	if err != nil {
		return nil, err
	}
	renewals, stop := context.WithCancel(context.WithoutCancel(ctx))
	w.stop = stop
	w.renewing.Go(func() {
		for renewed, signed := w.self, time.Now(); pace.Sleep(renewals, b.lease/beatsInLease); {
			if h, etag, err := w.ownLock(renewals); err == nil && (h.Asked || time.Since(signed) > leasesInRenewal*b.lease) {
				renewed.Beat++
				signed = time.Now()
				_ = w.sign(renewals, renewed, etag) // if the lease is lost, the next write says so
			}
		}
	})
	return w, nil
}

// awaitVacancy returns the version of a lock that nobody holds.
func (w *bucketWriter) awaitVacancy(ctx context.Context) (etag string, err error) {
	first, etag, err := w.readLock(ctx)
	if err != nil || first.Token == "" || w.self.Turn.ends(first.Turn) {
		return etag, err
	}
	if fate := w.self.fateOf(first); fate == lives {
		return "", first.busy(w.place())
	} else if fate == ended {
		return etag, nil
	}
	if !first.Asked {
		first.Asked = true
		if err := w.writeLock(ctx, first, etag); err != nil {
			return "", err
		}
	}
	const looks = 4 * beatsInLease
	for range looks {
		if !pace.Sleep(ctx, w.lease/looks) {
			return "", ctx.Err()
		}
		now, etag, err := w.readLock(ctx)
		if err != nil || now.Token == "" {
			return etag, err
		}
		if now != first {
			return "", now.busy(w.place())
		}
	}
	return etag, nil
}

func (b *bucket) place() string { return "s3://" + b.name + b.prefix }

// readLock returns the lock's holder and version. Both are empty if there is no lock.
func (b *bucket) readLock(ctx context.Context) (h holder, etag string, err error) {
	etag, err = b.get(ctx, lockName, uncached(), func(body io.Reader) error {
		text, err := io.ReadAll(io.LimitReader(body, ioBytes))
		if json.Unmarshal(text, &h) != nil { // no holder wrote this
			h = holder{}
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return holder{}, "", nil
	} else if errors.Is(err, ErrCold) {
		return b.lockOnTape(ctx)
	}
	return h, etag, err
}

// releasedLock is the text of a lock that nobody holds. That of any holder is longer.
const releasedLock = `{"beat":0}`

// lockOnTape is readLock for a lock that cannot be read. Its version stands in for the holder's token.
func (b *bucket) lockOnTape(ctx context.Context) (h holder, etag string, _ error) {
	info, err := b.stat(ctx, lockName)
	if err == nil && info.Size > int64(len(releasedLock)) {
		h = holder{Token: info.ETag, Asked: true}
	}
	return h, info.ETag, b.explain(lockName, err)
}

// ifStill makes a write depend on a file's version, which is empty if there is no file.
func ifStill(etag string) (options minio.PutObjectOptions) {
	if etag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(etag)
	}
	return options
}

// writeLock writes the lock unless it has changed from the given version.
func (b *bucket) writeLock(ctx context.Context, h holder, etag string) error {
	text, err := json.Marshal(h)
	if err == nil {
		err = b.put(ctx, lockName, Bytes(text), ifStill(etag))
	}
	if answer, ok := errors.AsType[minio.ErrorResponse](err); ok && slices.Contains([]int{http.StatusPreconditionFailed, http.StatusConflict}, answer.StatusCode) {
		if found, _, err := b.readLock(ctx); err == nil && found == h { // an earlier try took effect, though it was answered with an error
			return nil
		}
		return holder{}.busy(b.place())
	} else if ok && answer.StatusCode == http.StatusNotImplemented {
		return fmt.Errorf("the server must take conditional writes, which keep a second writer out: %w", err)
	}
	return err
}

// sign writes this writer's name into the lock, and learns the lock's new version.
func (w *bucketWriter) sign(ctx context.Context, self holder, etag string) error {
	err := w.writeLock(ctx, self, etag)
	if err == nil {
		_, _, _ = w.ownLock(ctx) // if this fails, the next look learns it
	}
	return err
}

// ownLock returns the lock and its version, if this writer still holds it.
func (w *bucketWriter) ownLock(ctx context.Context) (h holder, etag string, err error) {
	switch h, etag, err = w.readLock(ctx); {
	case err != nil:
	case h.Token == w.self.Token:
		w.version.Store(etag)
	case h.Token != w.version.Load() || etag == "":
		err = lockLost(w.place())
	}
	return h, etag, err
}

func (w *bucketWriter) replaceLock(ctx context.Context, with holder) error {
	_, etag, err := w.ownLock(ctx)
	if err != nil {
		return err
	}
	return w.writeLock(ctx, with, etag)
}

func (w *bucketWriter) Held(ctx context.Context) error {
	_, _, err := w.ownLock(ctx)
	return err
}

func (w *bucketWriter) Unlock() {
	w.stop()
	w.renewing.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), w.lease/beatsInLease)
	defer cancel()
	_ = w.replaceLock(ctx, holder{}) // otherwise the lease runs out
}

func (w *bucketWriter) KeepsVersions() bool { return w.versioned.Load() }

// overPresent makes a write depend on the version that a file has now, since a request that was given up may still arrive
// after later ones. Segments and tar files need no such care, since their names stand for their contents.
func (b *bucket) overPresent(ctx context.Context, name string) (options minio.PutObjectOptions, _ error) {
	if ending := path.Ext(name); ending == ".seg" || ending == ".tar" {
		return options, nil
	}
	found, err := b.stat(ctx, name)
	if err = b.explain(name, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return options, err
	}
	return ifStill(found.ETag), nil
}

func (w *bucketWriter) Put(ctx context.Context, name string, content func(io.Writer) error) error {
	options, err := w.overPresent(ctx, name)
	if err != nil {
		return err
	}
	if err := w.Held(ctx); err != nil {
		return err
	}
	return w.put(ctx, name, content, options)
}

func (w *bucketWriter) Remove(ctx context.Context, name string) error {
	if err := w.Held(ctx); err != nil {
		return err
	}
	return w.explain(name, w.client.RemoveObject(ctx, w.name, w.key(name), minio.RemoveObjectOptions{}))
}
