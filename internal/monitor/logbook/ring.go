package logbook

import (
	"fmt"
	"slices"
)

// ring holds the newest items of an endless list. It is stored in a fixed set of pages that are reused in turn, so it
// takes bounded space, and adding an item rewrites only one page.
type ring[Item any] struct {
	name            string
	pages, pageSize int

	next  int // how many items there have ever been
	saved int // likewise, at the last save
	items []Item
}

func (r *ring[Item]) key(page int) string {
	return fmt.Sprintf("%s%s/%d", keyPrefix, r.name, page%r.pages)
}

func (r *ring[Item]) lastPage() int  { return (r.next - 1) / r.pageSize }
func (r *ring[Item]) firstPage() int { return max(r.lastPage()-r.pages+1, 0) }

func (r *ring[Item]) add(item Item) {
	r.next++
	r.items = append(r.items, item)
	r.items = r.items[len(r.items)-(r.next-r.firstPage()*r.pageSize):]
}

func (r *ring[Item]) save(puts map[string][]byte) {
	first := r.firstPage()
	for page := max(r.saved/r.pageSize, first); r.saved < r.next && page <= r.lastPage(); page++ {
		rest := r.items[(page-first)*r.pageSize:]
		puts[r.key(page)] = encode(rest[:min(len(rest), r.pageSize)])
	}
	r.saved = r.next
}

// load reads a ring that has had count items.
func (r *ring[Item]) load(count int, get func(key string) ([]byte, error)) error {
	r.next, r.saved = count, count
	for page := r.firstPage(); count > 0 && page <= r.lastPage(); page++ {
		var items []Item
		if err := read(get, r.key(page), &items); err != nil {
			return err
		}
		if want := min(count-page*r.pageSize, r.pageSize); len(items) != want {
			return fmt.Errorf("%w: %s has %d items, not %d", ErrUnreadable, r.key(page), len(items), want)
		}
		r.items = append(r.items, items...)
	}
	return nil
}

// where returns the items that are wanted, oldest first.
func (r *ring[Item]) where(want func(Item) bool) []Item {
	return slices.DeleteFunc(slices.Clone(r.items), func(item Item) bool { return !want(item) })
}

// amendLast lets change alter the newest item that is wanted, if there is one.
func (r *ring[Item]) amendLast(want func(Item) bool, change func(*Item)) {
	for i, item := range slices.Backward(r.items) {
		if want(item) {
			change(&r.items[i])
			r.saved = min(r.saved, r.next-len(r.items)+i)
			return
		}
	}
}
