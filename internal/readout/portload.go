package readout

import (
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// portSampleEvery is a multiple of no other period, so that the samples do not keep step with the slices.
const portSampleEvery = 47 * time.Millisecond

// queueing is a connection that can tell whether its packets are waiting for this machine's own port.
type queueing interface{ WaitsForPort() bool }

// portLoad counts how often the readout's own port is busy. Builders cannot tell that if every readout's port is
// equally full, because no wait then stands out. The port is busy for as long as the last piece has not left it.
// It is safe for concurrent use.
type portLoad struct {
	metrics *telemetry.Set

	mu       sync.Mutex
	last     queueing
	lastAt   time.Time
	sampling bool
}

// sending is called before each piece is sent. Samples are taken until a second after the last one.
func (p *portLoad) sending(now time.Time, conn queueing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last, p.lastAt = conn, now; !p.sampling {
		p.sampling = true
		time.AfterFunc(portSampleEvery, p.sample)
	}
}

func (p *portLoad) sample() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.metrics.Counter(model.PortSamples).Add(1); p.last.WaitsForPort() {
		p.metrics.Counter(model.PortBusySamples).Add(1)
	}
	if p.sampling = time.Since(p.lastAt) < time.Second; p.sampling {
		time.AfterFunc(portSampleEvery, p.sample)
	}
}
