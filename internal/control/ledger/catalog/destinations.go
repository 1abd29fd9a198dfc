package catalog

// The records of what a destination has are kept by its URL, and hold only for one storage and one shape of tables. They
// are forgotten when the URL leaves the policy, when its tables are to have other columns, and when an operator accepts
// other storage at the URL. The movers then go through every run again.

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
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

// AdoptPolicy forgets the records that do not hold under this leader's policy. It waits for a mover that has the same
// policy, so that one control node with a wrong site file changes nothing.
func (tr *Transfers) AdoptPolicy() {
	if tr.adopted {
		return
	}
	tr.adopted = true
	identities, holds := map[string]identity{}, map[string]bool{}
	for _, d := range tr.Policy.To {
		was := tr.Current.Identities[d.URL]
		identities[d.URL], holds[d.URL] = identity{was.Mark, shapeOf(d)}, was.Shape == "" || was.Shape == shapeOf(d)
	}
	if !maps.Equal(tr.Current.Identities, identities) {
		tr.Current.Identities, tr.Dirty[MoversKey] = identities, &tr.Current
	}
	tr.forgetCopies(func(url string) bool { return !holds[url] })
}

// setMark records the mark of one of the policy's destinations.
func (tr *Transfers) setMark(url, mark string) {
	if known, is := tr.Current.Identities[url]; is && known.Mark != mark {
		tr.Current.Identities[url], tr.Dirty[MoversKey] = identity{mark, known.Shape}, &tr.Current
	}
}

// TakeMarks records the marks of the destinations that had none.
func (tr *Transfers) TakeMarks(marks map[string]string) {
	for url, mark := range marks {
		if tr.MarkOf(url) == "" {
			tr.setMark(url, mark)
		}
	}
}

func (tr *Transfers) MarkOf(url string) string { return tr.Current.Identities[url].Mark }

// DescribeDestinations tells a mover how to know each destination.
func (tr *Transfers) DescribeDestinations(orders *nodeapi.MoverOrders) {
	orders.Marks = map[string]string{}
	for _, d := range tr.Policy.To {
		isThere := func(r *timeline.Run) bool { return tr.Covers(r) && len(tr.Of(r.Number).Copies[d.URL].Complete) > 0 }
		if mark := tr.MarkOf(d.URL); mark != "" {
			orders.Marks[d.URL] = mark
		} else if slices.ContainsFunc(tr.fills.Runs, isThere) {
			orders.Unmarked = append(orders.Unmarked, d.URL)
		}
	}
}

// AcceptStorage makes whatever is now at some URLs new destinations.
func (tr *Transfers) AcceptStorage(urls []string) {
	for _, url := range urls {
		tr.setMark(url, "")
	}
	tr.forgetCopies(func(url string) bool { return slices.Contains(urls, url) })
	tr.renewTurn()
}

// forgetCopies forgets what the chosen destinations have, but not what they have lost.
func (tr *Transfers) forgetCopies(chosen func(url string) bool) {
	changed := false
	for _, r := range tr.fills.Runs {
		for url, has := range tr.Of(r.Number).Copies {
			if left := (model.RunCopy{Lost: has.Lost}); chosen(url) && !has.Equal(left) {
				tr.SetCopy(r.Number, url, left)
				changed = true
			}
		}
	}
	if changed {
		tr.renewTurn()
	}
}

// NoteReturn has a block copied again whose archive had been taken for destroyed. A destination may list it with no file.
func (tr *Transfers) NoteReturn(f *timeline.Fill, block uint64) {
	r := f.RunOfBlock(block)
	for url, has := range tr.Of(r.Number).Copies {
		if has.Damaged.Has(block - r.First) {
			has.Damaged, has.Finished = has.Damaged.Minus(ids.Of(ids.One(block-r.First))), false
			tr.SetCopy(r.Number, url, has)
		}
	}
	tr.renewTurn() // also if no record has changed, since a report may be on its way
}

// RewriteFlaggedManifests has the movers write the manifests of the runs with flags once more.
func (tr *Transfers) RewriteFlaggedManifests() {
	changed := false
	for _, r := range tr.fills.Runs {
		for url, has := range tr.Of(r.Number).Copies {
			if has.Flags != 0 && r.Flags.Changes > 0 {
				has.Flags, changed = 0, true
				tr.SetCopy(r.Number, url, has)
			}
		}
	}
	if changed {
		tr.renewTurn()
	}
}

// renewTurn makes the holder of the turn begin again from the records, which its next report would otherwise overwrite.
func (tr *Transfers) renewTurn() {
	if tr.Current.Mover != "" {
		tr.Current.Turn, tr.Dirty[MoversKey] = tr.Next(), &tr.Current
	}
}
