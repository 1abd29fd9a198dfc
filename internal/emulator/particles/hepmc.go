package particles

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go-hep.org/x/hep/hepmc"
)

var (
	errNoEnd      = errors.New("the file does not end with an END_EVENT_LISTING line: it is cut short")
	errFewWeights = errors.New("there are fewer weights than names of weights")
)

// eachRecord calls f with the fields of each line that has any, and adds the
// line's number to an error.
func eachRecord(text []byte, f func(fields []string) error) error {
	number, ended := 0, false
	for line := range bytes.Lines(text) {
		number++
		fields := strings.Fields(string(line))
		if len(fields) == 0 {
			continue
		}
		ended = strings.HasSuffix(fields[0], "END_EVENT_LISTING")
		if err := f(fields); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if !ended {
		return errNoEnd
	}
	return nil
}

// readHepMC3 reads the Asciiv3 format, which go-hep cannot.
func readHepMC3(text []byte, each func(Collision) error) error {
	var c Collision
	open, perGeV, nominal := false, 1.0, 0
	return eachRecord(text, func(fields []string) (err error) {
		switch {
		case fields[0] == "E" || strings.HasPrefix(fields[0], "HepMC::"):
			if open {
				err = each(c)
			}
			c, open = Collision{Weight: 1}, fields[0] == "E"
			if !open {
				nominal = 0 // each of several joined files has its own names
			}
		case fields[0] == "W" && !open:
			// Before the first event, this record names the weights. HepMC 3 keeps the generator's order, so the first
			// weight is nominal unless a name says otherwise.
			nominal, _ = nominalWeight(strings.Split(strings.Join(fields[1:], " "), `\|`))
		case fields[0] == "W" && len(fields) > 1:
			weights := fields[1:]
			if nominal >= len(weights) {
				return errFewWeights
			}
			if c.Weight, err = strconv.ParseFloat(weights[nominal], 64); err != nil {
				return fmt.Errorf("the weight %q is not a number", weights[nominal])
			}
		case fields[0] == "U":
			if len(fields) < 2 || fields[1] != "GEV" && fields[1] != "MEV" {
				return errors.New("the unit of momentum must be GEV or MEV")
			}
			perGeV = map[string]float64{"GEV": 1, "MEV": 1000}[fields[1]]
		case fields[0] == "P":
			var p Particle
			var id, parent, status int
			var energy, mass float64
			_, err = fmt.Sscan(strings.Join(fields[1:], " "), &id, &parent, &p.PDG, &p.Px, &p.Py, &p.Pz, &energy, &mass, &status)
			if err != nil {
				return fmt.Errorf("a particle is `P id parent pdg px py pz energy mass status`: %w", err)
			}
			if status == finalState {
				c.Particles = append(c.Particles, Particle{PDG: p.PDG, Px: p.Px / perGeV, Py: p.Py / perGeV, Pz: p.Pz / perGeV})
			}
		}
		return err
	})
}

func readHepMC2(text []byte, each func(Collision) error) error {
	// go-hep trusts counts, splits on single spaces, and takes a file that
	// stops short for a whole one. So it is given only checked, tidy records.
	var tidy bytes.Buffer
	events := 0
	weightNames := map[int]string{} // the N record of each event at which that record changes
	lastNames := ""
	err := eachRecord(text, func(fields []string) error {
		if fields[0] == "E" {
			events++
		}
		if fields[0] == "N" && len(fields) > 2 {
			if names := strings.Join(fields[2:], " "); names != lastNames {
				weightNames[events], lastNames = names, names
			}
		}
		// go-hep also fails on some forms of the records for weights' names, parton densities, heavy ions and cross
		// sections, so those are left out.
		if !slices.Contains([]string{"N", "F", "H", "C"}, fields[0]) && (events == 0 || !strings.HasPrefix(fields[0], "HepMC::")) {
			tidy.WriteString(strings.Join(fields, " ") + "\n")
		}
		if fields[0] == "E" {
			tidy.WriteString("U GEV MM\n") // unless the event says otherwise; go-hep would assume MeV
		}
		return checkCounts(fields)
	})
	if err != nil || events == 0 {
		return err
	}
	decoder := hepmc.NewDecoder(&tidy)
	var names []string
	for number := 1; ; number++ {
		var e hepmc.Event
		err := guarded(func() error { return decoder.Decode(&e) })
		if err == io.EOF && number > events {
			return nil
		}
		if err != nil {
			return fmt.Errorf("collision %d: %w", number, err)
		}
		if quoted, changed := weightNames[number]; changed {
			names = strings.Split(strings.TrimSuffix(strings.TrimPrefix(quoted, `"`), `"`), `" "`)
		}
		c := Collision{Particles: finalParticles(&e)}
		c.Weight, c.WeightErr = hepMC2Weight(e.Weights.Slice, names)
		if err := each(c); err != nil {
			return err
		}
	}
}

// hepMC2Weight picks the nominal weight. HepMC 2 sorts named weights by name, so their order says nothing.
func hepMC2Weight(weights []float64, names []string) (float64, error) {
	nominal, found := nominalWeight(names)
	switch {
	case len(weights) == 0:
		return 1, nil
	case len(weights) < len(names):
		return 0, errFewWeights
	case len(names) > 1 && !found:
		return 0, fmt.Errorf(`none of the %d weights, such as %q, has the name of a nominal weight: call that one "nominal" in the N records`, len(names), names[0])
	}
	return weights[nominal], nil
}

// checkCounts bounds the fields of a HepMC 2 record that size a list.
func checkCounts(fields []string) error {
	places := map[string][]int{"E": {8, 11}, "V": {7, 8, 9}, "P": {12}}[fields[0]]
	for i := 0; i < len(places); i++ {
		if places[i] >= len(fields) {
			return fmt.Errorf("the %s record has only %d fields", fields[0], len(fields))
		}
		count, err := strconv.Atoi(fields[places[i]])
		if err != nil || count < 0 || count > maxCount {
			return fmt.Errorf("field %d is %q, and should be a count up to %d", places[i]+1, fields[places[i]], maxCount)
		}
		if fields[0] == "E" && i == 1 {
			places = append(places, 12+count) // the weights follow the random states
		}
	}
	return nil
}

func finalParticles(e *hepmc.Event) (final []Particle) {
	perGeV := 1.0
	if e.MomentumUnit == hepmc.MEV {
		perGeV = 1000
	}
	for _, barcode := range slices.Sorted(maps.Keys(e.Particles)) {
		if p := e.Particles[barcode]; p.Status == finalState {
			final = append(final, Particle{PDG: int(p.PdgID), Px: p.Momentum.Px() / perGeV, Py: p.Momentum.Py() / perGeV, Pz: p.Momentum.Pz() / perGeV})
		}
	}
	return final
}

// guarded turns the panics that go-hep's decoders have on malformed input into errors.
func guarded(decode func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("malformed record: %v", cause)
		}
	}()
	return decode()
}
