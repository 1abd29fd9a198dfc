package segfiles

// The store's epoch (nodeapi.StoreOrders.Epoch) is kept in the name of an empty file. A buffer segment has in its header
// the epoch in which its first byte came, and its copies have the same.

import (
	"errors"
	"fmt"
	"io/fs"
)

const epochFormat = "epoch-%d"

// epochFiles returns the epochs that the folder names. There are several only if a change was cut short.
func (s *Files) epochFiles() (epochs []uint32, _ error) {
	entries, err := s.FS.List(".")
	for _, e := range entries {
		var epoch uint32
		if _, err := fmt.Sscanf(e.Name, epochFormat, &epoch); err == nil && e.Name == fmt.Sprintf(epochFormat, epoch) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs, err
}

func (s *Files) loadEpoch() error {
	epochs, err := s.epochFiles()
	for _, epoch := range epochs {
		s.savedEpoch = max(s.savedEpoch, epoch)
	}
	s.epoch.Store(s.savedEpoch)
	return err
}

// SetEpoch takes effect even if it fails, and the next call then tries to save it again. Call it from one goroutine.
func (s *Files) SetEpoch(epoch uint32) error {
	if s.epoch.Store(epoch); epoch == s.savedEpoch {
		return nil
	}
	f, err := s.FS.Create(fmt.Sprintf(epochFormat, epoch))
	if err == nil {
		err = f.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := s.FS.SyncDir("."); err != nil {
		return err
	}
	others, err := s.epochFiles()
	for _, other := range others {
		if other != epoch {
			err = errors.Join(err, s.FS.Remove(fmt.Sprintf(epochFormat, other)))
		}
	}
	if err == nil {
		s.savedEpoch = epoch
	}
	return err
}
