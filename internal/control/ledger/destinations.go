package ledger

// The records of what a destination has are kept by its URL, and hold only for one storage and one shape of tables. They
// are forgotten when the URL leaves the policy, when its tables are to have other columns, and when an operator accepts
// other storage at the URL. The movers then go through every run again.

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// identity is what the records of one URL hold for.
type identity struct {
	Mark  string `json:"mark,omitempty"`  // the name of a file that a mover has left there
	Shape string `json:"shape,omitempty"` // of its tables
}

func shapeOf(d site.Destination) string {
	if d.Format == "" {
		return ""
	}
	return fmt.Sprintf("%s %q %v", d.Format, slices.Sorted(slices.Values(d.Columns)), d.Payloads)
}

// adoptPolicy forgets the records that do not hold under this leader's policy. It waits for a mover that has the same
// policy, so that one control node with a wrong site file changes nothing.
func (tr *transfers) adoptPolicy() {
	if tr.adopted {
		return
	}
	tr.adopted = true
	identities, holds := map[string]identity{}, map[string]bool{}
	for _, d := range tr.policy.To {
		was := tr.current.Identities[d.URL]
		identities[d.URL], holds[d.URL] = identity{was.Mark, shapeOf(d)}, was.Shape == "" || was.Shape == shapeOf(d)
	}
	if !maps.Equal(tr.current.Identities, identities) {
		tr.current.Identities, tr.dirty[moversKey] = identities, &tr.current
	}
	tr.forgetCopies(func(url string) bool { return !holds[url] })
}

// setMark records the mark of one of the policy's destinations.
func (tr *transfers) setMark(url, mark string) {
	if known, is := tr.current.Identities[url]; is && known.Mark != mark {
		tr.current.Identities[url], tr.dirty[moversKey] = identity{mark, known.Shape}, &tr.current
	}
}

// takeMarks records the marks of the destinations that had none.
func (tr *transfers) takeMarks(marks map[string]string) {
	for url, mark := range marks {
		if tr.markOf(url) == "" {
			tr.setMark(url, mark)
		}
	}
}

func (tr *transfers) markOf(url string) string { return tr.current.Identities[url].Mark }

// describeDestinations tells a mover how to know each destination.
func (tr *transfers) describeDestinations(orders *nodeapi.MoverOrders) {
	orders.Marks = map[string]string{}
	for _, d := range tr.policy.To {
		isThere := func(r *run) bool { return tr.covers(r) && len(tr.of(r.Number).Copies[d.URL].Complete) > 0 }
		if mark := tr.markOf(d.URL); mark != "" {
			orders.Marks[d.URL] = mark
		} else if slices.ContainsFunc(tr.fills.runs, isThere) {
			orders.Unmarked = append(orders.Unmarked, d.URL)
		}
	}
}

// acceptStorage makes whatever is now at some URLs new destinations.
func (tr *transfers) acceptStorage(urls []string) {
	for _, url := range urls {
		tr.setMark(url, "")
	}
	tr.forgetCopies(func(url string) bool { return slices.Contains(urls, url) })
	tr.renewTurn()
}

// forgetCopies forgets what the chosen destinations have, but not what they have lost.
func (tr *transfers) forgetCopies(chosen func(url string) bool) {
	changed := false
	for _, r := range tr.fills.runs {
		for url, has := range tr.of(r.Number).Copies {
			if left := (model.RunCopy{Lost: has.Lost}); chosen(url) && !has.Equal(left) {
				tr.setCopy(r.Number, url, left)
				changed = true
			}
		}
	}
	if changed {
		tr.renewTurn()
	}
}

// noteReturn has a block copied again whose archive had been taken for destroyed. A destination may list it with no file.
func (tr *transfers) noteReturn(f *fill, block uint64) {
	r := f.runOfBlock(block)
	for url, has := range tr.of(r.Number).Copies {
		if has.Damaged.Has(block - r.First) {
			has.Damaged, has.Finished = has.Damaged.Minus(ids.Of(ids.One(block-r.First))), false
			tr.setCopy(r.Number, url, has)
		}
	}
	tr.renewTurn() // also if no record has changed, since a report may be on its way
}

// renewTurn makes the holder of the turn begin again from the records, which its next report would otherwise overwrite.
func (tr *transfers) renewTurn() {
	if tr.current.Mover != "" {
		tr.current.Turn, tr.dirty[moversKey] = tr.next(), &tr.current
	}
}
