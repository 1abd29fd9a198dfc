package release

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/selection/sandbox"
)

// Source supplies releases to the processes that run them.
type Source interface {
	// Fetch returns a copy on this machine, which it has just unpacked or verified.
	Fetch(ctx context.Context, hash Hash) (*Copy, error)
}

// Copy is a release that is unpacked on this machine.
type Copy struct {
	Contents
	Manifest *Manifest
	Folder   string
	// Done, unless it is nil, is called once nothing runs from the copy any more.
	Done func()
	// MayRunUnconfined lets the release run on a machine whose kernel cannot confine it.
	MayRunUnconfined bool

	watch watch
}

// OpenCopy reads the manifest in a folder that has just been unpacked or verified.
func OpenCopy(folder string, contents Contents) (*Copy, error) {
	if contents.IsPayload() {
		return NewCopy(folder, contents, &Manifest{})
	}
	text, err := os.ReadFile(filepath.Join(folder, ManifestPath))
	if err != nil {
		return nil, err
	}
	manifest, err := ParseManifest(text)
	if err != nil {
		return nil, err
	}
	return NewCopy(folder, contents, manifest)
}

// NewCopy is OpenCopy for a release that is still being sealed, and whose manifest is not yet a file.
func NewCopy(folder string, contents Contents, manifest *Manifest) (*Copy, error) {
	stamps, err := stampsOf(folder)
	return &Copy{Contents: slices.Clone(contents), Manifest: manifest, Folder: folder, watch: watch{stamps: stamps}}, err
}

// Read copies one of the files to w, and fails with ErrDamaged if the bytes that it has copied are not the file's.
func (c *Copy) Read(f File, w io.Writer) error {
	source, err := os.Open(filepath.Join(c.Folder, f.Path))
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // it was only read
	return f.verify(io.TeeReader(source, w))
}

// Command prepares to run the release's program, with the release's own libraries. The program starts in the copy's
// folder, and can open nothing outside it but the manifest's devices. Its environment is the given variables, followed
// by the manifest's.
func (c *Copy) Command(ctx context.Context, signals sandbox.Signals, environment []string, arguments ...string) (*exec.Cmd, error) {
	program := c.Manifest.Program
	if f, listed := c.Find(program); !listed || !f.Executable {
		return nil, fmt.Errorf("the release has no executable file %q", program)
	}
	for _, device := range c.Manifest.Devices {
		if _, err := os.Stat(device); err != nil {
			return nil, fmt.Errorf("the release needs a device that this machine lacks: %w", err)
		}
	}
	// All paths are relative, so that the code does not behave differently in differently named folders.
	words := append([]string{"./" + program}, arguments...)
	if needed, _ := neededLibraries(filepath.Join(c.Folder, program)); len(needed) > 0 {
		folders, err := c.libraryPath()
		if err != nil {
			return nil, err
		}
		words = append([]string{libraryFolder + "/" + loaderName, "--inhibit-cache", "--library-path", folders}, words...)
	}
	access := sandbox.Access{
		Folders: []string{"."}, Devices: c.Manifest.Devices, Environment: slices.Concat(environment, c.Manifest.Environment),
		MayRunUnconfined: c.MayRunUnconfined, Signals: signals,
	}
	cmd, err := sandbox.Command(ctx, access, words[0], words[1:]...)
	if err != nil {
		return nil, err
	}
	cmd.Dir = c.Folder
	return cmd, nil
}
