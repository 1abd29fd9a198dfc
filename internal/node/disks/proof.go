package disks

// An old copy under the mount point of the real disk looks just as it did when it was last served. So a place proves
// itself by something that a later start on the real disk would have changed. Each start writes a *twin* of the first
// note into the folder of the second notes, and the next start must find it there unchanged. A twin that has been
// restored from a backup is another file, and does not count.

import (
	"os"
	"path/filepath"
	"reflect"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/durable"
)

// These follow the name of a note.
const twinSuffix, stubSuffix = ".twin", ".stub"

func (p Place) twin() string { return p.secondNote + twinSuffix }

// stub is an empty file beside the first note. It tells a note that an operator has removed from one that is out of sight.
func (p Place) stub() string { return p.note + stubSuffix }

// proofFolder returns the folder that has the place's proof. If no twin can be kept, a first note that lies outside the
// place's mount will do. The result is zero if the place can have no proof.
func (p Place) proofFolder() model.NotesFolder {
	path := p.secondNote
	if !p.KeepsSecondNote() {
		if path = p.note; sameMount(p.Folder, p.note) {
			return model.NotesFolder{}
		}
	}
	folder, _ := filepath.Abs(filepath.Dir(path)) // empty if the working folder is gone
	if under := mountPointOf(withoutLinks(folder)); under != nil {
		return model.NotesFolder{Path: folder, Under: model.MountPoint(*under)}
	}
	return model.NotesFolder{Path: folder}
}

// revokeFormerProof removes the twin from the folder that had it at the last start, if another has it now. An old copy
// would find it there, if $KESTREL_NOTES were set back.
func (p Place) revokeFormerProof(now model.NotesFolder) {
	if last, _ := readNote(p.note); last.Proof.Path != "" && last.Proof.Path != now.Path {
		if os.Remove(filepath.Join(last.Proof.Path, filepath.Base(p.twin()))) == nil { // that folder may be gone, or hidden
			_ = durable.SyncDir(last.Proof.Path)
		}
	}
}

// birthOf returns when a file was made, or 0 if that cannot be told.
func birthOf(path string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()
}

// Proven reports whether a place that has passed Check is known to be no old copy. Whatever is missing counts against it.
// Call it before Remember.
func (p Place) Proven(found Label) bool {
	last, _ := readNote(p.note)
	dir, _ := filepath.Abs(p.site.Dir) // empty if the working folder is gone
	under := mountPointOf(p.realFolder())
	isDisk := func(folder string) bool { return under != nil && under.Whole && under.Path == folder }
	if p.formattedSince(found, p.note) || isDisk(p.realFolder()) || last.Guarded && isDisk(withoutLinks(dir)) {
		return true
	}
	if proof := p.proofFolder(); !last.Guarded || proof.Path == "" || proof.Path != last.Proof.Path {
		return false
	}
	twin, _ := readNote(p.twin())
	last.Vacant, twin.TwinBorn = false, birthOf(p.twin()) // the twin is told neither
	return !p.KeepsSecondNote() || reflect.DeepEqual(twin, last)
}

// DoubtfulNote returns the path of the first note, unless the machine is sure to have noticed a missing mount by itself,
// or an operator has said that the place is to be served. Call it before Remember.
func (p Place) DoubtfulNote(found Label) string {
	last, noted := readNote(p.note)
	_, stubErr := os.Stat(p.stub())
	if removed := !noted && stubErr == nil; removed || p.formattedSince(found, p.note) || last.Guarded && !sameMount(p.Folder, p.note) && p.Proven(found) {
		return ""
	}
	return p.note
}
