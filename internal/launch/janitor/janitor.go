// Package janitor cleans up after `kestrel up` or a fill, however it ends.
//
// A process cannot clean up after its own SIGKILL, so a second process does. The first tells the second, through a
// pipe, of everything that would need cleaning up. The kernel closes that pipe when the first process is gone.
package janitor

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/launch/firewall"
	"valmont.example/kestrel/internal/launch/supervise"
)

// Command is the hidden subcommand that calls Run.
const Command = "janitor"

// Item is one thing to clean up. Set one field.
type Item struct {
	Group  int    `json:"group,omitempty"`  // a process group to kill
	Boards string `json:"boards,omitempty"` // a readout's folder, whose board program is to be killed
	Table  string `json:"table,omitempty"`  // a firewall table to delete
	Folder string `json:"folder,omitempty"` // a folder to remove
}

type message struct {
	Item
	Owed bool `json:"owed"`
}

// Janitor is the first process's end of the pipe. It is safe for concurrent use.
type Janitor struct {
	cmd  *exec.Cmd
	mu   sync.Mutex
	pipe io.WriteCloser
}

// Start runs the program at path as a janitor, in a session of its own, out of
// reach of signals to the caller's process group.
func Start(path string) (*Janitor, error) {
	cmd := exec.Command(path, Command)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &Janitor{cmd: cmd, pipe: pipe}, cmd.Start()
}

// Set says whether the item is to be cleaned up at the end.
func (j *Janitor) Set(item Item, owed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	_ = json.NewEncoder(j.pipe).Encode(message{item, owed}) // Close reports a dead janitor
}

// Close has the janitor clean up now, and waits for it.
func (j *Janitor) Close() error {
	return errors.Join(j.pipe.Close(), j.cmd.Wait())
}

// Run is the janitor: it reads until the pipe closes, then cleans up.
func Run(pipe io.Reader) error {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	owed := map[Item]struct{}{}
	for decoder := json.NewDecoder(pipe); ; {
		var m message
		if decoder.Decode(&m) != nil {
			break
		}
		if delete(owed, m.Item); m.Owed {
			owed[m.Item] = struct{}{}
		}
	}
	var err error
	var boards supervise.Detached
	for item := range owed {
		if item.Group > 1 {
			_ = syscall.Kill(-item.Group, syscall.SIGKILL) // it may be gone already
		}
		if item.Boards != "" {
			boards.Add(item.Boards)
		}
		if item.Table != "" {
			err = errors.Join(err, firewall.New(item.Table).Remove())
		}
	}
	boards.Kill()
	for item := range owed {
		if item.Folder != "" {
			err = errors.Join(err, remove(item.Folder))
		}
	}
	return err
}

// remove tries again, since a dying process may still create a file.
func remove(folder string) (err error) {
	for range 10 {
		if err = os.RemoveAll(folder); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}
