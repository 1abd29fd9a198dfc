package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/storeclient"
)

// blockAudit is the audit of one block, or the part of it that one goroutine does.
type blockAudit struct {
	*auditor
	block model.Block
	// cursors holds the block's sheets, still encoded. Those of a production block would take 270 MB decoded, so they
	// are decoded twice, a stretch at a time: first for the digests, and then to check each verdict.
	cursors []parcel.Cursor
	digests parcel.Digests // of its shares, with the verdicts on held events
	// firstRules means that one of the block's menus was stored under Rules 1, whose verdicts do not say why an event
	// is quarantined.
	firstRules bool
	menusOf    map[parcel.Setting]*menu.Menu // of the shares that the ledger has
	result     Result
	buffer     []byte // the event last regenerated
}

// shareAudit is the audit of those of a block's verdicts that have one setting.
type shareAudit struct {
	*blockAudit
	menu  *menu.Menu
	sheet parcel.Sheet // with the ledger's heading, and the verdicts at hand
}

func (a *auditor) auditBlock(ctx context.Context, block model.Block) (Result, error) {
	if block.State == model.Open && a.Live && block.Lacks() == model.LacksNothing {
		return Result{Open: 1}, nil
	}
	b := &blockAudit{auditor: a, block: block, menusOf: map[parcel.Setting]*menu.Menu{}}
	if err := cmp.Or(b.check(ctx), ctx.Err()); err != nil { // a cancelled read is no violation
		return Result{}, err
	}
	if b.result.Found > 0 || b.result.Unread > 0 { // perhaps only in places that the block has left meanwhile
		if now, moved := a.Reader.Moved(ctx, block); moved {
			return a.auditBlock(ctx, now)
		}
	}
	return b.result, nil
}

// cannotRead records a failed read of a copy, which is a violation unless its store or destination did not answer.
func (b *blockAudit) cannotRead(what, store string, err error) {
	if errors.Is(err, storeclient.ErrUnanswered) || errors.Is(err, destination.ErrUnanswered) {
		b.result.Add(Result{Unread: 1, unanswered: fmt.Errorf("block %d: %w", b.block.Block, err)})
		return
	}
	b.violate("the %s on %s: %v", what, store, err)
}

func (b *blockAudit) violate(format string, args ...any) {
	if b.result.Found++; b.result.Found <= maxBlockViolations {
		b.result.Violations = append(b.result.Violations, fmt.Sprintf("block %d: ", b.block.Block)+fmt.Sprintf(format, args...))
	}
}

func (b *blockAudit) check(ctx context.Context) error {
	switch gone := b.block.Lacking(); b.block.Lacks() {
	case model.LacksNothing:
	case model.LacksUnknown:
		b.violate("every copy of some of its results was destroyed, or a recovery may have lost their record")
	case model.LacksSome, model.LacksAll:
		if known := b.block.LostInRecovery.Known; known != "" {
			b.violate("the outcome of %d events from %d on is not known here: %s", gone.Len(), gone[0].First, known)
		} else {
			b.violate("the verdicts on %d events from %d on were destroyed", gone.Len(), gone[0].First)
		}
	}
	if b.block.State == model.Open {
		b.result.Open++
		b.violate("it is still open, so its %d events are not known to be decided", b.block.Range().Len())
		return nil
	}
	b.result.Blocks, b.result.Events = 1, b.block.Range().Len()
	stores := b.readSheets(ctx)
	if b.block.Archive != nil && len(stores) == 0 {
		return nil
	}
	shares, err := b.checkShares(ctx)
	if err != nil {
		return err
	}
	b.checkCover()
	b.checkTotal()
	if b.Source == nil {
		sound := b.checkCopies(ctx, stores)
		for i := range shares {
			if err := shares[i].rejudge(ctx, shares[i].stored(ctx, sound)); err != nil {
				return err
			}
		}
		return b.checkVerdicts(ctx, shares, stores)
	}
	// Reading mostly waits for a store, and with a seed the judging needs nothing from it.
	copies := *b
	b.result = Result{}
	var reading sync.WaitGroup
	reading.Go(func() { copies.checkCopies(ctx, stores) })
	err = b.checkVerdicts(ctx, shares, stores)
	reading.Wait()
	copies.result.Add(b.result)
	b.result = copies.result
	b.result.Violations = b.result.Violations[:min(len(b.result.Violations), maxBlockViolations)]
	return err
}

// checkVerdicts checks each verdict and, if there is a seed, makes its events and judges them again.
func (b *blockAudit) checkVerdicts(ctx context.Context, shares []shareAudit, stores []string) error {
	return parcel.EachShare(b.cursors, segment.Everything, func(stretch *parcel.Sheet) error {
		at := slices.IndexFunc(b.digests, func(d parcel.Digest) bool { return d.Sheet.Setting == stretch.Setting })
		if at >= len(shares) { // the ledger lacks it, which is a violation already
			return nil
		}
		share := shares[at]
		share.sheet.Verdicts = stretch.Verdicts
		for i := range stretch.Verdicts {
			share.checkVerdict(&stretch.Verdicts[i])
			share.checkHasPayloads(&stretch.Verdicts[i])
		}
		if b.Source == nil {
			return ctx.Err()
		}
		return share.rejudge(ctx, func(add func(parcel.Stored) error) error { return share.regenerated(ctx, stores, add) })
	})
}

