// Package frontend is the synthetic detector's electronics: a process that writes
// one readout's ring by the clock, as a card's driver would, or feeds it over TCP.
package frontend

import (
	"context"
	"errors"
	"runtime"
	"time"

	"valmont.example/kestrel/feeder"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/util/rawio"
)

// Config describes the boards of one readout.
type Config struct {
	feeder.Config
	Source *beam.Source
	// Reload makes a source from the signal files with those checksums, for a run that plays others than Source does.
	Reload func(signalSums []string) (*beam.Source, error)
	// Buffer is how far a generator that was held up catches up.
	Buffer time.Duration
	// Turn, from 0 to 1, is this generator's place among hundreds that share a machine, and otherwise 0. If they all wrote at
	// once, they would only wait for its memory, with every core taken from the site (journal/where-the-time-goes-on-one-machine.md).
	Turn float64
}

// Run serves the readout's runs until ctx ends or GiveUp says so.
func Run(ctx context.Context, c Config) error {
	clock, err := rawio.NewClock()
	if err != nil {
		return err
	}
	return errors.Join(c.serve(ctx, clock.Sleep), clock.Close())
}

func (c Config) serve(ctx context.Context, sleep func(time.Duration) error) error {
	g := &generator{Config: c, sleep: sleep, began: time.Now(), shares: make([]share, runtime.GOMAXPROCS(0))}
	return feeder.Serve(ctx, c.Config, g.generate)
}
