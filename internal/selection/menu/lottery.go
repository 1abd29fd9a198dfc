package menu

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"valmont.example/kestrel/internal/format/ids"
)

// lottery keeps one event in N, chosen by a hash of the event's identity and of the name of the line or stream. Replay
// depends on the hash, so it cannot change.
type lottery uint64

func newLottery(kind, name string) lottery {
	sum := sha256.Sum256([]byte(kind + " " + name))
	return lottery(binary.LittleEndian.Uint64(sum[:]))
}

// keeps reports whether the hash lies in the lowest nth of its range. So what
// is kept at one factor is also kept at every smaller one.
func (l lottery) keeps(fill ids.Fill, id, n uint64) bool {
	if n == 1 {
		return true
	}
	nth, _ := bits.Mul64(mix(mix(uint64(l)+uint64(fill))+id*0x9e3779b97f4a7c15), n)
	return nth == 0
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
