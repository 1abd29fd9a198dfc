package engine

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/selection/boundary"
)

func TestAForkThatNeverSaysHelloIsGivenUp(t *testing.T) {
	t.Parallel()
	socket, program, err := newSocket()
	if err != nil {
		t.Fatal(err)
	}
	defer closeFiles(program)
	// The command is answered but never read, so the fork's socket stays open and silent.
	if _, err := program.Write([]byte{boundary.Done}); err != nil {
		t.Fatal(err)
	}
	life, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	parent := &process{socket: socket, exited: make(chan struct{})}
	if _, err := parent.fork(life, copyLimit); !errors.Is(err, os.ErrDeadlineExceeded) || life.Err() != nil {
		t.Errorf("the fork ended with %v, and its engine with %v", err, life.Err())
	}
}