// readSheets reads the block's sheets from each store, and returns the stores that gave them intact.
func (b *blockAudit) readSheets(ctx context.Context) (stores []string) {
	source := b.block.Archive
	if source == nil {
		return nil
	}
	if b.Reader.Racks(source.Stores) < 2 {
		b.violate("it is on stores %v, which are not in two racks", source.Stores)
	}
	for _, store := range source.Stores {
		cursors, err := b.Reader.Stores.Cursors(ctx, source.Segment, []string{store}, segment.Everything)
		if err == nil && len(stores) == 0 {
			err = b.digest(cursors)
		}
		switch {
		case err != nil:
			b.cannotRead("sheet", store, err)
		case !reflect.DeepEqual(cursors, b.cursors):
			b.violate("the sheets on %s and %s differ", stores[0], store)
		default:
			stores = append(stores, store)
		}
	}
	return stores
}

// digest adopts the sheets as the block's own, if they can be decoded.
func (b *blockAudit) digest(cursors []parcel.Cursor) error {
	var digests parcel.Digests
	err := parcel.EachShare(cursors, segment.Everything, func(share *parcel.Sheet) error {
		if d := digests.Of(share.Setting); d != nil && (d.Sheet.Fill != share.Fill || d.Sheet.Block != share.Block) {
			return errors.New("its parts are of different blocks")
		}
		digests.Add(share, share.Held())
		return nil
	})
	if digests.Sort(); err == nil {
		b.cursors, b.digests = cursors, digests
	}
	return err
}

// checkShares compares each sheet's heading and counts with the ledger. If they differ, the later checks use the
// ledger's.
func (b *blockAudit) checkShares(ctx context.Context) (shares []shareAudit, err error) {
	block, recorded := &b.block, b.block.EveryShare()
	if len(b.digests) > 0 && len(b.digests) != len(recorded) {
		b.violate("its sheets have %d settings, but the ledger has %d", len(b.digests), len(recorded))
	}
	for i, want := range recorded {
		var s parcel.Sheet
		var counts parcel.Counts
		if i < len(b.digests) {
			if s, counts = b.digests[i].Sheet, b.digests[i].Counts; s.Fill != block.Fill || s.Block != block.FillBlock || s.Setting != want.Setting {
				b.violate("its sheet is of run %d, block %d, %s, but the ledger has %s", s.Fill, s.Block, s.Describe(), want.Describe())
			}
		}
		s.Fill, s.Block, s.Setting = block.Fill, block.FillBlock, want.Setting
		outline, err := b.Reader.Menu(ctx, want.Menu)
		if err != nil {
			return nil, err
		}
		m, err := b.menus.ParseStored(outline.Version, outline.Text)
		if err != nil {
			return nil, err
		}
		b.firstRules = b.firstRules || m.Rules == 1
		b.checkCounts(want.Counts, counts)
		b.result.Totals.AddShare(model.Share{Setting: want.Setting, Counts: counts}, model.Menu{
			Streams: m.StreamNames(m.AllStreams()), Off: m.LineNames(m.OffLines()), OffStreams: m.StreamNames(m.OffStreams()),
		})
		shares, b.menusOf[want.Setting] = append(shares, shareAudit{b, m, s}), m
	}
	return shares, nil
}

// checkCover compares sets, as equal counts could hide a missing and an extra ID.
func (b *blockAudit) checkCover() {
	var covered ids.Set
	for _, d := range b.digests {
		covered.AddSet(d.IDs)
	}
	for _, r := range covered.Missing(b.block.Range()) {
		b.violate("events %v have no decision", r)
	}
	for _, r := range covered.Minus(ids.Of(b.block.Range())) {
		b.violate("its sheet decides events %v, which are not in the block", r)
	}
}

func (b *blockAudit) checkCounts(recorded, found parcel.Counts) {
	// Printing makes an empty list equal to none.
	if recorded, found := fmt.Sprintf("%+v", recorded), fmt.Sprintf("%+v", found); found != recorded {
		b.violate("the ledger counts %s, but the sheet has %s", recorded, found)
	}
}

// checkTotal checks what the ledger says of all the shares together.
func (b *blockAudit) checkTotal() {
	if len(b.block.Shares) > 0 {
		b.checkCounts(b.block.Counts, model.SumOf(b.block.Shares))
	}
	dead := b.result.Totals.DeadTime
	if damaged := dead > 0 || b.block.Lacks() != model.LacksNothing; damaged != (b.block.State == model.Damaged) {
		b.violate("it is %s with %d events of dead time", b.block.State, dead)
	}
}

// verdict returns the verdict on a held event, and the setting of the share that has it.
func (b *blockAudit) verdict(id uint64) (parcel.Verdict, parcel.Setting) {
	for i := range b.digests {
		if v, ok := b.digests[i].Sheet.Find(id); ok {
			return v, b.digests[i].Sheet.Setting
		}
	}
	return parcel.Verdict{}, parcel.Setting{}
}
