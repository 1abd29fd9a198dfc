package model

// MountPoint is where the file system that has a folder is mounted. It is zero for the root file system.
type MountPoint struct {
	Path string `json:"path,omitempty"`
	// Whole means that all of the file system is mounted there, and not just one of its folders.
	Whole bool `json:"whole,omitempty"`
}

// MissingFrom reports whether what was mounted above a folder has gone, given the folder's mount point now. A container's
// volume is always a mount point, but without its disk it is a mere folder of the host's.
func (m MountPoint) MissingFrom(now MountPoint) bool {
	return len(now.Path) < len(m.Path) || now.Path == m.Path && m.Whole && !now.Whole
}

// StorePlace is a store's folder, with no links in its path, and the mount point that it lies under.
type StorePlace struct {
	Folder string     `json:"folder,omitempty"`
	Under  MountPoint `json:"under,omitzero"`
	// Proof is where the store's machine keeps its proof that the folder is no old copy. It is from site version 4.
	Proof NotesFolder `json:"proof,omitzero"`
}

// NotesFolder is a folder in which a machine keeps notes of its stores, and the mount point that it lies under.
type NotesFolder struct {
	Path  string     `json:"path,omitempty"`
	Under MountPoint `json:"under,omitzero"`
}

// Covers reports whether a new mount hides the folder as it was, with the notes that it had.
func (f NotesFolder) Covers(was NotesFolder) bool {
	return f.Path != "" && f.Path == was.Path && f.Under.MissingFrom(was.Under)
}
