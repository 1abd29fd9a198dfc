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
	"log/slog"
	"math"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Particle is a final-state particle, with its momentum in GeV.
type Particle struct {
	PDG        int // the Particle Data Group's code
	Px, Py, Pz float64
}

// collision is one entry of a file. Its weight is 1 if the file gives none.
type collision struct {
	particles []Particle
	weight    float64
}

// Weights sums up a file's event weights, which the emulator does not apply: a
// beam has no way to show a collision a negative number of times.
type Weights struct {
	Collisions, Negative int
	Least, Most          float64
}

func (w *Weights) add(weight float64) {
	if w.Collisions++; w.Collisions == 1 {
		w.Least, w.Most = weight, weight
	}
	if weight < 0 {
		w.Negative++
	}
	w.Least, w.Most = min(w.Least, weight), max(w.Most, weight)
}

const (
	maxTextBytes = 1 << 30
	// maxCount bounds any count that a file declares, before memory is taken for it.
	maxCount = 1 << 20
	// maxMomentum, in GeV, is far above any collider's beam.
	maxMomentum = 1e7
	finalState  = 1 // the status code, in HepMC and LHE alike
)

// ReadFile calls each with the particles of every collision in a file. The
// format is told from the content, which may be compressed with gzip. It warns of unequal weights.
func ReadFile(path string, each func([]Particle) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	w, err := Read(file, each)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if w.Least != w.Most {
		slog.Warn("the file's events are weighted, and each is used equally often, so rates and spectra will not be the generator's",
			"file", path, "collisions", w.Collisions, "negative", w.Negative, "least", w.Least, "most", w.Most)
	}
	return nil
}

// Read is ReadFile for a stream. It is an error if there is no collision.
func Read(r io.Reader, each func([]Particle) error) (w Weights, err error) {
	text, err := readText(r)
	if err != nil {
		return w, err
	}
	read := readCSV
	switch head := text[:min(len(text), 4096)]; {
	case len(head) == 0:
		return w, errors.New("the file is empty")
	case bytes.Contains(head, []byte("HepMC::Asciiv3")):
		read = readHepMC3
	case bytes.Contains(head, []byte("HepMC::")):
		read = readHepMC2
	case bytes.Contains(head, []byte("<LesHouchesEvents")):
		read = readLHE
	}
	err = read(text, func(c collision) error {
		w.add(c.weight)
		for _, p := range c.particles {
			if !(max(math.Abs(p.Px), math.Abs(p.Py), math.Abs(p.Pz)) < maxMomentum) {
				return fmt.Errorf("collision %d has the impossible momentum (%g, %g, %g) GeV", w.Collisions, p.Px, p.Py, p.Pz)
			}
		}
		return each(c.particles)
	})
	if err == nil && w.Collisions == 0 {
		return w, errors.New("the file holds no collisions")
	}
	return w, err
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
