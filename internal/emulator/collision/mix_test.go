package collision

import (
	"math/rand/v2"
	"testing"

	"valmont.example/kestrel/internal/site/scenario"
)

// definedPick is the frozen definition of the collision that an event shows.
func definedPick(m *mix, id uint64) int {
	hash := scramble(m.pickKey + id*golden)
	process := 0
	for hash>>11 >= m.bounds[process] {
		process++
	}
	s := &m.ordinary[process]
	if scramble(m.trainKey+id/m.burst*golden)>>11 < m.busyBelow {
		s = &m.busy[process]
	}
	return s.pick(scramble(hash))
}

func TestConsecutiveEventsShowTheCollisionsThatTheirIDsDefine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		sc := scenario.Default()
		sc.Seed, sc.Busy.Fraction, sc.Busy.Burst = random.Uint64(), random.Float64(), random.IntN(1<<random.IntN(12))
		sc.Menu.Stage1Pass = random.Float64()
		sc.Menu.Saved = sc.Menu.Stage1Pass * random.Float64()
		m := newMix(sc, shares(sc.Menu, random.IntN(2) == 0))
		for process := range m.ordinary {
			m.ordinary[process], m.busy[process] = span{first: 2000 * process, count: 1000}, span{first: 2000*process + 1000, count: 100}
		}
		m.ordinary[FromFile].bounds = []uint64{1 << 50, 1 << 52, 1 << 53}
		first, picked := random.Uint64()>>(1+random.IntN(63)), make([]int32, random.IntN(3000))
		m.PickAll(first, picked)
		for i, collision := range picked {
			if id := first + uint64(i); int(collision) != definedPick(&m, id) || int(collision) != m.Pick(id) {
				t.Fatalf("seed %d: event %d shows collision %d, and alone %d; want %d", sc.Seed, id, collision, m.Pick(id), definedPick(&m, id))
			}
		}
	}
}
