package scenario

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Keeping is the keys of a scenario or site file that make up a site.Keeping. A key that the file leaves out is nil.
type Keeping struct {
	ArchiveCopies    *int           `yaml:"archive_copies,omitempty"`
	ProtectedReserve *time.Duration `yaml:"protected_reserve,omitempty"`
	ScrubPeriod      *time.Duration `yaml:"scrub_period,omitempty"`
}

// Or takes the keys that k leaves out from other.
func (k Keeping) Or(other Keeping) Keeping {
	return Keeping{cmp.Or(k.ArchiveCopies, other.ArchiveCopies), cmp.Or(k.ProtectedReserve, other.ProtectedReserve), cmp.Or(k.ScrubPeriod, other.ScrubPeriod)}
}

// WithDefaults gives the keys that are left out their default values.
func (k Keeping) WithDefaults() site.Keeping {
	k = k.Or(Keeping{new(site.DefaultArchiveCopies), new(site.DefaultProtectedReserve), new(site.DefaultScrubPeriod)})
	return site.Keeping{ArchiveCopies: *k.ArchiveCopies, ProtectedReserve: *k.ProtectedReserve, ScrubPeriod: *k.ScrubPeriod}
}

// CheckFor checks the keys for a site whose stores are in the given number of racks.
func (k Keeping) CheckFor(c *yamlfile.Checker, racks int) {
	const year = 366 * 24 * time.Hour
	values := k.WithDefaults()
	yamlfile.Within(c, "archive_copies", values.ArchiveCopies, 2, 3)
	yamlfile.Within(c, "protected_reserve", values.ProtectedReserve, time.Second, year)
	yamlfile.Within(c, "scrub_period", values.ScrubPeriod, 10*time.Second, year)
	c.Require(k.ArchiveCopies == nil || values.ArchiveCopies <= max(racks, 2), "archive_copies",
		"%d copies need stores in %[1]d racks, and there are stores in %d", values.ArchiveCopies, racks)
}
