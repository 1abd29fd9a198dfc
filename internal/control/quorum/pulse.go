package quorum

// etcd does not notice that its disk hangs or crawls. So a member times a small synced write of its own, and tells the others.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	pulseFile  = "sync-probe"
	pulsePause = time.Second
	// pulseWindow is how many writes a disk is judged by.
	pulseWindow = 9
	// hungAfter is how long a disk may take no write before its member counts as silent.
	hungAfter = 5 * time.Second
	// A disk crawls if most of its writes take slowSync, and slowFactor times as long as the slowest of another disk.
	slowSync, slowFactor = 50 * time.Millisecond, 4
)

// pulse is how a member's disk has lately taken writes.
type pulse struct {
	mu       sync.Mutex
	took     []time.Duration // the last writes
	dueSince time.Time       // when the first write since the last successful one began, or zero
}

// keepTaking writes to a file in dir until ctx ends.
func (p *pulse) keepTaking(ctx context.Context, dir string, sync func(*os.File) error) {
	var file *os.File
	defer func() { _ = file.Close() }() // its contents mean nothing
	for ok := true; ok; ok = pace.Sleep(ctx, pulsePause) {
		began := p.begin()
		if file == nil && os.MkdirAll(dir, 0o750) == nil {
			file, _ = os.OpenFile(filepath.Join(dir, pulseFile), os.O_WRONLY|os.O_CREATE, 0o600) // if not, the write fails
		}
		if _, err := file.WriteAt([]byte{0}, 0); errors.Join(err, sync(file)) == nil {
			p.note(time.Since(began))
		} else {
			_, file = file.Close(), nil
		}
	}
}

func (p *pulse) begin() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dueSince.IsZero() {
		p.dueSince = time.Now()
	}
	return time.Now()
}

func (p *pulse) note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.took, p.dueSince = append(p.took[max(len(p.took)+1-pulseWindow, 0):], took), time.Time{}
}

// stopped reports whether the disk has long taken no write.
func (p *pulse) stopped() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.dueSince.IsZero() && time.Since(p.dueSince) > hungAfter
}

// times returns how long the last writes took. Both are 0 until there have been enough to tell.
func (p *pulse) times() (median, slowest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.took) < pulseWindow {
		return 0, 0
	}
	sorted := slices.Sorted(slices.Values(p.took))
	if slowest = sorted[pulseWindow-1]; !p.dueSince.IsZero() {
		slowest = max(slowest, time.Since(p.dueSince))
	}
	return sorted[pulseWindow/2], slowest
}
