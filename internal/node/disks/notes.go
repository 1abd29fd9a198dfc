package disks

// A machine keeps a *note* for each place that has had a disk. The note lies outside the place, so that it is still
// there when the disk is not. Control remembers such places too, for a machine that has lost its notes.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/durable"
)

const (
	noteFolder = "places-v1" // in the site's folder
	notePrefix = "place-v1-"
)

type note struct {
	Place   string `json:"place"`
	Address string `json:"address"` // of the store that served it
	Disk    string `json:"disk"`
	// Mounted means that the place was on another mount than this note, and so can be unmounted without it.
	Mounted bool `json:"mounted"`
	// Device is the kernel's number for the place's file system, which holds until the machine restarts.
	Device uint64 `json:"device"`
	// Vacant means that the place has since been found without its disk. Another disk may have that device number by now.
	Vacant bool `json:"vacant,omitempty"`
	// Under is the mount point under which the place lay. Notes of site version 1 lack it.
	Under *mountPoint `json:"under,omitempty"`
	// Guarded means that the place has been known to be no old copy, under a program that refuses to leave one behind.
	// See checkMoved. Earlier programs drop this key.
	Guarded bool `json:"guarded,omitempty"`
	// Proof is where the next start must find this note's proof. See Proven. Earlier programs drop this key too.
	Proof model.NotesFolder `json:"proof,omitzero"`
	// TwinBorn is when the twin's file was made, in nanoseconds, if its file system says. Only a first note has it.
	TwinBorn int64 `json:"twin_born,omitempty"`
	// Machine identifies the machine that wrote the note, whatever its address, if it has an ID.
	Machine string `json:"machine,omitempty"`
}

func readNote(path string) (n note, found bool) {
	text, err := os.ReadFile(path)
	if err == nil && json.Unmarshal(text, &n) != nil {
		n = note{Mounted: true} // a damaged note still says that there has been a disk
	}
	return n, err == nil
}

// mount identifies a mounted file system. Kernels before 5.8 give no id.
type mount struct{ device, id uint64 }

// mountOf returns the mount that a path is on, or would be on if it were made. It is zero if that cannot be told.
func mountOf(path string) mount {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat)
	if err == nil {
		return mount{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Mnt_id}
	}
	// Another store may have made the folder by now, so the second look is only for a link.
	if _, notLink := os.Readlink(path); notLink != nil && errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return mountOf(filepath.Dir(path))
	}
	return mount{} // as for a link that leads nowhere
}

func sameMount(a, b string) bool {
	m := mountOf(a)
	return m != mount{} && m == mountOf(b)
}

// Place is where one store of this machine keeps its data.
type Place struct {
	Folder string

	site    *site.Site
	address string
	listed  bool // the site file names it as a disk
	// The note is in the site's folder. That may itself be on the disk, so there is a second among the credentials,
	// without which no node starts. Where those are read-only, as in the systemd unit, $KESTREL_NOTES names another folder.
	note, secondNote string
}

// PlaceOf returns a store's place.
func PlaceOf(s *site.Site, store site.Node) Place {
	folder := s.DiskDir(store)
	key := folder
	if within(folder, s.Dir) { // so that the site's folder can be moved whole
		key, _ = filepath.Rel(s.Dir, folder)
	}
	name := fmt.Sprintf("%s%016x", notePrefix, xxh3.HashString(store.Host+":"+key))
	return Place{
		Folder: folder, site: s, address: store.DataAddr(), listed: s.ListsDisk(store),
		note: filepath.Join(s.Dir, noteFolder, name), secondNote: filepath.Join(cmp.Or(os.Getenv("KESTREL_NOTES"), s.Credentials), name),
	}
}

// rootFolder is on the root file system. Tests change it.
var rootFolder = "/"

// OnRoot reports whether the place is an ordinary folder on the root file system, which cannot be unmounted.
func (p Place) OnRoot() bool {
	return !p.listed && sameMount(p.Folder, rootFolder)
}

// Past is what a machine remembers of a place that is blank now.
type Past int

