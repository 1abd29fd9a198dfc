package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
)

func TestSpansArePrintedAsAnyListingIs(t *testing.T) {
	outcomes := []*archive.Decision{
		{Run: 1, Decision: parcel.DecisionRejected, Reason: "stage1", Menu: "m", Stage: 1},
		{Run: 1, Block: 12, Decision: parcel.DecisionSaved, Reason: "selected", Menu: "0123456789abcdef", Fired: []string{`"first":0,"last":0 <µ>`}, Streams: []string{"a", "b"}},
		{Run: 1, Decision: parcel.DecisionRejected, Reason: "incomplete", Menu: "m", Boards: []uint16{3, 4}, Masked: parcel.SetOf(7)},
	}
	for _, json := range []bool{false, true} {
		for _, rows := range []uint64{0, 1, listingPage, 3*listingPage + 1} {
			var got, want strings.Builder
			cmd := new(cobra.Command)
			cmd.SetOut(&want)
			spans, plain := &spanListing{out: &got, json: json}, (&options{json: json}).newListing(cmd, "FIRST\tLAST\tDECISION\tREASON\tMENU\tDETAIL")
			for n := range rows {
				s := archive.Span{Range: ids.Range{First: n * n * n * n * n, End: n*n*n*n*n + 1 + n}, Outcome: outcomes[n%(1+min(n/listingPage, 2))]}
				d := s.Decision()
				if spans.add(s) != nil || plain.add(d, func() []any { return []any{d.First, d.Last, d.Decision, d.Reason, d.Menu, decisionDetail(d)} }) != nil {
					t.Fatal("a row was refused")
				}
			}
			if spans.flush() != nil || plain.finish(nil) != nil || got.String() != want.String() {
				t.Errorf("%d rows, JSON %v: got\n%.500s\nwant\n%.500s", rows, json, got.String(), want.String())
			}
		}
	}
}
