package audit

import (
	"context"
	"fmt"
	"reflect"

	"valmont.example/kestrel/internal/api"
	"valmont.example/kestrel/internal/ids"
	"valmont.example/kestrel/internal/menu"
	"valmont.example/kestrel/internal/parcel"
)

// blockAudit is the audit of one block, by one goroutine.
type blockAudit struct {
	*auditor
	block  api.Block
	menu   *menu.Menu
	sheet  parcel.Sheet
	result Result
	buffer []byte // the event last regenerated
}

func (a *auditor) auditBlock(ctx context.Context, block api.Block) (Result, error) {
	if block.State == api.Open && a.live() {
		return Result{Open: 1}, nil
	}
	b := &blockAudit{auditor: a, block: block}
	if err := b.check(ctx); err != nil {
		return Result{}, err
	}
	return b.result, ctx.Err() // a cancelled read is no violation
}

func (b *blockAudit) violate(format string, args ...any) {
	if b.result.Found++; b.result.Found <= maxBlockViolations {
		b.result.Violations = append(b.result.Violations, fmt.Sprintf("block %d: ", b.block.Block)+fmt.Sprintf(format, args...))
	}
}

func (b *blockAudit) check(ctx context.Context) error {
	if b.block.State == api.Open {
		b.result.Open++
		b.violate("it is still open, so its %d events are not known to be decided", b.block.Range().Len())
		return nil
	}
	b.result.Blocks, b.result.Events = 1, b.block.Range().Len()
	outline, err := b.Reader.Menu(ctx, b.block.Menu)
	if err != nil {
		return err
	}
	if b.menu, err = b.menus.ParseStored(outline.Version, outline.Text); err != nil {
		return err
	}
	if gone := b.block.Gone; len(gone) > 0 {
		b.violate("the verdicts on %d events from %d on were destroyed", gone.Len(), gone[0].First)
	}
	stores := b.readSheets(ctx)
	if b.block.Archive != nil && len(stores) == 0 {
		return nil
	}
	b.checkLabel()
	b.checkCover()
	b.checkCounts()
	for i := range b.sheet.Verdicts {
		b.checkVerdict(&b.sheet.Verdicts[i])
	}
	sound := b.checkCopies(ctx, stores)
	return b.rejudge(ctx, sound)
}

// readSheets reads the block's sheet from each store, and returns those that gave it.
func (b *blockAudit) readSheets(ctx context.Context) (stores []string) {
	source := b.block.Archive
	if source == nil {
		return nil
	}
	if b.Reader.Racks(source.Stores) < 2 {
		b.violate("it is on stores %v, which are not in two racks", source.Stores)
	}
	for _, store := range source.Stores {
		sheets, err := b.Reader.Stores.Sheets(ctx, source.Segment, []string{store})
		var sheet parcel.Sheet
		if err == nil {
			sheet, err = parcel.Merge(sheets)
		}
		switch {
		case err != nil:
			b.violate("the sheet on %s: %v", store, err)
		case len(stores) == 0:
			b.sheet, stores = sheet, []string{store}
		case !reflect.DeepEqual(sheet, b.sheet):
			b.violate("the sheets on %s and %s differ", stores[0], store)
		default:
			stores = append(stores, store)
		}
	}
	return stores
}

// checkLabel compares the sheet's heading with the ledger, whose word then counts.
func (b *blockAudit) checkLabel() {
	s, want := &b.sheet, &b.block
	if want.Archive != nil && (s.Run != want.Run || s.Block != want.Block || s.Menu != want.Menu || s.Level != want.Level) {
		b.violate("its sheet is of run %d, block %d, menu %s, level %d, but the ledger has menu %s, level %d", s.Run, s.Block, s.Menu, s.Level, want.Menu, want.Level)
	}
	s.Run, s.Block, s.Menu, s.Level = want.Run, want.Block, want.Menu, want.Level
}

// checkCover compares sets, as equal counts could hide a missing and an extra ID.
func (b *blockAudit) checkCover() {
	covered := b.sheet.IDs()
	for _, r := range covered.Missing(b.block.Range()) {
		b.violate("events %v have no decision", r)
	}
	for _, r := range covered.Minus(ids.Of(b.block.Range())) {
		b.violate("its sheet decides events %v, which are not in the block", r)
	}
}

func (b *blockAudit) checkCounts() {
	counts := b.sheet.Counts()
	// Printing makes an empty list equal to none.
	if found, recorded := fmt.Sprintf("%+v", counts), fmt.Sprintf("%+v", b.block.Counts); found != recorded {
		b.violate("the ledger counts %s, but the sheet has %s", recorded, found)
	}
	if damaged := counts.DeadTime > 0 || len(b.block.Gone) > 0; damaged != (b.block.State == api.Damaged) {
		b.violate("it is %s with %d events of dead time", b.block.State, counts.DeadTime)
	}
	b.result.Totals.Add(counts, b.menu.StreamNames(^uint32(0)))
}
