package fetch

// window counts the bytes that have been granted and have not arrived.
type window struct {
	limit, taken int
}

func newWindow() window { return window{limit: 4 << 20} }

// pieceBytes is the most that one grant should ask for, so that a few are always under way.
func (w *window) pieceBytes() int { return min(w.limit/3, 1<<20) }

// take reserves room. An empty window takes anything, so that one huge event cannot block it.
func (w *window) take(bytes int) bool {
	if w.taken > 0 && w.taken+bytes > w.limit {
		return false
	}
	w.taken += bytes
	return true
}

func (w *window) give(bytes int) { w.taken -= bytes }
