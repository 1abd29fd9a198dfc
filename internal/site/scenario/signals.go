package scenario

import "valmont.example/kestrel/internal/site/signalsums"

// Pinned returns the scenario with the checksums of its signal files. It fails if it has others already.
func (s Scenario) Pinned() (_ Scenario, err error) {
	s.SignalSums, err = signalsums.Pin(s.Signal, s.SignalSums)
	return s, err
}

// CheckSignals fails with [signalsums.ErrOther] unless the signal files have the scenario's checksums, if it has any.
func (s Scenario) CheckSignals() error { return signalsums.Check(s.Signal, s.SignalSums) }
