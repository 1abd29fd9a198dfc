package detector

import (
	"encoding/binary"
	"math"
)

// Hit is one digitised measurement. A payload is a board's hits as
// little-endian words in rising order, which is the order of phi.
//
//	63          40 39        20 19     12 11          0
//	+-------------+------------+---------+-------------+
//	| phi         | z, signed  | time,   | amplitude   |
//	|             |            | signed  |             |
//	+-------------+------------+---------+-------------+
type Hit uint64

// The size of a hit and the units of its fields.
const (
	HitBytes = 8
	// PhiSteps is the number of steps in a full turn.
	PhiSteps       = 1 << 24
	RadiansPerStep = 2 * math.Pi / PhiSteps
	// MMPerStep is the unit of z.
	MMPerStep = 1.0 / 32
	// MaxZ bounds z on either side, in steps.
	MaxZ = 1<<19 - 1
	// Gate bounds the time of a hit from this crossing, in steps of 0.1 ns.
	Gate = 12
	// GeVPerCount is the transverse energy of one count in a calorimeter.
	GeVPerCount = 0.1
	// MaxAmplitude is where a channel saturates.
	MaxAmplitude = 1<<12 - 1
)

// NewHit packs a hit from values in steps. Phi wraps around, and z and
// amplitude saturate.
func NewHit(phi, z int, time int8, amplitude int) Hit {
	z = min(max(z, -MaxZ), MaxZ)
	amplitude = min(max(amplitude, 0), MaxAmplitude)
	return Hit(phi)<<40 | Hit(z&(1<<20-1))<<20 | Hit(uint8(time))<<12 | Hit(amplitude)
}

// Phi is the azimuth in steps, from 0 to PhiSteps-1.
func (h Hit) Phi() int { return int(h >> 40) }

// Z is the position along the beam in steps.
func (h Hit) Z() int { return int(int64(h) << 24 >> 44) }

// Time is the delay in steps behind a particle from this crossing.
func (h Hit) Time() int { return int(int8(h >> 12)) }

// InTime reports whether the hit can come from this crossing.
func (h Hit) InTime() bool { return uint8(h>>12)+Gate <= 2*Gate }

// Amplitude is the deposit in counts.
func (h Hit) Amplitude() int { return int(h & MaxAmplitude) }

// HitAt reads hit i of a payload, which holds len(payload)/HitBytes of them.
func HitAt(payload []byte, i int) Hit {
	return Hit(binary.LittleEndian.Uint64(payload[i*HitBytes:]))
}

// AppendHits appends hits to a payload.
func AppendHits(payload []byte, hits ...Hit) []byte {
	for _, h := range hits {
		payload = binary.LittleEndian.AppendUint64(payload, uint64(h))
	}
	return payload
}

// PhiStep is the step nearest to an angle, not yet wrapped into one turn.
func PhiStep(radians float64) int { return int(math.RoundToEven(radians * (1 / RadiansPerStep))) }

// ZStep is the step nearest to a position along the beam.
func ZStep(mm float64) int { return int(math.RoundToEven(mm * (1 / MMPerStep))) }
