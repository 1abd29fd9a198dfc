package engine

// An instance gets its payloads in the file of its SetUp command. A payload can have a gigabyte, so an engine makes that
// file only once, in shared memory, and all its processes map the same file.

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/release"
)

// loadPayloads makes the set-up file of each instance that reads conditions.
func (e *Engine) loadPayloads() error {
	e.setUpFiles = make([]*os.File, len(e.instances))
	for number, instance := range e.instances {
		if len(instance.Conditions) == 0 {
			continue
		}
		file, err := e.newSetUpFile(instance)
		if err != nil {
			return err
		}
		e.setUpFiles[number] = file
	}
	return nil
}

// setUpFile returns the file of an instance's SetUp command, which the caller must close. Each caller gets its own
// position in a file that is shared.
func (e *Engine) setUpFile(number int) (file *os.File, err error) {
	if e.setUpFiles[number] == nil {
		return e.newSetUpFile(e.instances[number])
	}
	shared, err := e.setUpFiles[number].SyscallConn() // the engine may be closing the file
	if err != nil {
		return nil, err
	}
	closed := shared.Control(func(fd uintptr) { file, err = os.Open(fmt.Sprintf("/proc/self/fd/%d", fd)) })
	return file, errors.Join(closed, err)
}

// newSetUpFile writes an instance's records, and seals them so that no process can change them for the others.
func (e *Engine) newSetUpFile(instance *boundary.Instance) (*os.File, error) {
	fd, err := unix.MemfdCreate("kestrel-instance", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("make shared memory: %w", err)
	}
	file := os.NewFile(uintptr(fd), "instance")
	if err = e.writeRecords(io.NewOffsetWriter(file, 0), instance); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		closeFiles(file)
		return nil, err
	}
	// Before Linux 6.7, a sealed file can be mapped as shared memory only through a descriptor that is open for reading alone.
	defer closeFiles(file)
	return os.Open(fmt.Sprintf("/proc/self/fd/%d", fd))
}

func (e *Engine) writeRecords(w io.Writer, instance *boundary.Instance) error {
	if _, err := w.Write(instance.Records(e.boards)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(instance.Conditions)) {
		if err := e.writePayload(w, name, instance.Conditions[name]); err != nil {
			return fmt.Errorf("condition %s: %w", name, err)
		}
	}
	return nil
}

// writePayload writes the record of a stored payload, or of the release's default if sum is empty. It writes nothing if
// the default is not a file, since a Go program has its defaults compiled in.
func (e *Engine) writePayload(w io.Writer, name, sum string) (err error) {
	from, path := e.copy, release.DefaultPayloadPath(name)
	if sum != "" {
		if from, err = e.fetch(release.OfPayload(sum)); err != nil {
			return err
		}
		if path = release.PayloadPath; from.Done != nil {
			defer from.Done()
		}
	}
	if from == nil {
		return nil
	}
	file, listed := from.Find(path)
	if !listed {
		return nil
	}
	return boundary.WriteCondition(w, name, file.Bytes, func(w io.Writer) error { return from.Read(file, w) })
}

// fetch gets a verified copy of a release or a payload.
func (e *Engine) fetch(hash release.Hash) (*release.Copy, error) {
	if e.host.source == nil {
		return nil, fmt.Errorf("this command cannot fetch %s", hash.Label())
	}
	fetched, err := e.host.source.Fetch(e.life, hash)
	if err != nil {
		return nil, fmt.Errorf("cannot fetch %s: %w", hash.Label(), err)
	}
	return fetched, nil
}

// storedPayloads describes an instance's payloads other than the defaults, as in "alignment = payload 5f3a9c01d27e".
func storedPayloads(instance *boundary.Instance) (described []string) {
	for _, name := range slices.Sorted(maps.Keys(instance.Conditions)) {
		if sum := instance.Conditions[name]; sum != "" {
			described = append(described, name+" = "+release.OfPayload(sum).Label())
		}
	}
	return described
}