// The kinds of past.
const (
	// Unknown means that the machine has no note that settles the matter, so control must.
	Unknown Past = iota
	// HadDisk means that there has been a disk, which may only be unmounted.
	HadDisk
	// Emptied means that the store was an ordinary folder on the file system that has the note. That file system is
	// evidently mounted, so the store's files have been deleted.
	Emptied
)

// Past reads the place's notes.
func (p Place) Past() Past {
	p.followAddress("")
	first, noted := readNote(p.note)
	second, notedTwice := readNote(p.secondNote)
	switch {
	case !noted && !notedTwice:
		return Unknown
	case !noted || first.Mounted || p.listed || !sameMount(p.Folder, p.note):
		return HadDisk
	case notedTwice && (second.Disk != first.Disk || second.Device != first.Device):
		return HadDisk // the first note is an old one, which lay under the mount point of the site's folder
	case first.Address != p.address || p.OnRoot():
		return Unknown // the note may be such an old one too, and control knows better
	}
	return Emptied
}

// Check refuses a label that has come to light under the mount point of a disk which is not mounted. The label's ID
// proves nothing, since the folder may have been copied to that disk.
func (p Place) Check(found Label) error {
	p.followAddress(found.ID)
	for _, path := range []string{p.note, p.secondNote} {
		last, _ := readNote(path)
		another := last.Mounted && last.Disk != "" && last.Disk != found.ID && sameMount(p.Folder, path)
		if (another || p.mountMissing(last, path)) && !p.formattedSince(found, path) {
			return fmt.Errorf("disk %s is not mounted at %s, which has the files of another store, or an old copy of that disk's. To serve those, remove %s", last.Disk, p.Folder, path)
		}
	}
	return cmp.Or(checkMounted(p.Folder), p.checkMoved())
}

// checkMoved refuses a place that has been copied, with its note, to a disk that is mounted over the old folder, unless a
// second note can be kept outside that disk. If the disk were ever late, the machine would be just as it was before the
// copy, and would serve the old folder. Now is the only time at which it can tell. If the note was not copied, control does.
func (p Place) checkMoved() error {
	last, _ := readNote(p.note)
	under := mountPointOf(p.realFolder())
	if last.Under == nil || under == nil || last.Place != p.Folder || last.Device == mountOf(p.Folder).device {
		return nil
	}
	covers := within(p.Folder, under.Path) && model.MountPoint(*under).MissingFrom(model.MountPoint(*last.Under))
	noted := !sameMount(p.Folder, p.note) || p.KeepsSecondNote() && !sameMount(p.Folder, p.secondNote)
	if !covers || noted && !p.proofFolder().Covers(last.Proof) {
		return nil
	}
	return fmt.Errorf("%s has moved to the disk at %s, and no note of that can be kept outside the disk, so the old folder would be served if the disk were late. "+
		"Set KESTREL_NOTES to a new writable folder on another file system", p.Folder, under.Path)
}

// mountMissing reports whether the mount that a note's place lay under is gone. Without that mount's name, or without the
// table of mounts, this shows only if the place has fallen back to the root's file system or the note's own, since a restart
// may renumber any other device.
func (p Place) mountMissing(last note, notePath string) bool {
	folder := p.realFolder()
	under := mountPointOf(folder)
	if was := last.Under; was != nil && under != nil {
		return was.Path != "" && within(folder, was.Path) && model.MountPoint(*was).MissingFrom(model.MountPoint(*under))
	}
	device := mountOf(p.Folder).device
	fellBack := device == mountOf(notePath).device || under != nil && *under == mountPoint{}
	return last.Mounted && last.Device != 0 && last.Device != device && fellBack
}

// formattedSince reports whether an operator has formatted the place after a note was written, and so means it to be served.
func (p Place) formattedSince(found Label, notePath string) bool {
	label, labelErr := os.Stat(found.path(p.Folder))
	noted, noteErr := os.Stat(notePath)
	return found.Store == Unnumbered && (labelErr != nil || noteErr != nil || !label.ModTime().Before(noted.ModTime()))
}

func (p Place) realFolder() string {
	folder, _ := filepath.Abs(p.Folder) // empty if the working folder is gone
	return withoutLinks(folder)
}

