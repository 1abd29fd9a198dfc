package freeing

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// claimWatch is how long a destination's rules are watched after a claim.
const claimWatch = 10 * time.Minute

// Claims checks claims, which their callers repeat until the blocks are freed. It watches each destination in between,
// so that a repeat writes no file again. It is safe for concurrent use.
type Claims struct {
	life    context.Context
	mu      sync.Mutex
	watches map[string]*watch // by the destination's URL
}

type watch struct {
	destination.Witness
	end *time.Timer
}

// NewClaims returns Claims whose watches end with ctx at the latest.
func NewClaims(ctx context.Context) *Claims { return &Claims{life: ctx, watches: map[string]*watch{}} }

// witnessOf returns the witness of a folder's destination, and prolongs its watch.
func (cl *Claims) witnessOf(home *verify.Folder) *destination.Witness {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	to, at := home.To, home.At
	if w := cl.watches[to]; w != nil && w.end.Stop() {
		w.end.Reset(claimWatch)
		return &w.Witness
	}
	ctx, cancel := context.WithCancel(cl.life)
	w := new(watch)
	w.end = time.AfterFunc(claimWatch, func() {
		cancel()
		cl.mu.Lock()
		defer cl.mu.Unlock()
		if cl.watches[to] == w {
			delete(cl.watches, to)
		}
	})
	cl.watches[to] = w
	go w.WatchUntilDone(ctx, at)
	return &w.Witness
}

// Check checks somebody else's word that some blocks of c.Run have been copied out of the site, and fails unless a
// transfer would free them there. It ignores c.To.
func (cl *Claims) Check(ctx context.Context, c verify.Config, claims map[uint64]model.Freed) error {
	var numbers ids.Set
	for number := range claims {
		numbers.Add(ids.One(number))
	}
	byFolder, found := map[string][]model.Block{}, 0
	for _, blocks := range numbers {
		err := c.Reader.EachBlock(ctx, archive.Query{Run: c.Run, Blocks: blocks}, func(b model.Block) error {
			if found++; b.Freed == nil || *b.Freed != claims[b.Block] {
				byFolder[claims[b.Block].URL] = append(byFolder[claims[b.Block].URL], b)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if found < len(claims) {
		return fmt.Errorf("run %d lacks some of these blocks", c.Run)
	}
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		if err := cl.checkOn(ctx, c, folder, byFolder[folder], claims); err != nil {
			return err
		}
	}
	return nil
}

func (cl *Claims) checkOn(ctx context.Context, c verify.Config, folder string, blocks []model.Block, claims map[uint64]model.Freed) error {
	to, err := url.Parse(folder)
	if err != nil || path.Base(to.Path) != manifest.FolderName(c.Run) {
		return fmt.Errorf("a block's URL must be that of a folder named %s", manifest.FolderName(c.Run))
	}
	to.Path = path.Dir(path.Clean(to.Path))
	c.To = to.String()
	home, err := verify.Open(ctx, c)
	if err != nil {
		return err
	}
	f, err := New(ctx, nil, home)
	if err != nil {
		return err
	}
	if _, err := manifest.Read(ctx, home.At); err != nil { // a Freer would call that a loss
		return err
	}
	f.witness = cl.witnessOf(home)
	proofs, err := f.Check(ctx, blocks)
	if err != nil {
		return err
	}
	for _, b := range blocks {
		if claim, proof := claims[b.Block], proofs[b.Block]; claim.Segment != proof.Segment || claim.SHA256 != proof.SHA256 {
			return fmt.Errorf("the file of block %d in %s is %s, with the checksum %s", b.Block, home.URL(), manifest.SiteFile(b), proof.SHA256)
		}
	}
	return nil
}
