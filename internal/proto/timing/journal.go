package timing

import "time"

// LeastJournalPeriod is the JournalPeriod of the first readouts, and so of all that a small site has.
const LeastJournalPeriod = 500 * time.Millisecond

// JournalPeriod is the longest time between two saves of a readout's journal, given the readout's index.
//
// All readouts save the same releases, and after a power cut it is enough that one recalls them. So on a large site most
// save half as often, which spares a disk that they share with the stores (journal/the-cost-of-an-event.md).
func JournalPeriod(readout int) time.Duration {
	const promptReadouts = 32
	if readout < promptReadouts {
		return LeastJournalPeriod
	}
	return 2 * LeastJournalPeriod
}
