package mover

// The hook is a program that the site file names. It is run for each finished file, so that a catalogue can register it.
// Control records the blocks for which it has succeeded, a moment later. So it runs at least once for each file, and
// again for the last few if a mover dies.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// hookTimeout is how long one call of the hook may take, and hooksAtOnce how many calls one job makes at a time.
	hookTimeout = time.Minute
	hooksAtOnce = 4
	// hookOutputBytes is how much of the end of a failed call's output goes into the error.
	hookOutputBytes = 300
)

// announcement is what the hook reads from its standard input.
type announcement struct {
	// Kind is "archive", "parquet" or "root" for a block's file, and otherwise "release", "payload" or "manifest".
	Kind   string  `json:"kind"`
	URL    string  `json:"url"`
	File   string  `json:"file"`
	Run    ids.Run `json:"run"`
	Stream string  `json:"stream,omitempty"`
	// Entry is the manifest's entry for a block's file.
	*manifest.Entry
}

// hook calls the site's program for the files of one attempt of a job. The turn's mutex guards its fields.
type hook struct {
	job  *job
	news pace.WakeUp

	manifest manifest.Manifest // the latest
	// announced has the checksum of each file for which this attempt's call has succeeded, by block.
	announced map[uint64]string
	failure   error
}

func newHook(j *job) *hook {
	return &hook{job: j, news: pace.NewWakeUp(), announced: map[uint64]string{}}
}

// take notes a new manifest. The caller holds the turn's mutex.
func (h *hook) take(m manifest.Manifest) {
	h.manifest = m
	h.news.Ask()
}

// accompany runs a transfer, and meanwhile announces the files that its manifests list. A hook that fails never holds
// up the transfer. The manifest itself is announced last, and only if all else has succeeded.
func (h *hook) accompany(ctx context.Context, copyRun func() error) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	following, stopFollowing := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var failingSince time.Time
		for h.news.Await(following) && following.Err() == nil {
			before := len(h.announced)
			err := h.announceBlocks(ctx)
			if err == nil || len(h.announced) > before { // refused files must not make new ones wait ever longer
				failingSince = time.Time{}
			}
			if err == nil {
				continue
			}
			failingSince = cmp.Or(failingSince, time.Now())
			pace.Sleep(following, restAfterFailing(failingSince))
			h.news.Ask()
		}
	}()
	err := copyRun()
	if err != nil { // a hook that hangs must not keep the next attempt waiting for every file
		defer time.AfterFunc(hookTimeout, giveUp).Stop()
	}
	stopFollowing()
	<-stopped
	refused := h.announceBlocks(ctx)
	if err != nil {
		return err
	} else if err := cmp.Or(refused, h.announceReleases(ctx)); err != nil {
		return err
	}
	return h.call(ctx, announcement{Kind: "manifest", File: destination.ManifestName})
}

// due returns the entries whose files have yet to be announced. Control's record does not say which revision of a block
// was announced, so it is not relied on for a block that has been revised.
func (h *hook) due() (entries []manifest.Entry) {
	h.job.turn.mu.Lock()
	defer h.job.turn.mu.Unlock()
	for _, e := range h.manifest.Blocks {
		sum, inThisAttempt := h.announced[e.Block]
		done := h.job.has.Announced.Has(e.Block) && (sum == e.SHA256 || !inThisAttempt && e.Revision == 0)
		if e.File != "" && !done {
			e.Record = nil
			entries = append(entries, e)
		}
	}
	return entries
}

// announceBlocks calls the hook for each block's file that is due.
func (h *hook) announceBlocks(ctx context.Context) error {
	j := h.job
	var files []announcement
	for _, e := range h.due() {
		files = append(files, announcement{Kind: cmp.Or(j.to.Format, "archive"), File: e.File, Entry: &e})
	}
	err := h.announce(ctx, files, func(a announcement) {
		if h.announced[a.Block] = a.SHA256; !j.has.Announced.Has(a.Block) {
			j.has.Announced = with(j.has.Announced, a.Block)
			j.progressed()
		}
	})
	j.turn.locked(func() { h.failure = err })
	return err
}

// announceReleases calls the hook for the releases and payloads that the job has yet to announce. A run can have thousands.
func (h *hook) announceReleases(ctx context.Context) error {
	j := h.job
	var files []announcement
	j.turn.locked(func() {
		for _, name := range slices.Sorted(maps.Values(h.manifest.Releases)) {
			if kind, _, _ := strings.Cut(name, "-"); !j.releasesAnnounced[name] {
				files = append(files, announcement{Kind: kind, File: name})
			}
		}
	})
	return h.announce(ctx, files, func(a announcement) {
		j.releasesAnnounced[a.File] = true
		j.progressed()
	})
}

// announce calls the hook for some files, and accepted for each success, with the turn's mutex held.
//
// Files that the catalogue refuses must not keep back the others, but a catalogue that is down must not be asked about
// every file again and again. So each file gets its first call, the files that have failed least come next, and a round
// ends once several in a row have failed again.
func (h *hook) announce(ctx context.Context, files []announcement, accepted func(announcement)) error {
	j, repeated := h.job, 0
	j.turn.locked(func() {
		slices.SortStableFunc(files, func(a, b announcement) int { return j.refusals[a.File] - j.refusals[b.File] })
	})
	var calls errgroup.Group
	calls.SetLimit(hooksAtOnce)
	for _, a := range files {
		var giveUp bool
		if j.turn.locked(func() { giveUp = repeated > hooksAtOnce }); giveUp {
			break
		}
		calls.Go(func() error {
			err := h.call(ctx, a)
			j.turn.mu.Lock()
			defer j.turn.mu.Unlock()
			if err == nil {
				repeated = 0
				delete(j.refusals, a.File)
				accepted(a)
			} else if h.failure, j.refusals[a.File] = err, j.refusals[a.File]+1; j.refusals[a.File] > 1 {
				repeated++
			}
			return err
		})
	}
	return calls.Wait()
}

// call runs the hook for one file.
func (h *hook) call(ctx context.Context, a announcement) error {
	j := h.job
	if err := j.confirmLately(ctx); err != nil { // a successor may have replaced the file, and announced its own
		return err
	}
	location, err := url.JoinPath(j.folderURL(), a.File)
	if err != nil {
		return err
	}
	a.URL, a.Run, a.Stream = location, j.number, j.to.Stream
	input, err := json.Marshal(a)
	if err != nil {
		return err
	}
	if err := runProgram(ctx, slices.Concat(j.turn.policy.OnFile, []string{a.URL}), append(input, '\n'), hookTimeout); err != nil {
		return fmt.Errorf("the hook failed for %s: %w", a.File, err)
	}
	return nil
}

// runProgram runs a program, and kills it with all its children if it takes too long.
func runProgram(ctx context.Context, args []string, input []byte, limit time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("it took more than %v", limit))
	defer cancel()
	var output tail
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), &output, &output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second // for a child that it leaves behind with its output open
	err := cmd.Run()
	if err == nil || cmd.ProcessState != nil && cmd.ProcessState.Success() {
		return nil
	}
	if err = cmp.Or(context.Cause(ctx), err); len(output) == 0 {
		return err
	}
	return fmt.Errorf("%w: %s", err, strings.Join(strings.Fields(string(output)), " "))
}

// tail is a writer that keeps only the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = slices.Delete(*t, 0, max(len(*t)-hookOutputBytes, 0))
	return len(p), nil
}
