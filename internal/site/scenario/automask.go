package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// AutoMask is the key `auto_mask` of a scenario or site file. A key that the file leaves out is nil.
type AutoMask struct {
	After       *time.Duration `yaml:"after,omitempty"`
	AtMost      *int           `yaml:"at_most,omitempty"`
	UnmaskAfter *time.Duration `yaml:"unmask_after,omitempty"`
	Never       []string       `yaml:"never,omitempty"` // lists of boards
}

// Policy returns the policy with its defaults filled in. It returns nil for a nil AutoMask.
//
// The policy is off unless a file gives it. With it, a dead board costs about a second of saving and not the minutes
// that a person takes. But only an experiment can say which boards its physics can do without, so there is no safe
// default. Turn it on for any site that runs unattended (journal/automatic-masks.md).
func (a *AutoMask) Policy() *site.AutoMask {
	if a == nil {
		return nil
	}
	policy := &site.AutoMask{
		After: *cmp.Or(a.After, new(time.Second)), AtMost: *cmp.Or(a.AtMost, new(8)), UnmaskAfter: *cmp.Or(a.UnmaskAfter, new(5*time.Second)),
	}
	never, _ := parts.Ask(nil, a.Never...) // Check reports the error
	policy.Never = slices.Collect(never.All())
	return policy
}

// Resolved returns a copy that has numbers in place of the names of parts.
func (a *AutoMask) Resolved(c *yamlfile.Checker, names parts.Names) *AutoMask {
	if a == nil {
		return nil
	}
	resolved := *a
	resolved.Never = slices.Clone(a.Never)
	for i, text := range a.Never {
		boards, err := names.Parse(text)
		c.Require(err == nil, fmt.Sprintf("auto_mask.never[%d]", i), "%v", err)
		resolved.Never[i] = boards.Ranges()
	}
	return &resolved
}

// Check checks the keys for a detector with the given number of boards.
func (a *AutoMask) Check(c *yamlfile.Checker, boards int) {
	if a == nil {
		return
	}
	policy := a.Policy()
	yamlfile.Within(c, "auto_mask.after", policy.After, 200*time.Millisecond, time.Hour)
	yamlfile.Within(c, "auto_mask.unmask_after", policy.UnmaskAfter, time.Second, 24*time.Hour)
	yamlfile.Within(c, "auto_mask.at_most", policy.AtMost, 1, maxBoards)
	for i, text := range a.Never {
		_, err := parts.Names(nil).ParseWithin(boards, text)
		c.Require(err == nil, fmt.Sprintf("auto_mask.never[%d]", i), "%v", err)
	}
}
