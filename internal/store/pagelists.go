package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/internal/store/pagelists"
	"valmont.example/kestrel/internal/util/disk"
)

// This file keeps the store's lists of paged segments (package pagelists) on its disk.

const (
	pageListsFile  = mirrorDir + "/page-lists"
	pageListsBegun = pageListsFile + ".tmp"
	// pageListsPause, and pageListsPausePerByte for each byte of the file, is the least time between two saves.
	pageListsPause, pageListsPausePerByte = time.Second, time.Microsecond
)

// restorePageLists reads the saved lists. Without them the store works all the same, but its first inventory is slow.
func (s *Store) restorePageLists() {
	file, err := s.readPageLists()
	if file == nil && err == nil {
		return
	}
	var saved pagelists.Lists
	if err == nil {
		saved, err = pagelists.Decode(file, s.Node.Index)
	}
	if err != nil {
		s.Log.Warn("cannot read which segments are in pages of the backlog; the ledger will say so again", "file", pageListsFile, "error", err)
	}
	s.syncState.RestorePageLists(saved)
}

// readPageLists returns the file, or nil if there is none.
func (s *Store) readPageLists() ([]byte, error) {
	entries, err := s.FS.List(mirrorDir)
	at := slices.IndexFunc(entries, func(e disk.Entry) bool { return mirrorDir+"/"+e.Name == pageListsFile })
	if at < 0 {
		return nil, err
	}
	f, err := s.FS.Open(pageListsFile, disk.Cache)
	if err != nil {
		return nil, err
	}
	file := make([]byte, entries[at].Bytes)
	_, err = disk.Unaligned{File: f}.ReadAt(file, 0)
	return file, errors.Join(err, f.Close())
}

// savePageLists writes the lists afresh if they have changed.
func (s *Store) savePageLists(ctx context.Context) error {
	file, version := s.syncState.PageListsFile(s.Node.Index, s.pageListsSaved)
	if file != nil {
		if err := s.replacePageLists(file); err != nil {
			return fmt.Errorf("saving which segments are in pages of the backlog: %w", err)
		}
		s.pageListsSaved = version
	}
	s.Clock.Wait(ctx, pageListsPause+pageListsPausePerByte*time.Duration(len(file)), nil)
	return nil
}

// replacePageLists syncs the folder too, because the older file lacks the records of the newest pages.
func (s *Store) replacePageLists(file []byte) error {
	if err := s.files.Watched().Remove(pageListsBegun); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	f, err := s.files.Watched().Create(pageListsBegun)
	if err != nil {
		return err
	}
	blocks := disk.Aligned(disk.RoundUp(len(file)))
	copy(blocks, file)
	_, err = f.WriteAt(blocks, 0)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := s.files.Watched().Rename(pageListsBegun, pageListsFile); err != nil {
		return err
	}
	return s.files.Watched().SyncDir(mirrorDir)
}
