package scenario

import (
	"cmp"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// AutoMask is the key `auto_mask` of a scenario or site file. A key that the file leaves out is nil.
type AutoMask struct {
	After       *time.Duration `yaml:"after,omitempty"`
	AtMost      *int           `yaml:"at_most,omitempty"`
	UnmaskAfter *time.Duration `yaml:"unmask_after,omitempty"`
	Never       []string       `yaml:"never,omitempty"` // boards such as 7, and ranges such as 0-15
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
	for _, text := range a.Never {
		first, last, valid := site.BoardRange(text)
		for board := first; valid && board <= last; board++ {
			policy.Never = append(policy.Never, board)
		}
	}
	return policy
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
		_, last, valid := site.BoardRange(text)
		key := fmt.Sprintf("auto_mask.never[%d]", i)
		c.Require(valid, key, "%q is not a board, such as 7, or a range of boards, such as 0-15", text)
		c.Require(last < boards, key, "there is no board %d; the detector has boards 0 to %d", last, boards-1)
	}
}
