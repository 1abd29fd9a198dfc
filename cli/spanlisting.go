package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"valmont.example/kestrel/internal/offline/archive"
)

// spanListing prints decisions in the same form as a listing would, but faster. A production block has two million rows
// and few distinct outcomes, so each outcome's text is made once for a page, and only the IDs are formatted for each
// row.
type spanListing struct {
	out  io.Writer
	json bool
	page []archive.Span
	text []byte
}

func (l *spanListing) add(s archive.Span) error {
	if l.page = append(l.page, s); len(l.page) < listingPage {
		return nil
	}
	return l.flush()
}

func (l *spanListing) flush() (err error) {
	if len(l.page) == 0 {
		return nil
	}
	if l.json {
		l.text, err = appendSpansJSON(l.text[:0], l.page)
	} else {
		l.text = appendSpansTable(l.text[:0], l.page)
	}
	if l.page = l.page[:0]; err == nil {
		_, err = l.out.Write(l.text)
	}
	return err
}

func appendSpansJSON(text []byte, page []archive.Span) ([]byte, error) {
	around := map[*archive.Decision][2][]byte{}
	for _, s := range page {
		parts, known := around[s.Outcome]
		if !known {
			line, err := json.Marshal(s.Outcome)
			if err != nil {
				return nil, err
			}
			parts[0], parts[1], _ = bytes.Cut(append(line, '\n'), []byte(`"first":0,"last":0`))
			around[s.Outcome] = parts
		}
		text = strconv.AppendUint(append(append(text, parts[0]...), `"first":`...), s.First, 10)
		text = append(strconv.AppendUint(append(text, `,"last":`...), s.End-1, 10), parts[1]...)
	}
	return text, nil
}

func appendSpansTable(text []byte, page []archive.Span) []byte {
	const gap = 2
	heading := [...]string{"FIRST", "LAST", "DECISION", "REASON", "MENU"}
	var first, last uint64
	tails := map[*archive.Decision]string{}
	for _, s := range page {
		first, last, tails[s.Outcome] = max(first, s.First), max(last, s.End-1), ""
	}
	var widths [len(heading)]int
	widen := func(cells [len(heading)]string) {
		for i, cell := range cells {
			widths[i] = max(widths[i], utf8.RuneCountInString(cell)+gap)
		}
	}
	widen(heading)
	for d := range tails {
		widen([...]string{strconv.FormatUint(first, 10), strconv.FormatUint(last, 10), string(d.Decision), d.Reason, d.Menu})
	}
	for d := range tails {
		tails[d] = fmt.Sprintf("%-*s%-*s%-*s%s\n", widths[2], d.Decision, widths[3], d.Reason, widths[4], d.Menu, decisionDetail(*d))
	}
	for i, cell := range heading {
		text = fmt.Appendf(text, "%-*s", widths[i], cell)
	}
	text = append(text, "DETAIL\n"...)
	for _, s := range page {
		text = append(appendPadded(appendPadded(text, s.First, widths[0]), s.End-1, widths[1]), tails[s.Outcome]...)
	}
	return text
}

func appendPadded(text []byte, n uint64, width int) []byte {
	end := len(text) + width
	for text = strconv.AppendUint(text, n, 10); len(text) < end; {
		text = append(text, ' ')
	}
	return text
}
