package site

import "time"

// AutoMask is a site's policy for masking sick boards and dead readouts, and for putting them back.
type AutoMask struct {
	// After is how long a board must be sick before it is masked.
	After time.Duration
	// UnmaskAfter is how long it must be sound before it is put back, unless it has been flapping.
	UnmaskAfter time.Duration
	// AtMost is the number of boards that the policy may have masked at one time.
	AtMost int
	// Never lists the boards that the policy may not mask.
	Never []int
}
