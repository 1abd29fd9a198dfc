package control

import (
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
)

func TestAMenuIsMadeAgainOnlyForAnotherNameOrText(t *testing.T) {
	var last lastMenu
	builds := 0
	for i, c := range []struct {
		name, text string
		builds     int
	}{{"", "", 1}, {"a", "x", 2}, {"a", "x", 2}, {"a", "y", 3}, {"b", "y", 4}} {
		m, err := last.of(c.name, []byte(c.text), func() (*menu.Menu, error) {
			builds++
			return &menu.Menu{Name: c.name + c.text}, nil
		})
		if err != nil || m.Name != c.name+c.text || builds != c.builds {
			t.Errorf("call %d gave %q after %d builds: %v", i, m.Name, builds, err)
		}
	}
}
