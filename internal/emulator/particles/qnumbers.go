package particles

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// quantumNumbers is what a file declares about a new particle.
type quantumNumbers struct {
	threeCharge float64 // three times the electric charge
	coloured    bool
}

// readQuantumNumbers reads the QNUMBERS blocks in the header of an LHE file. The result has an entry for each declared
// code and for its antiparticle. A block looks like this:
//
//	Block QNUMBERS 9000005 # an axion
//	  1 0 # three times the electric charge
//	  2 1 # the number of spin states
//	  3 1 # the colour representation: 1 is colourless
func readQuantumNumbers(header []byte) (map[int]*quantumNumbers, error) {
	declared := map[int]*quantumNumbers{}
	code, lineNumber := 0, 0 // code is 0 outside a QNUMBERS block
	for line := range bytes.Lines(header) {
		lineNumber++
		text, _, _ := strings.Cut(strings.ToLower(string(line)), "#")
		fields := strings.Fields(text)
		var err error
		switch {
		case len(fields) == 0:
		case len(fields) >= 3 && fields[0] == "block" && fields[1] == "qnumbers":
			code, err = strconv.Atoi(fields[2])
			declared[code], declared[-code] = &quantumNumbers{}, &quantumNumbers{}
		case len(fields) != 2 || strings.Trim(fields[0], "0123456789") != "":
			code = 0
		case code != 0:
			var entry []float64
			if entry, err = lheNumbers(fields, 2); err == nil {
				declared[code].set(entry[0], entry[1])
				declared[-code].set(entry[0], -entry[1])
			}
		}
		if err != nil {
			return nil, fmt.Errorf("line %d, in a QNUMBERS block: %w", lineNumber, err)
		}
	}
	return declared, nil
}

func (q *quantumNumbers) set(key, value float64) {
	const chargeKey, colourKey = 1, 3
	switch key {
	case chargeKey:
		q.threeCharge = value
	case colourKey:
		q.coloured = max(value, -value) > 1
	}
}
