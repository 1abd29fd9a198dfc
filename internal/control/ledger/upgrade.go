package ledger

// Format version 2 filed closed blocks and their archives in cold records of the quorum,
// as rows of numbers. This file turns those back into ordinary records.

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/uvarint"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	oldFiledPrefix   = "filed/"
	oldCatalogPrefix = "catalog/"
	oldVolumePrefix  = persist.ColdPrefix + "blocks/"
)

var errBadRows = errors.New("its rows are malformed")

// Upgrade returns the batches that must be stored before a ledger of an earlier format version can be opened. read
// fetches a record under ColdPrefix. If storing the batches is interrupted, the next call returns them again.
func Upgrade(stored map[string][]byte, read func(key string) ([]byte, error)) ([]Batch, error) {
	u := upgrade{read: read, puts: map[string][]byte{}}
	for key, value := range stored {
		var err error
		switch {
		case stored[persist.ReplacingKey] != nil:
		case strings.HasPrefix(key, oldFiledPrefix):
			err = u.volumes(key, value)
		case strings.HasPrefix(key, oldCatalogPrefix):
			err = u.catalog(key)
		}
		if err != nil {
			return nil, fmt.Errorf("ledger record %s: %w", key, err)
		}
	}
	if len(u.old) == 0 {
		return nil, nil
	}
	slices.Sort(u.old)
	return append(slices.Collect(batches(u.puts)), Batch{Deletes: u.old}), nil
}

type upgrade struct {
	read func(key string) ([]byte, error)
	puts map[string][]byte
	old  []string
}

func (u *upgrade) cold(key string) (*uvarint.Reader, error) {
	value, err := u.read(key)
	if err == nil {
		value, err = persist.Unseal(key, value)
	}
	if u.old = append(u.old, key); err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return &uvarint.Reader{Rest: value}, nil
}

// series reads rows. A row is its length, then for each number a signed varint: how
// far it is, modulo 2^64, from the number above it, or from 0 if there is none.
type series struct{ above []uint64 }

func (s *series) read(in *uvarint.Reader) (row []uint64) {
	for i := range int(in.Length()) {
		zigzag := in.Number()
		if row = append(row, zigzag>>1^-(zigzag&1)); i < len(s.above) {
			row[i] += s.above[i]
		}
	}
	s.above = row
	return row
}

func archiveID(name, bytes uint64) segment.ID {
	return segment.ID{Kind: segment.Archive, Name: name, Bytes: int64(bytes)}
}

// catalog reads a row for each archive: name, bytes, run, block, and its two stores.
func (u *upgrade) catalog(key string) error {
	u.old = append(u.old, key)
	in, err := u.cold(persist.ColdPrefix + key)
	for rows := (series{}); err == nil && len(in.Rest) > 0; {
		row := rows.read(in)
		if in.Bad || len(row) != 6 {
			return errBadRows
		}
		record := tracker.Record{Order: row[0], Blocks: []persist.BlockKey{{row[2], row[3]}}}
		key := persist.SegmentKey(archiveID(row[0], row[1]))
		u.puts[key] = persist.Seal(key, record.Append(nil, []tracker.StoredCopy{tracker.StoredCopy(row[4] << 1), tracker.StoredCopy(row[5] << 1)}))
	}
	return err
}

func (u *upgrade) volumes(key string, value []byte) error {
	var fill ids.Fill
	var filed struct {
		FirstID uint64            `json:"first_id"`
		Volumes []json.RawMessage `json:"volumes"`
	}
	text, err := persist.Unseal(key, value)
	if _, bad := fmt.Sscanf(key[len(oldFiledPrefix):], "%x", &fill); err == nil {
		err = errors.Join(bad, json.Unmarshal(text, &filed))
	}
	u.old = append(u.old, key)
	last := model.BlockCut{Block: 1<<64 - 1, End: filed.FirstID}
	for i := 0; i < len(filed.Volumes) && err == nil; i++ {
		var in *uvarint.Reader
		in, err = u.cold(persist.RunRecordKey(oldVolumePrefix, fill, uint64(i)))
		for rows := new([7]series); err == nil && len(in.Rest) > 0; {
			var b timeline.BlockRecord
			b, err = readOldBlock(in, rows, last)
			key := persist.BlockRecordKey(fill, b.Block)
			u.puts[key], last = persist.Seal(key, persist.MustJSON(b)), b.BlockCut
		}
	}
	return err
}

// readOldBlock reads seven rows: numbers, menu if it has changed, three lists of counts,
// the ranges that are gone, and shares as JSON. A row of text begins with a 0.
func readOldBlock(in *uvarint.Reader, rows *[7]series, before model.BlockCut) (b timeline.BlockRecord, err error) {
	text := func(row []uint64) (text []byte) {
		for _, letter := range row[min(len(row), 1):] {
			text = append(text, byte(letter))
		}
		return text
	}
	c := &b.Counts
	n, menu := rows[0].read(in), rows[1].read(in)
	c.Prescaled, c.Streams, c.Lines = rows[2].read(in), rows[3].read(in), rows[4].read(in)
	for gone := rows[5].read(in); len(gone) >= 2; gone = gone[2:] {
		b.Gone.Add(ids.Range{First: gone[0], End: gone[1]})
	}
	if shares := rows[6].read(in); shares != nil {
		err = json.Unmarshal(text(shares), &b.Shares)
	}
	if err != nil || in.Bad || len(n) < 11 {
		return b, errBadRows
	}
	b.BlockCut = model.BlockCut{Block: before.Block + 1, First: before.End, End: before.End + n[0], Menu: before.Menu, Level: int(n[1])}
	if b.Closed = time.Unix(0, int64(n[2])).UTC(); menu != nil {
		b.Menu = string(text(menu))
	}
	c.Rejected, c.Saved, c.Undecided, c.DeadTime, c.Stage1Passed, c.Incomplete, c.Debug, c.Late = n[3], n[4], n[5], n[6], n[7], n[8], n[9], n[10]
	if len(n) == 13 {
		b.Archive = new(archiveID(n[11], n[12]))
	}
	return b, nil
}