// Describe says where the place lies now, for control to remember. It is zero if that cannot be told.
func (p Place) Describe() model.StorePlace {
	folder := p.realFolder()
	if under := mountPointOf(folder); under != nil {
		return model.StorePlace{Folder: folder, Under: model.MountPoint(*under), Proof: p.proofFolder()}
	}
	return model.StorePlace{}
}

// KeepsSecondNote reports whether the machine has anywhere to write a second note.
func (p Place) KeepsSecondNote() bool {
	folder := filepath.Dir(p.secondNote)
	return durable.MakeDir(folder, 0o750) == nil && unix.Access(folder, unix.W_OK) == nil
}

// LeavesNoNote reports whether an old folder under the place's mount would trust itself, since it would find no note of
// that mount although it could keep one. Call it after Remember.
func (p Place) LeavesNoNote() bool {
	_, noted := readNote(p.secondNote)
	return sameMount(p.Folder, p.note) && (sameMount(p.Folder, p.secondNote) || !noted && p.KeepsSecondNote())
}

// Remember notes that the place has a disk, and whether it is known to be no old copy. An error concerns the first note,
// since credentials may well be read-only.
func (p Place) Remember(label Label, genuine bool) error {
	own, proof, machine := mountOf(p.Folder), p.proofFolder(), machineID()
	p.revokeFormerProof(proof)
	noteFor := func(path string) note {
		last, _ := readNote(path)
		return note{
			Place: p.Folder, Address: p.address, Disk: label.ID, Mounted: own != mountOf(path), Device: own.device,
			Under: cmp.Or(mountPointOf(p.realFolder()), last.Under), Guarded: genuine, Proof: proof, Machine: machine,
		}
	}
	if own != mountOf(p.secondNote) && own == mountOf(p.note) {
		_ = noteFor(p.secondNote).save(p.secondNote)
	} else {
		_ = os.Remove(p.secondNote) // there is seldom one
	}
	first := noteFor(p.note)
	if first.save(p.twin()) != nil {
		_ = os.Remove(p.twin()) // it takes no room to revoke an old copy's proof
	}
	first.TwinBorn = birthOf(p.twin())
	return errors.Join(first.save(p.note), writeIfChanged(p.stub(), nil))
}

func (n note) save(path string) error {
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return writeIfChanged(path, text)
}

func writeIfChanged(path string, text []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, text) {
		return nil
	}
	return errors.Join(durable.MakeDir(filepath.Dir(path), 0o750), durable.WriteFile(path, text, 0o640))
}

// NoteVacant notes that the place is without its disk, and so shares no file system's room, until Remember is called.
func (p Place) NoteVacant() error {
	last, _ := readNote(p.note)
	if last.Address == "" || last.Vacant {
		return nil
	}
	last.Vacant = true
	return last.save(p.note)
}

// Sharers counts the listed stores whose places are on this one's file system, itself included. It reads only notes,
// since a look at another disk could hang.
func (p Place) Sharers() int {
	own, _ := readNote(p.note)
	onDevice := map[string]bool{}
	entries, _ := os.ReadDir(filepath.Dir(p.note)) // without notes the store counts as alone
	for _, e := range entries {
		if other, _ := readNote(filepath.Join(filepath.Dir(p.note), e.Name())); other.Device == own.Device && !other.Vacant {
			onDevice[other.Address] = true
		}
	}
	count := 1
	for _, n := range p.site.Nodes {
		if n.Role == site.Store && len(onDevice) > 1 && onDevice[n.DataAddr()] && n.DataAddr() != p.address {
			count++
		}
	}
	return count
}

// DisksElsewhere returns the IDs of the disks that were last served in the machine's other places.
func (p Place) DisksElsewhere() (ids []string) {
	entries, _ := os.ReadDir(filepath.Dir(p.note)) // without notes none is known
	for _, e := range entries {
		// A note's name changes with the machine's address, so the places themselves are compared too.
		path := filepath.Join(filepath.Dir(p.note), e.Name())
		if other, _ := readNote(path); other.Disk != "" && path != p.note && other.Place != p.Folder {
			ids = append(ids, other.Disk)
		}
	}
	return ids
}
