package audit

import (
	"context"
	"fmt"
	"reflect"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// blockAudit is the audit of one block, by one goroutine.
type blockAudit struct {
	*auditor
	block  api.Block
	sheets []parcel.Sheet // its shares
	// firstRules means that a menu of the block is of those whose verdicts do not tell why an event is quarantined.
	firstRules bool
	result     Result
	buffer     []byte // the event last regenerated
}

// shareAudit is the audit of those of a block's verdicts that have one setting.
type shareAudit struct {
	*blockAudit
	menu  *menu.Menu
	sheet parcel.Sheet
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
	if gone := b.block.Gone; len(gone) > 0 {
		b.violate("the verdicts on %d events from %d on were destroyed", gone.Len(), gone[0].First)
	}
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
	sound := b.checkCopies(ctx, stores)
	for _, share := range shares {
		for i := range share.sheet.Verdicts {
			share.checkVerdict(&share.sheet.Verdicts[i])
		}
		if err := share.rejudge(ctx, sound); err != nil {
			return err
		}
	}
	return nil
}

// readSheets reads the block's sheets from each store, and returns those that gave it.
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
		if err == nil {
			sheets, err = parcel.Shares(sheets)
		}
		switch {
		case err != nil:
			b.violate("the sheet on %s: %v", store, err)
		case len(stores) == 0:
			b.sheets, stores = sheets, []string{store}
		case !reflect.DeepEqual(sheets, b.sheets):
			b.violate("the sheets on %s and %s differ", stores[0], store)
		default:
			stores = append(stores, store)
		}
	}
	return stores
}

// checkShares compares each sheet's heading and counts with the ledger, whose word then counts.
func (b *blockAudit) checkShares(ctx context.Context) (shares []shareAudit, err error) {
	block, recorded := &b.block, b.block.EveryShare()
	if len(b.sheets) > 0 && len(b.sheets) != len(recorded) {
		b.violate("its sheets have %d settings, but the ledger has %d", len(b.sheets), len(recorded))
	}
	for i, want := range recorded {
		var s parcel.Sheet
		if i < len(b.sheets) {
			if s = b.sheets[i]; s.Run != block.Run || s.Block != block.Block || s.Setting != want.Setting {
				b.violate("its sheet is of run %d, block %d, %s, but the ledger has %s", s.Run, s.Block, s.Describe(), want.Describe())
			}
		}
		s.Run, s.Block, s.Setting = block.Run, block.Block, want.Setting
		outline, err := b.Reader.Menu(ctx, want.Menu)
		if err != nil {
			return nil, err
		}
		m, err := b.menus.ParseStored(outline.Version, outline.Text)
		if err != nil {
			return nil, err
		}
		b.firstRules = b.firstRules || m.Rules == 1
		counts := s.Counts()
		b.checkCounts(want.Counts, counts)
		b.result.Totals.Add(counts, m.StreamNames(m.AllStreams()))
		shares = append(shares, shareAudit{b, m, s})
	}
	return shares, nil
}

// checkCover compares sets, as equal counts could hide a missing and an extra ID.
func (b *blockAudit) checkCover() {
	var covered ids.Set
	for _, s := range b.sheets {
		covered.AddSet(s.IDs())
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
		b.checkCounts(b.block.Counts, api.SumOf(b.block.Shares))
	}
	dead := b.result.Totals.DeadTime
	if damaged := dead > 0 || len(b.block.Gone) > 0; damaged != (b.block.State == api.Damaged) {
		b.violate("it is %s with %d events of dead time", b.block.State, dead)
	}
}

// verdict is the one on an event, in whichever share, and that share's setting.
func (b *blockAudit) verdict(id uint64) (parcel.Verdict, parcel.Setting) {
	for i := range b.sheets {
		if v, ok := b.sheets[i].Find(id); ok {
			return v, b.sheets[i].Setting
		}
	}
	return parcel.Verdict{}, parcel.Setting{}
}
