package dispatch
import ("os";"strings";"time")
var xs = os.Getenv("K")
func X(k string) bool { return strings.Contains(xs, k) }
var xo = map[*Dispatcher]bool{}
var _ time.Duration
