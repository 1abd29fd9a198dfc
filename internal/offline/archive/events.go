package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// QuarantineStream stands for the incomplete events that are kept, though they
// are rejected and not saved. No menu declares it.
const QuarantineStream = "quarantine"

// ParkedSample stands for the whole events that wait for stage two. No stream can have this name.
const ParkedSample = "(parked)"

// CheckStream fails unless some menu of the run has the stream, or the name is one of the built-in streams.
func (r *Reader) CheckStream(ctx context.Context, run model.RunInfo, name string) error {
	known, versions := []string{DebugStream, QuarantineStream}, map[string]bool{run.Menu: true}
	if name == "" || name == ParkedSample || name == KeptEvents || slices.Contains(known, name) {
		return nil
	}
	err := r.EachBlock(ctx, Query{Run: run.Number, Blocks: AllBlocks}, func(b model.Block) error {
		for _, share := range b.EveryShare() {
			versions[share.Menu] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	for version := range versions {
		stored, err := r.Ledger.Menu(ctx, version)
		if err != nil || slices.Contains(stored.Streams, name) {
			return err
		}
		known = append(known, stored.Streams...)
	}
	slices.Sort(known)
	return fmt.Errorf("run %d has no stream %q: its streams are %v", run.Number, name, slices.Compact(known))
}

// Event is a stored event that has just been read and verified.
type Event struct {
	Run        ids.Run    `json:"run"`
	Block      uint64     `json:"block"`
	ID         uint64     `json:"id"`
	Streams    []string   `json:"streams"`
	Lines      []string   `json:"lines,omitempty"`
	Failed     []string   `json:"failed_lines,omitempty"`
	SelectedBy []string   `json:"selected_by,omitempty"` // in quarantine: the streams that would have saved it
	Menu       string     `json:"menu"`
	Fragments  int        `json:"fragments"` // that are intact
	Boards     []uint16   `json:"missing_boards,omitempty"`
	Masked     parcel.Set `json:"masked_boards,omitempty"`
	Bytes      int        `json:"bytes"`
	SHA256     string     `json:"sha256"`
	Stores     []string   `json:"stores"` // that each gave these very bytes

	// Summarised is set in a listing of summaries. Streams then names those that keep it, and Fragments, Bytes and SHA256
	// are of the summary and its boards alone.
	*Summarised

	hash xxh3.Uint128 // a tenth of the cost of SHA256, for comparing copies
}

// Listing is the events of one block.
type Listing struct {
	Events []Event // in ID order
	// Faults are the copies that could not be read. Their stores are left out of Events.
	Faults []error
	// Destroyed has the block's number if it has lost records, so that Events may lack some that were saved.
	Destroyed ids.Set
}

// Destroyed returns the set of just the block's number if it lacks results, and else an empty set.
func Destroyed(b model.Block) ids.Set {
	if b.Lacks() == model.LacksNothing {
		return nil
	}
	return ids.Of(ids.One(b.Block))
}

// DestroyedError is the error of a reader that has gone past these destroyed blocks, or nil if there are none.
func DestroyedError(blocks ids.Set) error {
	if len(blocks) == 0 {
		return nil
	}
	return fmt.Errorf("results of blocks %s are left out, with any saved events among them: %w, or a recovery may have lost their record", RangesText(blocks), ErrDestroyed)
}

// Events reads every copy of the events in a stream; see Stream. It fails if
// an event has no good copy, or if two copies differ.
func (r *Reader) Events(ctx context.Context, b model.Block, stream string) (Listing, error) {
	return r.list(ctx, b, Stream(stream), stream != KeptEvents, (*lister).describeEvent)
}

// list reads every copy of the chosen events. inLedger says that b is the ledger's own record of the block.
func (r *Reader) list(ctx context.Context, b model.Block, choice Choice, inLedger bool, describe func(*lister, parcel.Stored) (Event, error)) (Listing, error) {
	c, err := r.Read(ctx, b, choice)
	if err != nil {
		return Listing{}, err
	}
	detector, err := r.Detector(ctx, b.Run)
	if err != nil {
		return Listing{}, err
	}
	l := lister{reader: r, contents: c, boards: detector.Boards, found: make(map[uint64]Event), describe: describe}
	var want ids.Set
	for _, share := range c.Shares {
		want.AddSet(share.Sheet.IDs())
	}
	for _, p := range c.parts {
		l.readCopies(ctx, p.Source, p.held.Intersect(want))
	}
	if unread := want.Len() - uint64(len(l.found)); unread > 0 {
		return Listing{}, errors.Join(append([]error{fmt.Errorf("%d events have no readable copy", unread)}, l.faults...)...)
	}
	if len(l.faults) > 0 && inLedger { // a copy that was deleted or moved meanwhile is no fault
		if _, moved := r.Moved(ctx, b); moved {
			return Listing{}, errors.Join(l.faults...)
		}
	}
	events := slices.SortedFunc(maps.Values(l.found), func(a, b Event) int { return cmp.Compare(a.ID, b.ID) })
	return Listing{events, l.faults, Destroyed(b)}, l.conflict
}

// lister gathers the copies of one block's events.
type lister struct {
	reader   *Reader
	contents *Contents
	boards   int
	describe func(*lister, parcel.Stored) (Event, error)
	found    map[uint64]Event
	faults   []error
	conflict error
}

// silentPause is how long a store that timed out is skipped, as long as another store has the events. Otherwise every
// block would wait for the same timeout.
const silentPause = time.Minute

func (l *lister) readCopies(ctx context.Context, source model.Source, want ids.Set) {
	if len(want) == 0 {
		return
	}
	silent := func(store string) bool {
		since, found := l.reader.silent.Load(store)
		return found && time.Since(since.(time.Time)) < silentPause
	}
	stores := slices.Sorted(slices.Values(source.Stores))
	answering := slices.DeleteFunc(slices.Clone(stores), silent)
	before := len(l.found)
	for _, store := range slices.Concat(answering, slices.DeleteFunc(stores, func(s string) bool { return slices.Contains(answering, s) })) {
		err := errors.New("the store has not been answering")
		if !silent(store) || uint64(len(l.found)-before) < want.Len() {
			err = l.readCopy(ctx, source.Segment, store, want)
		}
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
			l.reader.silent.Store(store, time.Now())
		}
		if err != nil {
			l.faults = append(l.faults, fmt.Errorf("the copy of block %d on %s: %w", l.contents.Block.Block, store, err))
		}
	}
}

// readCopy reads the events in want from one store. If it meets damage, it reads the remaining events one by one, since
// the other copy may be damaged in another place.
func (l *lister) readCopy(ctx context.Context, id segment.ID, store string, want ids.Set) error {
	source := model.Source{Segment: id, Stores: []string{store}}
	missed, err := l.reader.scan(ctx, l.contents.Block.Fill, part{Source: source}, want, func(e parcel.Stored) error { return l.add(store, e) })
	if errors.Is(err, segment.ErrDamaged) && want.Len() > 1 {
		for _, r := range missed {
			for one := r.First; one < r.End; one++ {
				_ = l.readCopy(ctx, id, store, ids.Of(ids.One(one))) // err stands for all the damage
			}
		}
	}
	if err == nil && len(missed) > 0 {
		return fmt.Errorf("it lacks event %d", missed[0].First)
	}
	return err
}

func (l *lister) add(store string, stored parcel.Stored) (err error) {
	e, seen := l.found[stored.ID]
	if hash := xxh3.Hash128Seed(stored.Data, xxh3.Hash(stored.Summary)); !seen {
		if e, err = l.describe(l, stored); err != nil {
			return err
		}
		e.hash = hash
	} else if hash != e.hash {
		l.conflict = fmt.Errorf("the copies of event %d on %s and %s differ", e.ID, e.Stores[0], store)
		return l.conflict
	}
	e.Stores = append(e.Stores, store)
	l.found[e.ID] = e
	return nil
}

// outline gives what an event's verdict says of it, and the length and hash of some bytes.
func (l *lister) outline(id uint64, v *parcel.Verdict, share *Share, data []byte) Event {
	b, m, sum := &l.contents.Block, share.Menu, sha256.Sum256(data)
	return Event{
		Run: b.Run, Block: b.Block, ID: id, Lines: m.LineNames(v.Fired), Failed: m.LineNames(v.Failed),
		Menu: share.Sheet.Menu, Masked: share.Sheet.Masked, Bytes: len(data), SHA256: hex.EncodeToString(sum[:]),
	}
}

func (l *lister) describeEvent(stored parcel.Stored) (Event, error) {
	v, share := l.contents.find(stored.ID)
	parsed, _ := event.Parse(share.Sheet.AsBuilt(stored).Data, uint32(l.contents.Block.Fill), stored.ID, l.boards)
	e := l.outline(stored.ID, &v, share, stored.Data)
	e.Streams, e.Boards = Streams(share.Menu, v.Outcome), share.Sheet.Mask(parsed.Offsets)
	e.Fragments = l.boards - len(parsed.Missing())
	if v.Reason == parcel.Incomplete {
		e.Streams, e.SelectedBy = []string{QuarantineStream}, share.Menu.StreamNames(v.Streams)
	} else if len(e.Boards) > 0 {
		return e, fmt.Errorf("saved event %d lacks boards %v", e.ID, e.Boards)
	}
	return e, nil
}
