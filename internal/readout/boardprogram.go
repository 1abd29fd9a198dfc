package readout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/site/signalsums"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// A board program that keeps exiting is restarted after pauses that double from programCheck up to
	// programLastPause.
	programCheck     = 100 * time.Millisecond
	programLastPause = 5 * time.Second
	// A failure is forgotten once the restarted program has outlived the failed one by programSettles.
	programSettles = 2 * time.Second
	// A start is refused, and no longer waits, once a program has been refused or has attached no further board for
	// attachPatience.
	attachPatience = 10 * time.Second
	// lastWordsBytes is how much of a failed program's output is shown to the user.
	lastWordsBytes = 400
)

// boardProgram keeps the site's board program running, and knows whether a run could start with it.
type boardProgram struct {
	node.Env
	feeders *feed.Server

	mu        sync.Mutex
	started   time.Time // zero while no program is known to run with the site's settings
	hindrance *model.Obstacle
	// failedAfter is how long the program ran before it last failed. The failure is reported until the restarted
	// program has attached, or has run for longer than that.
	failedAfter time.Duration
	// fedBoards is how many boards have been attached since fedSince.
	fedBoards uint64
	fedSince  time.Time
}

// command returns the site's board program, or else the command for this binary's synthetic detector.
func (p *boardProgram) command() ([]string, error) {
	if !p.Site.Synthetic() {
		return p.Site.BoardProgram, nil
	}
	self, err := os.Executable()
	return []string{self, "detector", "--owned", "--index", strconv.Itoa(p.Node.Index), "--site", p.Site.Path, "--dir", p.Site.Dir}, err
}

// settings returns the environment variables that the program is started with.
func (p *boardProgram) settings() map[string]string {
	program := strings.Join(p.Site.BoardProgram, " ")
	if p.Site.Synthetic() {
		program = "kestrel detector"
		if signalsums.Needed(p.Site.ScenarioText) { // an earlier one outlives an upgrade, and would play the files that it first read
			program += ", which checks its signal files"
		}
	}
	return map[string]string{
		"KESTREL_READOUT": fmt.Sprint(p.Node.Index), "KESTREL_FIRST_BOARD": fmt.Sprint(p.Node.FirstBoard), "KESTREL_BOARDS": fmt.Sprint(p.Node.Boards),
		ringBytesVariable: fmt.Sprint(p.Site.MemoryBytes(p.Node)), "KESTREL_BOARD_PROGRAM": program,
	}
}

