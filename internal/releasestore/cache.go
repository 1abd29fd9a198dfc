package releasestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/selection/release"
)

const (
	// keepIdleFor is how long a copy stays on the disk after its last use. It lets a node that restarts, or a menu that
	// is switched back, use the copy again. No more than maxIdle copies are kept in this way.
	keepIdleFor, maxIdle = time.Minute, 2
	// draftPrefix begins the name of a folder that is still being written.
	draftPrefix = ".draft-"
)

// CacheConfig is what a Cache needs.
type CacheConfig struct {
	// Folder belongs to the cache alone. If it is empty, the cache makes a temporary folder once it needs one, and Close removes that.
	Folder string
	Origin Origin
	// Share, if set, returns the share of one core that fetching or checking a copy may now take. It must be above 0.
	Share func() float64
	// MayRunUnconfined allows the copies to run on a kernel that cannot confine them.
	MayRunUnconfined bool
	// OnDamage, if set, is called when a copy turns out to differ from its release. The copy is then fetched again.
	OnDamage func(hash release.Hash, damage error)
}

// Cache keeps copies of releases in a local folder. It implements release.Source, and is safe for concurrent use.
//
// Each copy has a folder of its own, named HASH-N, which holds the list of its files and the files. A damaged copy is
// never mended in place, since a process may still be running from it. Nothing is synced, because a copy is verified
// whenever it is handed out.
type Cache struct {
	CacheConfig

	mu        sync.Mutex
	temporary bool
	copies    []*localCopy                   // the least recently used first
	busy      map[release.Hash]chan struct{} // for each release that is being verified or fetched; closed at the end of that
}

type localCopy struct {
	hash      release.Hash
	contents  release.Contents
	folder    string
	users     int
	damaged   bool
	idleUntil time.Time // when it is to be removed, if it has no users
}

func (l *localCopy) files() string { return filepath.Join(l.folder, filesName) }

// NewCache opens a cache. It keeps the copies that an earlier process has left in the folder, and removes everything else.
func NewCache(config CacheConfig) *Cache {
	c := &Cache{CacheConfig: config, busy: map[release.Hash]chan struct{}{}}
	entries, _ := os.ReadDir(c.Folder) // if the folder cannot be used, Fetch says so
	for _, entry := range entries {
		hash := entry.Name()[:max(strings.LastIndex(entry.Name(), "-"), 0)]
		found := &localCopy{hash: release.Hash(hash), folder: filepath.Join(c.Folder, entry.Name()), idleUntil: time.Now().Add(keepIdleFor)}
		list, err := os.ReadFile(filepath.Join(found.folder, contentsName))
		if err == nil {
			found.contents, err = release.Decode(list, found.hash)
		}
		if err == nil {
			c.copies = append(c.copies, found)
		} else {
			remove(found.folder)
		}
	}
	if len(c.copies) > 0 {
		time.AfterFunc(keepIdleFor, c.removeUnused)
	}
	return c
}

// Close removes a temporary folder. Nothing may be running from its copies any more.
func (c *Cache) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.copies = nil; c.temporary {
		remove(c.Folder)
	}
}

func remove(folder string) {
	if err := os.RemoveAll(folder); err != nil {
		slog.Warn("cannot remove a copy of a release", "error", err)
	}
}

// Fetch returns a copy of a release that has just been verified. The copy stays on the disk until its Done is called.
func (c *Cache) Fetch(ctx context.Context, hash release.Hash) (*release.Copy, error) {
	held, err := c.hold(ctx, hash)
	if err != nil {
		return nil, err
	}
	opened, err := release.OpenCopy(held.files(), held.contents)
	if err != nil {
		c.letGo(held)
		return nil, err
	}
	opened.Done, opened.MayRunUnconfined = sync.OnceFunc(func() { c.letGo(held) }), c.MayRunUnconfined || needsNoLeave(ctx, opened)
	return opened, nil
}

var wellFormedHash = regexp.MustCompile(`^(payload-)?[0-9a-f]{64}$`)

