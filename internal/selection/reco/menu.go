package reco

import (
	"bytes"
	_ "embed"
	"fmt"
	"regexp"
)

//go:embed reference.yaml
var referenceMenu []byte

// UnbiasedShare is the share of all events that the reference menu's unbiased
// line saves.
const UnbiasedShare = 1.0 / 200_000

const trapLine = `
  # For fault drills: selects nothing, but breaks on spoiled events.
  - name: trap
    stream: trap
    switchable: true
    stage1:
      - {algorithm: trap}
`

// ReferenceMenu returns the menu that the generator's mix is set for. Each
// variant above 0 has its own name and slightly higher thresholds, all below
// what the mix generates. With traps, the menu also runs the trap algorithm.
func ReferenceMenu(variant int, traps bool) []byte {
	text := bytes.Clone(referenceMenu)
	if variant > 0 {
		step := float64(1 + (variant-1)%10)
		text = bytes.Replace(text, []byte("name: reference"), fmt.Appendf(nil, "name: reference-%d", variant), 1)
		text = bytes.ReplaceAll(text, []byte("pt > 2.5"), fmt.Appendf(nil, "pt > %g", (250+float64(5*step))/100))
		text = bytes.ReplaceAll(text, []byte("et > 50"), fmt.Appendf(nil, "et > %g", (500+float64(2*step))/10))
	}
	if traps {
		// A stream of its own, so that no other counts as unexamined once the line is switched off.
		text = bytes.Replace(text, []byte("streams:\n"), []byte("streams:\n  trap: {priority: protected}\n"), 1)
		text = append(text, trapLine...)
	}
	return text
}

// scoutingStream has the prescales of the reference menu's low-priority stream, or it would keep every event from being
// shed. It comes last among the streams.
const scoutingStream = `  scouting:
    priority: low
    prescales: [1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000]
    keep: {tables: [muon_stubs, muons, clusters, cluster_tracks]}
`

// stageOneOfLine matches a line of the reference menu up to its stage two.
var stageOneOfLine = regexp.MustCompile(`(?m)^  - name: (\w+)\n    stream: \w+\n(    stage1:\n(?:      - .*\n)+)    stage2:`)

// WithScouting adds to a variant of the reference menu the stream scouting, which keeps stage one's tables for every
// event that passes stage one. Each distinct stage one gets a line with no stage two.
func WithScouting(text []byte) []byte {
	lines, seen := []byte("\n"), map[string]bool{}
	for _, line := range stageOneOfLine.FindAllSubmatch(text, -1) {
		if name, stageOne := line[1], string(line[2]); !seen[stageOne] {
			lines, seen[stageOne] = fmt.Appendf(lines, "  - name: scouting_%s\n    stream: scouting\n%s", name, stageOne), true
		}
	}
	text = bytes.Replace(text, []byte("\nlines:\n"), []byte(scoutingStream+"\nlines:\n"), 1)
	return append(bytes.Replace(text, []byte("stream: unbiased"), []byte("stream: [unbiased, scouting]"), 1), lines...)
}
