package fetch

// Waking costs a machine more than sending does. So readouts that share one get their grants in a burst, if their parts
// together are no larger than one piece may be (journal/the-order-of-grants.md). With larger parts the window would hold
// too few machines to keep the builder's port busy.

import (
	"cmp"
	"slices"
)

// numberMachines gives each readout the number of its machine.
func (f *Fetcher) numberMachines() {
	numbers := map[string]int{}
	for _, s := range f.sources {
		if _, known := numbers[s.Host]; !known {
			numbers[s.Host] = len(numbers)
		}
		s.machine = numbers[s.Host]
	}
	f.machines = len(numbers)
}

// arrange orders the requests of the step that a job has begun.
func (f *Fetcher) arrange(j *Job) {
	requests, bytes := j.Take(), 0.0
	if j.together = false; f.window.asksAtOnce() { // in the same order as other builders, so that one waking serves several
		j.waiting = Queue[Request]{others: requests}
		return
	}
	for i := range requests {
		r := &requests[i]
		bytes += float64(r.Events.Len()) * f.sources[r.Readout].bytesOf(r)
	}
	j.lastMachine = -1
	if j.together = f.machines < len(f.sources) && bytes <= float64(f.machines*f.window.pieceBytes()); j.together {
		slices.SortStableFunc(requests, func(a, b Request) int {
			return cmp.Compare(f.sources[a.Readout].machine, f.sources[b.Readout].machine)
		})
	}
	j.waiting = Arrange(&f.order, j.Attempt, requests, func(r Request) int { return r.Readout })
}

// roomToBegin is the room that the window must have before r is granted. The first request to a machine waits until
// those behind it fit too.
func (f *Fetcher) roomToBegin(j *Job, r *Request) int {
	machine := f.sources[r.Readout].machine
	if !j.together || r.slow || machine == j.lastMachine {
		return r.bytes
	}
	sharing := 1
	for others := j.waiting.others; sharing < len(others) && f.sources[others[sharing].Readout].machine == machine; {
		sharing++
	}
	const leeway = 8 // since their parts differ a little
	return max(r.bytes, min(sharing*(r.bytes+r.bytes/leeway), f.window.pieceBytes()))
}