// hold returns a verified copy, which the caller must pass to letGo.
func (c *Cache) hold(ctx context.Context, hash release.Hash) (*localCopy, error) {
	if !wellFormedHash.MatchString(string(hash)) { // it becomes part of a path
		return nil, fmt.Errorf("%.80q is not the hash of a release", hash)
	}
	endTurn, err := c.awaitTurn(ctx, hash)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	if held := c.holdExisting(hash); held != nil {
		damage := newRests(c.Share).verify(ctx, held.contents, held.files())
		if damage == nil {
			return held, nil
		}
		defer c.letGo(held) // only after the download, which takes the intact files from it
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if c.locked(func() { held.damaged = true }); c.OnDamage != nil {
			c.OnDamage(hash, damage)
		}
	}
	held, err := c.download(ctx, hash)
	if err != nil {
		return nil, err
	}
	c.locked(func() { c.copies = append(c.copies, held) })
	return held, nil
}

func (c *Cache) locked(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// awaitTurn waits until no other caller is verifying or fetching a release, so that it is fetched only once.
func (c *Cache) awaitTurn(ctx context.Context, hash release.Hash) (endTurn func(), _ error) {
	for own := make(chan struct{}); ; {
		var current chan struct{}
		c.locked(func() {
			if current = c.busy[hash]; current == nil {
				c.busy[hash] = own
			}
		})
		if current == nil {
			return func() { c.locked(func() { delete(c.busy, hash) }); close(own) }, nil
		}
		select {
		case <-current:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Cache) holdExisting(hash release.Hash) *localCopy {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, existing := range c.copies {
		if existing.hash == hash && !existing.damaged {
			existing.users++
			return existing
		}
	}
	return nil
}

func (c *Cache) download(ctx context.Context, hash release.Hash) (*localCopy, error) {
	folder, err := c.newDraftFolder()
	if err != nil {
		return nil, err
	}
	defer remove(folder) // which is left only after a failure
	draft := &Draft{folder: filepath.Join(folder, filesName), nearby: c.filesByHash(), rests: newRests(c.Share)}
	if err := c.Origin(ctx, hash, draft); err != nil {
		return nil, err
	}
	if err := errors.Join(draft.finish(ctx), os.WriteFile(filepath.Join(folder, contentsName), draft.contents.Encode(), 0o444)); err != nil {
		return nil, err
	}
	name := string(hash) + "-" + strings.TrimPrefix(filepath.Base(folder), draftPrefix)
	made := &localCopy{hash: hash, contents: draft.contents, folder: filepath.Join(filepath.Dir(folder), name), users: 1}
	return made, os.Rename(folder, made.folder)
}

func (c *Cache) newDraftFolder() (_ string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Folder == "" {
		c.Folder, err = os.MkdirTemp("", "kestrel-releases-")
		c.temporary = err == nil
	} else {
		err = os.MkdirAll(c.Folder, 0o750) // a clean-up may have taken the node's whole folder
	}
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(c.Folder, draftPrefix)
}

func (c *Cache) filesByHash() map[release.Hash]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	places := map[release.Hash]string{}
	for _, existing := range c.copies {
		for _, f := range existing.contents {
			places[f.Hash] = filepath.Join(existing.files(), f.Path)
		}
	}
	return places
}

// letGo ends one use of a copy.
func (c *Cache) letGo(held *localCopy) {
	c.locked(func() {
		held.users--
		held.idleUntil = time.Now().Add(keepIdleFor)
		slices.SortStableFunc(c.copies, func(a, b *localCopy) int { return a.idleUntil.Compare(b.idleUntil) })
	})
	c.removeUnused()
	time.AfterFunc(keepIdleFor, c.removeUnused)
}

// removeUnused removes the copies without users that are damaged, have been idle for too long, or are too many.
func (c *Cache) removeUnused() {
	var unused []*localCopy
	c.locked(func() {
		idle := 0
		for _, existing := range slices.Backward(c.copies) {
			switch {
			case existing.users > 0:
			case existing.damaged || idle == maxIdle || !time.Now().Before(existing.idleUntil):
				unused = append(unused, existing)
			default:
				idle++
			}
		}
		c.copies = slices.DeleteFunc(c.copies, func(existing *localCopy) bool { return slices.Contains(unused, existing) })
	})
	for _, gone := range unused {
		remove(gone.folder)
	}
}
