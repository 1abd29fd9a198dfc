package scenario

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Upkeep is the keys of a scenario or site file that make up a site.Upkeep. A key that the file leaves out is zero.
type Upkeep struct {
	StartNeeds    *StartNeeds `yaml:"start_needs,omitempty,flow"`
	WriteOffAfter string      `yaml:"write_off_after,omitempty"` // a duration, or "never"
}

// StartNeeds is the key start_needs. Farm and Stores are read by site.ParseQuota.
type StartNeeds struct {
	Farm   string `yaml:"farm,omitempty"`
	Stores string `yaml:"stores,omitempty"`
	Racks  *int   `yaml:"racks,omitempty"`
}

// leastWriteOffAfter is twice the silence after which control takes a node for down.
const leastWriteOffAfter = 10 * time.Second

// Over takes the keys that u leaves out from other.
func (u Upkeep) Over(other Upkeep) Upkeep {
	return Upkeep{cmp.Or(u.StartNeeds, other.StartNeeds), cmp.Or(u.WriteOffAfter, other.WriteOffAfter)}
}

// SiteUpkeep returns the values of keys that CheckUpkeep has accepted.
func (u Upkeep) SiteUpkeep() (values site.Upkeep) {
	if values.WriteOffAfter, _ = time.ParseDuration(u.WriteOffAfter); u.WriteOffAfter == "never" {
		values.WriteOffAfter = site.NeverWriteOff
	}
	if needs := u.StartNeeds; needs != nil {
		values.StartNeeds.Farm, _ = site.ParseQuota(needs.Farm)
		values.StartNeeds.Stores, _ = site.ParseQuota(needs.Stores)
		values.StartNeeds.Racks = *cmp.Or(needs.Racks, new(0))
	}
	return values
}

// CheckUpkeep checks the keys for a site with so many farm nodes, stores and racks of stores.
func (u Upkeep) CheckUpkeep(c *yamlfile.Checker, farm, stores, racks int) {
	c.Require(u.WriteOffAfter == "" || u.WriteOffAfter == "never" || u.SiteUpkeep().WriteOffAfter >= leastWriteOffAfter,
		"write_off_after", "%q is neither `never`, nor a time of at least %v, such as 30m", u.WriteOffAfter, leastWriteOffAfter)
	needs := u.StartNeeds
	if needs == nil {
		return
	}
	checkQuota := func(key, text string, listed int) {
		quota, err := site.ParseQuota(text)
		c.Require(err == nil, key, "%v", err)
		c.Require(quota.Nodes <= listed, key, "a fill would need %d, and the site has %d", quota.Nodes, listed)
	}
	checkQuota("start_needs.farm", needs.Farm, farm)
	checkQuota("start_needs.stores", needs.Stores, stores)
	if needs.Racks != nil {
		yamlfile.Within(c, "start_needs.racks", *needs.Racks, 2, max(racks, 2))
	}
}
