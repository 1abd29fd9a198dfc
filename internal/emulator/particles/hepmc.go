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

var errNoEnd = errors.New("the file does not end with an END_EVENT_LISTING line: it is cut short")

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
	open, perGeV := false, 1.0
	return eachRecord(text, func(fields []string) (err error) {
		switch {
		case fields[0] == "E" || strings.HasPrefix(fields[0], "HepMC::"):
			if open {
				err = each(c)
			}
			c, open = Collision{Weight: 1}, fields[0] == "E"
		case fields[0] == "W" && open && len(fields) > 1: // before the first event it gives names
			if c.Weight, err = strconv.ParseFloat(fields[1], 64); err != nil {
				return fmt.Errorf("the weight %q is not a number", fields[1])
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
				c.Particles = append(c.Particles, Particle{p.PDG, p.Px / perGeV, p.Py / perGeV, p.Pz / perGeV})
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
	err := eachRecord(text, func(fields []string) error {
		if fields[0] == "E" {
			events++
		}
		// It also fails on some forms of the weights' names, parton densities, heavy-ion
		// and cross-section records, which are of no use here.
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
	for number := 1; ; number++ {
		var e hepmc.Event
		err := guarded(func() error { return decoder.Decode(&e) })
		if err == io.EOF && number > events {
			return nil
		}
		if err != nil {
			return fmt.Errorf("collision %d: %w", number, err)
		}
		if err := each(finalParticles(&e)); err != nil {
			return err
		}
	}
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

func finalParticles(e *hepmc.Event) Collision {
	c, perGeV := Collision{Weight: 1}, 1.0
	if len(e.Weights.Slice) > 0 {
		c.Weight = e.Weights.Slice[0]
	}
	if e.MomentumUnit == hepmc.MEV {
		perGeV = 1000
	}
	for _, barcode := range slices.Sorted(maps.Keys(e.Particles)) {
		if p := e.Particles[barcode]; p.Status == finalState {
			c.Particles = append(c.Particles, Particle{int(p.PdgID), p.Momentum.Px() / perGeV, p.Momentum.Py() / perGeV, p.Momentum.Pz() / perGeV})
		}
	}
	return c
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