func (p *boardProgram) note(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// obstacle says why the boards could not take a run, or returns nil if they could.
func (p *boardProgram) obstacle(masked parcel.Set) *model.Obstacle {
	p.mu.Lock()
	defer p.mu.Unlock()
	var age time.Duration
	if !p.started.IsZero() {
		age = time.Since(p.started)
	}
	fed, refusal := p.feeders.Fed()
	if fed.Len() != p.fedBoards {
		p.fedBoards, p.fedSince = fed.Len(), time.Now()
	}
	if age > 0 && (len(fed) > 0 || !p.Site.Synthetic() && age > p.failedAfter+programSettles) {
		p.hindrance = nil
	}
	unfed := -1
	for board := p.Node.FirstBoard + p.Node.Boards - 1; board >= p.Node.FirstBoard; board-- {
		if !fed.Has(uint64(board)) && !masked.Has(board) {
			unfed = board
		}
	}
	switch {
	case p.hindrance != nil || unfed < 0:
		return p.hindrance
	case refusal != nil:
		return &model.Obstacle{Cause: fmt.Sprintf("its feeder is refused: %v", refusal), Lasting: age > attachPatience}
	case !p.Site.Synthetic() && len(p.Site.BoardProgram) == 0:
		return nil
	case len(fed) > 0:
		return &model.Obstacle{Lasting: time.Since(p.fedSince) > attachPatience, Cause: fmt.Sprintf(
			"its board program feeds %d of its %d boards, and not board %d: correct the program, or mask what it lacks", fed.Len(), p.Node.Boards, unfed)}
	case !p.Site.Synthetic() && age > 0 && p.feeders.KnockedSince(p.started):
		return nil
	}
	return &model.Obstacle{Cause: "its board program is starting, and has attached no board yet"}
}

// keep starts the command whenever it is not running, until ctx ends, and then leaves it running. inRun reports whether
// the readout may still need the events in the program's ring.
func (p *boardProgram) keep(ctx context.Context, command []string, inRun func() bool) {
	p.endFormer(ctx, inRun)
	p.replaceOutdated(ctx, inRun)
	for pause := programCheck; len(command) > 0 && ctx.Err() == nil; pace.Sleep(ctx, pause) {
		began := time.Now()
		err := p.run(ctx, command)
		if errors.Is(err, unix.EWOULDBLOCK) || time.Since(began) > programLastPause {
			pause = programCheck / 2
		}
		if pause = min(2*pause, programLastPause); errors.Is(err, unix.EWOULDBLOCK) || ctx.Err() != nil {
			continue
		}
		if p.note(func() { p.started = time.Time{} }); err == nil {
			continue
		}
		p.Log.Error("the board program has failed", "program", command[0], "error", err, "output", filepath.Join(p.Dir, boardLogName))
		exit, ran := errors.AsType[*exec.ExitError](err)
		failure := &model.Obstacle{Cause: fmt.Sprintf("its board program has failed: %v", err), Lasting: !ran || exit.Exited()} // a program that was killed by a signal has not refused its settings
		p.note(func() { p.hindrance, p.failedAfter = failure, min(time.Since(began), programLastPause) })
	}
}

// lock opens the readout's folder and locks it. The board program inherits the lock, so EWOULDBLOCK tells a restarted
// readout that the program is still running.
func (p *boardProgram) lock() (*os.File, error) {
	folder, err := os.Open(p.Dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

// run starts the program, and waits until it exits or ctx ends. The error includes the program's last output.
func (p *boardProgram) run(ctx context.Context, command []string) error {
	p.note(func() {
		if p.started.IsZero() {
			p.started = time.Now()
		}
	})
	folder, err := p.lock()
	if err != nil {
		return err
	}
	defer func() { _ = folder.Close() }() // only read
	cmd := exec.Command(command[0], command[1:]...)
	// In a group of its own it outlives the readout. A session of its own would also make it a scheduling group, and
	// hundreds of those hide the nodes' load from the kernel's balancer (journal/tipping-over.md).
	cmd.Dir, cmd.ExtraFiles, cmd.SysProcAttr = p.Dir, []*os.File{folder}, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = cmd.Environ()
	for name, value := range p.settings() {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	// If the log cannot be opened, as on a full disk, the program runs without one.
	log, err := os.OpenFile(filepath.Join(p.Dir, boardLogName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o640)
	if err == nil {
		defer func() { _ = log.Close() }() // the program has its own descriptor
		cmd.Stdout, cmd.Stderr = log, log
	}
	before, _ := log.Seek(0, io.SeekEnd) // with no log there are no last words
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case <-ctx.Done():
		return nil
	case err = <-ended:
	}
	if words := lastWords(log, before); err != nil && words != "" {
		return fmt.Errorf("%w: %s", err, words)
	}
	return err
}

// lastWords returns the last few lines that a log has after an offset, joined into one line.
func lastWords(log *os.File, from int64) string {
	end, _ := log.Seek(0, io.SeekEnd)
	if end < from { // the log has been emptied meanwhile
		from = 0
	}
	text := make([]byte, min(max(end-from, 0), lastWordsBytes))
	n, _ := log.ReadAt(text, end-int64(len(text)))
	words := strings.TrimSpace(string(text[:n]))
	if _, whole, found := strings.Cut(words, "\n"); found && end-from > lastWordsBytes {
		words = whole
	}
	return strings.ToValidUTF8(strings.ReplaceAll(words, "\n", "; "), "")
}
