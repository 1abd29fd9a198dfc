package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"valmont.example/kestrel-checker/record"
)

// This file has the further clients that Config.Probes adds to a check.

// These folders keep the files that were exported while the run could still change.
const (
	followedExport = "export-followed"
	earlyExport    = "export-early"
)

// startProbes starts the clients that work beside the beam. They end with ctx.
func (s *session) startProbes(ctx context.Context, group *sync.WaitGroup) {
	group.Go(func() { s.followExports(ctx) })
	for _, n := range withRole(s.nodes, "control") {
		group.Go(func() { s.watchHistory(ctx, n) })
	}
}

// followExports follows one run after another with `export --follow`, which it kills and restarts every few seconds.
func (s *session) followExports(ctx context.Context) {
	for next := 0; sleep(ctx, pollEvery); {
		var runs []record.Run
		r := s.newestRun()
		s.note(func() { runs = r.Runs() })
		if next >= len(runs) {
			continue
		}
		briefly, cancel := context.WithTimeout(ctx, time.Second+rand.N(4*time.Second))
		_, _, err := s.kestrel(briefly, "export", "--format=raw", "--follow", fmt.Sprint("--run=", runs[next].Run), "--out", filepath.Join(s.Dir, followedExport))
		cancel()
		if err == nil {
			next++
		}
	}
}

// readAccounts reads the live time of a scope's runs, and has the product audit them.
func (s *session) readAccounts(ctx context.Context, sc scope) {
	parts := s.parts(sc)
	s.poll(ctx, "lumi", sc, parts, parseLumi, func(p part) []string { return []string{"lumi", p.flag()} })
	s.poll(ctx, "audit", sc, parts, parseAudit, func(p part) []string { return []string{"audit", p.flag()} })
}

// resumeExports returns to the folders that were exported earlier, as a physicist would. It asks `lumi` whether their
// files are current, brings them up to date, and asks again.
func (s *session) resumeExports(ctx context.Context, sc scope) {
	for _, name := range []string{followedExport, earlyExport} {
		folder, parts := filepath.Join(s.Dir, name), s.parts(sc)
		if _, err := os.Stat(folder); err != nil {
			continue
		}
		lumi := func(p part) []string { return []string{"lumi", p.flag(), "--exported", folder} }
		s.poll(ctx, "lumi_of_old_files", sc, parts, filesIn(folder), lumi)
		s.poll(ctx, "export", sc, parts, filesIn(folder), onBlocks("export", "--format=raw", "--out", folder))
		s.poll(ctx, "lumi", sc, parts, parseLumi, lumi)
	}
}

// relist deletes the manifest of a finished transfer, and has the same command write it again.
func (s *session) relist(ctx context.Context, r *run, folder string, transfer []string) error {
	if err := os.Remove(filepath.Join(folder, "manifest.json")); err != nil {
		return err
	}
	if !s.insist(ctx, transfer...) {
		return nil
	}
	manifest, err := readTransfer(folder)
	s.note(func() { r.Relisted = manifest })
	return err
}

// awaitHealth reads the status until it shows no trouble, or the site has had its time to heal.
func (s *session) awaitHealth(ctx context.Context) {
	for due := time.Now().Add(record.HealsWithin); ; {
		last := time.Now().After(due)
		healthy := s.readBanner(ctx) == nil && len(s.site.Banners[len(s.site.Banners)-1].Troubles()) == 0
		if healthy || last || !sleep(ctx, pollEvery) {
			return
		}
	}
}
