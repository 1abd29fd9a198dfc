package destination

import (
	"os"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/site"
)

// otherPatience is how long another folder may take to answer while the caller's own does.
const otherPatience = 5 * time.Second

// overdue counts the comparisons that hang, by the folder above the other one. All runs at a destination share that.
var overdue = struct {
	sync.Mutex
	count map[string]int
}{count: map[string]int{}}

// Same reports whether another URL names the caller's own folder, which need not exist any more. A folder that hangs while
// the caller's answers is another one, so a hung mount holds up only the work that needs its files.
func Same(own, other string) bool { return same(own, other, site.SamePlace) }

func same(own, other string, compare func(a, b string) bool) bool {
	if own == other || !strings.HasPrefix(own, "file:") || !strings.HasPrefix(other, "file:") {
		return compare(own, other)
	}
	_, _ = os.Stat(site.PlaceOf(own, ".")) // only to wait for it
	above := site.PlaceOf(other, "..")
	addOverdue := func(n int) int {
		overdue.Lock()
		defer overdue.Unlock()
		count := overdue.count[above] + n
		if overdue.count[above] = count; count == 0 {
			delete(overdue.count, above)
		}
		return count
	}
	if addOverdue(0) > 0 {
		return false
	}
	answer := make(chan bool, 1)
	go func() { answer <- compare(own, other) }()
	select {
	case is := <-answer:
		return is
	case <-time.After(otherPatience):
		addOverdue(1)
		go func() { <-answer; addOverdue(-1) }()
		return false
	}
}
