// Package particles reads collisions from the files that physicists exchange:
// CMS open-data CSV, HepMC 2 and 3 text, and Les Houches events.
package particles

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Particle is a final-state particle, with its momentum in GeV.
type Particle struct {
	PDG        int // the Particle Data Group's code
	Px, Py, Pz float64
	// declared is what the file says of this kind of particle, if anything. It outranks what the code's digits suggest.
	declared *quantumNumbers
}

// Collision is one entry of a file.
type Collision struct {
	Particles []Particle
	// Weight is the generator's nominal weight, or 1 if the file gives none.
	Weight float64
	// WeightErr is set if the file has several weights and does not show which one is nominal. It is left to the
	// caller, because the particles can still be used without their weights.
	WeightErr error
}

const (
	maxTextBytes = 1 << 30
	// maxCount bounds any count that a file declares, before memory is taken for it.
	maxCount = 1 << 20
	// maxMomentum, in GeV, is far above any collider's beam.
	maxMomentum = 1e7
	finalState  = 1 // the status code, in HepMC and LHE alike
)

// ReadFile calls each with every collision in a file. The format is told from the
// content, which may be compressed with gzip.
func ReadFile(path string, each func(Collision) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	if err := Read(file, each); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read is ReadFile for a stream. It is an error if there is no collision.
func Read(r io.Reader, each func(Collision) error) error {
	text, err := readText(r)
	if err != nil {
		return err
	}
	read := readCSV
	switch head := text[:min(len(text), 4096)]; {
	case len(head) == 0:
		return errors.New("the file is empty")
	case bytes.Contains(head, []byte("HepMC::Asciiv3")):
		read = readHepMC3
	case bytes.Contains(head, []byte("HepMC::")):
		read = readHepMC2
	case bytes.Contains(head, []byte("<LesHouchesEvents")):
		read = readLHE
	}
	count := 0
	err = read(text, func(c Collision) error {
		count++
		for _, p := range c.Particles {
			if !(max(math.Abs(p.Px), math.Abs(p.Py), math.Abs(p.Pz)) < maxMomentum) {
				return fmt.Errorf("collision %d has the impossible momentum (%g, %g, %g) GeV", count, p.Px, p.Py, p.Pz)
			}
			if !p.known() {
				return fmt.Errorf("collision %d has a final particle with the unknown code %d: declare the particle in a QNUMBERS block of an LHE file, "+
					"or give it a standard code, such as 52 for dark matter", count, p.PDG)
			}
		}
		return each(c)
	})
	if err == nil && count == 0 {
		return errors.New("the file holds no collisions")
	}
	return err
}

// readText returns UTF-8 with a line feed at the end of each line.
func readText(r io.Reader) ([]byte, error) {
	buffered := bufio.NewReader(r)
	r = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		var err error
		if r, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxTextBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxTextBytes {
		return nil, errors.New("the file holds over 1 GiB of text: use a part of it")
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n")), nil
}
