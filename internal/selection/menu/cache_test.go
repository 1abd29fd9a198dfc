package menu_test

import (
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestCacheStillChecksTheText(t *testing.T) {
	stored := menutest.Parse(t, menutest.Text)
	var cache menu.Cache
	first, err := cache.ParseStored(stored.Version, stored.Text)
	if again, _ := cache.ParseStored(stored.Version, stored.Text); err != nil || again != first {
		t.Errorf("the menu was parsed twice, or not at all: %v", err)
	}
	if _, err := cache.ParseStored(stored.Version, menu.None); err == nil {
		t.Error("another text was accepted under a known version")
	}
}
