package judge

import (
	"bytes"
	"strings"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// setWidths gives the bytes that each of an outcome's sets takes in shared memory. The sets lie in this order: Passed,
// Fired, Failed, Streams and Unexamined.
type setWidths [5]int

func widthsOf(m *menu.Menu) setWidths {
	lines, streams := len(m.Lines)/8+1, len(m.Streams)/8+1
	return setWidths{lines, lines, lines, streams, streams}
}

func (w *setWidths) total() int { return w[0] + w[1] + w[2] + w[3] + w[4] }

// write lays out a result's sets in dst, unless they are all empty.
func (w *setWidths) write(dst []byte, r *menu.Result) (written bool) {
	if len(r.Passed)+len(r.Failed)+len(r.Unexamined) == 0 {
		return false
	}
	clear(dst)
	for i, members := range [...][]int{r.Passed, r.Fired, r.Failed, r.Streams, r.Unexamined} {
		for _, n := range members {
			dst[n/8] |= 1 << (n % 8)
		}
		dst = dst[w[i]:]
	}
	return true
}

// read fills in an outcome's sets. They are cut from pool, so that a whole batch
// allocates a few times and not for each event.
func (w *setWidths) read(src []byte, o *parcel.Outcome, pool *strings.Builder) {
	for i, set := range [...]*parcel.Set{&o.Passed, &o.Fired, &o.Failed, &o.Streams, &o.Unexamined} {
		if members := bytes.TrimRight(src[:w[i]], "\x00"); len(members) > 0 {
			from := pool.Len()
			pool.Write(members)
			*set = parcel.Set(pool.String()[from:])
		}
		src = src[w[i]:]
	}
}
