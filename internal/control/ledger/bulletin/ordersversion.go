package bulletin

import "time"

// nextOrdersVersion returns the version for orders whose content has changed, and now has the given checksum.
//
// A node takes orders of the version that it holds for the same orders. So a ledger that was restored from a backup must
// not give other content a version that the lost ledger had used. Versions normally follow the wall clock, in
// microseconds, which prevents that. If the clock has been set back, both ledgers would count up from the same number.
// The step then depends on the content, so that different orders meet only once in a million times.
func nextOrdersVersion(last, sum uint64, now time.Time) uint64 {
	const second = 1_000_000
	clock := uint64(max(now.UnixMicro(), 0))
	if clock+second < last {
		return last + 1 + sum%second
	}
	return max(last+1, clock)
}
