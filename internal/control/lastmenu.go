package control

import (
	"sync"

	"valmont.example/kestrel/internal/selection/menu"
)

// lastMenu keeps the newest menu that was made from a text. A wide one can take
// longer than a caller waits, and the call's repeat must not begin the work again.
type lastMenu struct {
	mu         sync.Mutex
	name, text string
	result     func() (*menu.Menu, error)
}

// of is what build gives, which must depend on nothing but name and text.
func (l *lastMenu) of(name string, text []byte, build func() (*menu.Menu, error)) (*menu.Menu, error) {
	l.mu.Lock()
	if l.result == nil || l.name != name || l.text != string(text) {
		l.name, l.text, l.result = name, string(text), sync.OnceValues(build)
	}
	result := l.result
	l.mu.Unlock()
	return result()
}
