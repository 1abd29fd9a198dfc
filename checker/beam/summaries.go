package beam

// This file has the streams that keep summaries, and works out what each summary must hold.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// One stream keeps some boards, and the other keeps tables and a share of whole events.
const (
	BoardStream = "calib"
	TableStream = "turbo"
)

// summaryEnergiesGeV adds to energiesGeV a deposit that only the tables' stream selects, and one for the boards' alone.
var summaryEnergiesGeV = append([]int{17, 30}, energiesGeV...)

const (
	summaryStreams = `  calib: {priority: protected, keep: {boards: [0, %s]}}
  turbo: {priority: protected, keep: {tables: [clusters, trap]}, whole_one_in: %d}
`
	summaryLines = `  - {name: calib, stream: calib, stage1: [{algorithm: clusters, cuts: ["27 < et < 60"]}]}
  - {name: glow, stream: turbo, stage1: [{algorithm: clusters, cuts: ["15 < et < 20"]}]}
  - {name: bright, stream: turbo, stage1: [{algorithm: clusters, cuts: ["et > 40"]}]}
`
)

// wholeOneIn differs between neighbouring menus, so a move changes the whole share.
func (m Menu) wholeOneIn() uint64 { return 3 + uint64(m.Number%2) }

// Summaries gives the sorted streams that keep a summary of a whole event.
func (m Menu) Summaries(energyGeV int) (streams []string) {
	if m.KeptFrom > 0 && energyGeV > 27 && energyGeV < 60 {
		streams = append(streams, BoardStream)
	}
	if m.KeptFrom > 0 && (energyGeV > 15 && energyGeV < 20 || energyGeV > 40) {
		streams = append(streams, TableStream)
	}
	return streams
}

// InWholeShare reports whether the tables' stream saves an event whole if it selects it. The hash is that of docs/formats/segment.md.
func (m Menu) InWholeShare(fill uint32, id uint64) bool {
	const gamma = 0x9E3779B97F4A7C15 // which mix adds first
	name := sha256.Sum256([]byte("whole " + TableStream))
	ofFill := mix(binary.LittleEndian.Uint64(name[:]) + uint64(fill) - gamma)
	nth, _ := bits.Mul64(mix(ofFill+id*gamma-gamma), m.wholeOneIn())
	return nth == 0
}

func (m Menu) keptRange() string { return fmt.Sprint(m.KeptFrom, "-", m.KeptFrom+2) }

// A Summary is what `kestrel events --summaries` must say of an event's contents.
type Summary struct {
	Tables       map[string]int // rows, by name
	FailedTables []string
	Boards       []int
	SHA256       string
}

// Summary works out the summary that some streams keep of an event, which has all boards but the masked ones. The format
// is that of docs/formats/segment.md.
func (b Beam) Summary(id uint64, m Menu, streams []string, masked []int) (s Summary) {
	data := binary.LittleEndian.AppendUint64(nil, uint64(b.Time(id)))
	if s.Tables = map[string]int{}; slices.Contains(streams, TableStream) {
		// The one cluster is the deposit, at z = 0 and 1,024 steps in phi. Each table begins with its number, its width and its rows + 1.
		data, s.Tables["clusters"] = append(data, 0, 4, 2), 1
		for _, value := range []float64{float64(10*b.Energy(id)) * 0.1, 0, 1024 * (2 * math.Pi / (1 << 24)), 1} {
			data = binary.LittleEndian.AppendUint64(data, math.Float64bits(value))
		}
		if b.Fails(id) && !slices.Contains(masked, TrapBoard) {
			data, s.FailedTables = append(data, 1, 1, 0), []string{"trap"}
		} else {
			data, s.Tables["trap"] = append(data, 1, 1, 1), 0
		}
	}
	if slices.Contains(streams, BoardStream) {
		for _, board := range []int{0, m.KeptFrom, m.KeptFrom + 1, m.KeptFrom + 2} {
			if !slices.Contains(masked, board) {
				data, s.Boards = b.event(id).appendFragment(data, board), append(s.Boards, board)
			}
		}
	}
	s.SHA256 = Sum(data)
	return s
}
