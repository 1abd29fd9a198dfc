package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// kestrel runs a command of the product against the site.
func (s *session) kestrel(ctx context.Context, args ...string) (stdout []byte, stderr string, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	var messages strings.Builder
	flags := []string{"--json", "--site", s.Site}
	if slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "--from=") }) {
		flags = flags[:1] // a copy is read with no site
	}
	cmd := exec.CommandContext(ctx, s.Binary, append(flags, args...)...)
	cmd.Stderr, cmd.WaitDelay = &messages, 5*time.Second
	stdout, err = cmd.Output()
	if err != nil {
		err = fmt.Errorf("kestrel %s: %w: %s", strings.Join(args, " "), err, strings.TrimSpace(messages.String()))
	}
	// A command that fails exits with 1. The Go runtime exits with 2 after a panic.
	if cmd.ProcessState.ExitCode() > 1 || strings.Contains(messages.String(), "goroutine ") {
		s.note(func() {
			s.site.Crashes = append(s.site.Crashes, fmt.Sprintf("kestrel %v: %v: %s", args, cmd.ProcessState, &messages))
		})
	}
	return stdout, messages.String(), err
}

// parseLines gives the objects before the first that is malformed.
func parseLines[T any](stdout []byte) (rows []T, err error) {
	for line := range bytes.Lines(stdout) {
		var row T
		if err := json.Unmarshal(line, &row); err != nil {
			return rows, fmt.Errorf("line %d of the output: %w", len(rows)+1, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// ask runs a command that must print at least one object.
func ask[T any](ctx context.Context, s *session, args ...string) ([]T, error) {
	stdout, _, err := s.kestrel(ctx, args...)
	if err != nil {
		return nil, err
	}
	rows, err := parseLines[T](stdout)
	if err == nil && len(rows) == 0 {
		err = errors.New("kestrel " + args[0] + " printed nothing")
	}
	return rows, err
}

// insist repeats a command until it succeeds.
func (s *session) insist(ctx context.Context, args ...string) bool {
	return s.await(ctx, func() error {
		_, _, err := s.kestrel(ctx, args...)
		return err
	})
}

// await repeats try until it succeeds. If patience runs out first, it records a stall.
func (s *session) await(ctx context.Context, try func() error) bool {
	// Patience runs from the end of the beam, since faults may follow each other until then.
	for deadline := time.Now().Add(s.Patience + max(0, time.Until(s.start.Add(s.For)))); ; {
		err := try()
		if err == nil {
			return true
		}
		if time.Now().After(deadline) || !sleep(ctx, 200*time.Millisecond) {
			status, _, _ := s.kestrel(ctx, "status") // only for whoever investigates
			s.Log.Warn("stalled", "err", err, "status", string(status))
			s.note(func() { s.site.Stalls = append(s.site.Stalls, err.Error()) })
			return false
		}
	}
}

// sleep reports whether ctx is still alive after d.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
