package beam

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// The streams of the checker's menus. Only LowStream can be prescaled.
const (
	bigStream = "big"
	jetStream = "jets"
	LowStream = "soft"
	// DebugStream is Kestrel's own.
	DebugStream = "debug"
)

// energiesGeV are the deposits of signal events. Each is far from every cut, and has its own fate: see Outcome.
var energiesGeV = []int{10, 10, 25, 50, 90, 120}

// Energy is the transverse energy of an event's one calorimeter deposit, in GeV. Most events have none.
func (b Beam) Energy(id uint64) int {
	if !b.chance(drawSignal, id, b.Signal) {
		return 0
	}
	energies := energiesGeV
	if b.Summaries {
		energies = summaryEnergiesGeV
	}
	return energies[b.hash(drawEnergy, id)%uint64(len(energies))]
}

// SignalBoard holds the deposit: it is the first calorimeter board of docs/detector.md, behind the tracker's.
func (b Beam) SignalBoard() int {
	return b.Boards - 2*max(1, b.Boards/30) - 3*max(1, b.Boards/60)
}

// TrapBoard is the board that the trap algorithm of docs/detector.md reads.
const TrapBoard = 0

// Fails reports whether an event is made to set off the trap.
func (b Beam) Fails(id uint64) bool {
	if b.Summaries && b.Energy(id) > 0 {
		return b.chance(drawFailing, id, 15*b.Failing)
	}
	return b.chance(drawFailing, id, b.Failing)
}

// appendTrap makes the trap panic or, one time in eight, end its process.
func (e event) appendTrap(dst []byte) []byte {
	kind := byte('P')
	if e.beam.chance(drawFatal, e.id, 1.0/8) {
		kind = 'X'
	}
	return append(append(dst, kind), "\x00\x08trap\xff\x00\x00\x08\xff\xff\xff\xff\xff"...)
}

// appendPayload gives the tracker out-of-time noise of varying length, and the calorimeter its deposit.
func (e event) appendPayload(dst []byte, board int) []byte {
	const outOfTime, timeBits = 100 << 12, 0xFF << 12
	trackers := e.beam.SignalBoard()
	if board == trackers && e.energyGeV > 0 {
		return binary.LittleEndian.AppendUint64(dst, 1<<50|uint64(10*e.energyGeV))
	}
	if board >= trackers {
		return dst
	}
	meanHits := max(0, e.beam.EventBytes-framingBytes*e.beam.Boards) / 8 / trackers
	noise := mix(e.noise + uint64(board))
	for i := range noise % uint64(2*meanHits+1) {
		noise = noise*6364136223846793005 + 1
		dst = binary.LittleEndian.AppendUint64(dst, i<<48|noise>>16&^timeBits|outOfTime)
	}
	if board == TrapBoard && e.beam.Fails(e.id) {
		return e.appendTrap(dst)
	}
	return dst
}

// A Menu is the checker's menu of a given number. All differ in version, and neighbours differ on events of 50 GeV.
type Menu struct {
	Number int
	// KeptFrom is 0 if no stream keeps summaries. Otherwise one keeps board 0, this board and the next two.
	KeptFrom int `json:",omitempty"`
}

const menuTemplate = `name: checker-%d
streams:
  big: {priority: protected}
  jets: {priority: protected}
  soft: {priority: low, prescales: [1, 2, 4, 16]}
lines:
  - {name: soft, stream: soft, stage1: [{algorithm: clusters, cuts: ["5 < et < 15"]}]}
  - {name: big, stream: big, stage1: [{algorithm: clusters, cuts: ["et > 80"]}]}
  - {name: huge, stream: soft, stage1: [{algorithm: clusters, cuts: ["et > 110"]}]}
  - {name: trap, stream: big, stage1: [{algorithm: trap}]}
  - {name: never, stream: soft, stage1: [{algorithm: muons}]}
  - name: jet
    stream: jets
    stage1: [{algorithm: clusters, cuts: ["et > 20"]}]
    stage2: [{algorithm: jets, cuts: ["et > %.3f"]}]
`

func (m Menu) jetCutGeV() float64 { return 35 + 30*float64(m.Number%2) + float64(m.Number)/1000 }

// Text is the menu's file.
func (m Menu) Text() string {
	text := fmt.Sprintf(menuTemplate, m.Number, m.jetCutGeV())
	if m.KeptFrom == 0 {
		return text
	}
	return strings.Replace(text, "lines:\n", fmt.Sprintf(summaryStreams, m.keptRange(), m.wholeOneIn())+"lines:\n", 1) + summaryLines
}

// Outcome works out, without Kestrel, the reason of a whole event that no prescale drops, and the sorted streams that save it.
func (m Menu) Outcome(fill uint32, id uint64, energyGeV int) (reason string, streams []string) {
	if energyGeV > 80 {
		streams = append(streams, bigStream)
	}
	if float64(energyGeV) > m.jetCutGeV() {
		streams = append(streams, jetStream)
	}
	if energyGeV > 5 && energyGeV < 15 || energyGeV > 110 {
		streams = append(streams, LowStream)
	}
	summaries := m.Summaries(energyGeV)
	if slices.Contains(summaries, TableStream) && m.InWholeShare(fill, id) {
		streams = append(streams, TableStream)
	}
	switch {
	case len(streams) > 0:
		return "selected", streams
	case len(summaries) > 0:
		return "summarised", nil
	case energyGeV > 20:
		return "stage2", nil
	}
	return "stage1", nil
}

// Prescales gives each stream's prescale at a level, as the menus declare it.
func (b Beam) Prescales(level int) map[string]int {
	low := []int{1, 2, 4, 16}
	prescales := map[string]int{bigStream: 1, jetStream: 1, LowStream: low[min(level, len(low)-1)]}
	if b.Summaries {
		prescales[BoardStream], prescales[TableStream] = 1, 1
	}
	return prescales
}
