// Package profiler takes one CPU profile of a process and of the children that work for it.
// They all run the same executable, so their samples merge.
package profiler

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sys/unix"
)

// patience is how long a child may take to hand in its profile. One that hangs never does.
const patience = 3 * time.Second

// state is global, because the runtime has only one profiler for the process.
var state = struct {
	sync.Mutex
	helpers map[*Helper]bool
	taking  bool
	parts   [][]byte // from children that have been closed
}{helpers: map[*Helper]bool{}}

// Helper is the parent's end of a child that calls Obey.
type Helper struct {
	socket  *os.File
	replies *gob.Decoder
}

// The orders that a child gets.
const (
	start byte = iota
	stop
)

// NewHelper returns the file that the child is to get, and that the caller must close. If a profile is being taken, the child joins it.
func NewHelper() (_ *Helper, childsEnd *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	h := &Helper{socket: os.NewFile(uintptr(ends[0]), "profiler")}
	h.replies = gob.NewDecoder(h.socket)
	state.Lock()
	defer state.Unlock()
	if state.helpers[h] = true; state.taking {
		h.order(start)
	}
	return h, os.NewFile(uintptr(ends[1]), "profiler"), nil
}

func (h *Helper) order(what byte) { _, _ = h.socket.Write([]byte{what}) } // it fails only if the child is dead

// collect adds the child's part to the profile. A child that gives none takes no further part, since its reply could come late.
func (h *Helper) collect(deadline time.Time) {
	var part []byte
	if errors.Join(h.socket.SetReadDeadline(deadline), h.replies.Decode(&part)) != nil {
		delete(state.helpers, h)
	}
	state.parts = append(state.parts, part)
}

// Close keeps the child's part of any profile that is being taken. h may be nil, or closed already.
func (h *Helper) Close() {
	if h == nil {
		return
	}
	state.Lock()
	defer state.Unlock()
	if state.taking && state.helpers[h] {
		h.order(stop)
		h.collect(time.Now().Add(patience))
	}
	delete(state.helpers, h)
	_ = h.socket.Close() // it holds nothing
}

// Obey is the child's side. It returns when the parent closes its Helper.
func Obey(socket *os.File) {
	var part bytes.Buffer
	replies := gob.NewEncoder(socket)
	for order := []byte{0}; ; {
		if _, err := socket.Read(order); err != nil {
			return
		}
		if order[0] == start {
			part.Reset()
			_ = pprof.StartCPUProfile(&part) // the part then stays empty
			continue
		}
		if pprof.StopCPUProfile(); replies.Encode(part.Bytes()) != nil {
			return
		}
	}
}

// Start begins a profile, and fails if one is already being taken. The function finish ends the profile and writes it.
// Each sample has the label "process", with the value "node" or "child". The samples of a child that died are lost.
func Start() (finish func(io.Writer) error, err error) {
	state.Lock()
	defer state.Unlock()
	var own bytes.Buffer
	if err := pprof.StartCPUProfile(&own); err != nil {
		return nil, err
	}
	state.taking = true
	for h := range state.helpers {
		h.order(start)
	}
	return func(to io.Writer) error {
		state.Lock()
		defer state.Unlock()
		for h := range state.helpers {
			h.order(stop)
		}
		pprof.StopCPUProfile()
		deadline := time.Now().Add(patience)
		for h := range state.helpers {
			if time.Until(deadline) < patience/10 { // one child that hangs must not cost the others' parts
				deadline = time.Now().Add(patience / 10)
			}
			h.collect(deadline)
		}
		parts := state.parts
		state.taking, state.parts = false, nil
		whole, err := merge(own.Bytes(), parts)
		if err != nil {
			return err
		}
		return whole.Write(to)
	}, nil
}

func merge(own []byte, children [][]byte) (*profile.Profile, error) {
	whole, err := profile.ParseData(own)
	if err != nil {
		return nil, err
	}
	whole.SetLabel("process", []string{"node"})
	all := []*profile.Profile{whole}
	for _, data := range children {
		if part, err := profile.ParseData(data); err == nil {
			part.SetLabel("process", []string{"child"})
			part.DurationNanos = 0 // Merge adds them up
			all = append(all, part)
		}
	}
	return profile.Merge(all)
}
