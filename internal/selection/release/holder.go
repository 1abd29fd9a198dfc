package release

// A release may have more files than Linux lets one process map. A further process of this program then holds the rest.

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

const holderVariable = "KESTREL_HOLDER"

// holder is the other end of [Main]. The process gets a holding, and then any number of requests to check it. It answers
// each of those messages with a finding. Both ends are the same executable, so the messages need no version.
type holder struct {
	cmd      *exec.Cmd
	requests *gob.Encoder
	findings *gob.Decoder
}

type holding struct {
	Folder   string
	Contents Contents
}

type finding struct {
	Problem string
	Changed bool
}

// Main must be called first in main, and in TestMain, by any program that holds copies. It returns at once, unless this
// package has started this process.
func Main() {
	if os.Getenv(holderVariable) == "" {
		return
	}
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP) // they go to the whole group; it ends with its input
	requests, findings := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var h holding
	if requests.Decode(&h) != nil {
		os.Exit(1)
	}
	c := &Copy{Folder: h.Folder, Contents: h.Contents}
	_, err := c.Hold(context.Background())
	for err == nil && findings.Encode(finding{}) == nil && requests.Decode(new(bool)) == nil {
		err = c.StillUntouched()
	}
	if err != nil {
		_ = findings.Encode(finding{err.Error(), errors.Is(err, ErrChanged)}) // its end is noticed anyway
	}
	os.Exit(0)
}

func startHolder(ctx context.Context, folder string, files Contents) (*holder, error) {
	cmd := exec.Command("/proc/self/exe")
	cmd.Args, cmd.Env = []string{os.Args[0], "(holding a release)"}, append(os.Environ(), holderVariable+"=1")
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, fmt.Errorf("cannot start a process to hold the files of %s: %w", folder, err)
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	h := &holder{cmd, gob.NewEncoder(in), gob.NewDecoder(out)}
	if err := h.ask(holding{folder, files}); err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (h *holder) ask(request any) error {
	var f finding
	err := h.requests.Encode(request)
	if err == nil {
		err = h.findings.Decode(&f)
	}
	switch {
	case err != nil:
		return fmt.Errorf("the process that holds some of a release's files has ended: %v", err)
	case f.Changed:
		return changedError(f.Problem)
	case f.Problem != "":
		return errors.New(f.Problem)
	}
	return nil
}

// changedError is an ErrChanged that another process has found.
type changedError string

func (e changedError) Error() string { return string(e) }
func (changedError) Unwrap() error   { return ErrChanged }

func (h *holder) close() { _, _ = h.cmd.Process.Kill(), h.cmd.Wait() } // they fail only because it ends
