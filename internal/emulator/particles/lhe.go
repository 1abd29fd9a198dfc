package particles

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

var lheEvent = regexp.MustCompile(`<!--(?s:.*?)-->|<event(?:\s[^>]*)?>`)

// readLHE reads the events and the declarations of new particles. A file is seldom valid XML:
// generators copy their input cards into its header and comments as they are.
func readLHE(text []byte, each func(Collision) error) error {
	at := max(bytes.Index(text, []byte("</header>")), 0)
	headerEnd := at + max(bytes.Index(text[at:], []byte("</init>")), 0) // version 1 has its cards in a comment before <init>
	declared, err := readQuantumNumbers(text[:headerEnd])
	if err != nil {
		return err
	}
	for number := 1; ; {
		tag := lheEvent.FindIndex(text[at:])
		if tag == nil {
			if !bytes.Contains(text[at:], []byte("</LesHouchesEvents>")) {
				return fmt.Errorf("there is no </LesHouchesEvents> after collision %d: %w", number-1, io.ErrUnexpectedEOF)
			}
			return nil
		}
		comment := text[at+tag[0]+1] == '!'
		if at += tag[1]; comment {
			continue
		}
		body, _, closed := bytes.Cut(text[at:], []byte("</event>"))
		if !closed {
			return fmt.Errorf("there is no </event> and no </LesHouchesEvents> after collision %d: %w", number, io.ErrUnexpectedEOF)
		}
		c, line, err := parseLHEEvent(string(body), declared)
		if err != nil {
			return fmt.Errorf("line %d, in collision %d: %w", 1+bytes.Count(text[:at], []byte("\n"))+line, number, err)
		}
		if err := each(c); err != nil {
			return err
		}
		at, number = at+len(body), number+1
	}
}

// parseLHEEvent reads `NUP IDPRUP XWGTUP ...` and then NUP particles, each
// `IDUP ISTUP mothers colours px py pz E m lifetime spin`. line counts from 0.
func parseLHEEvent(body string, declared map[int]*quantumNumbers) (c Collision, line int, err error) {
	const headFields, particleFields = 6, 13
	left := -1 // particles
	for line, text := range strings.Split(body, "\n") {
		fields := strings.Fields(text)
		switch {
		case len(fields) == 0 || fields[0][0] == '#':
		case left < 0:
			head, err := lheNumbers(fields, headFields)
			if err == nil && !(head[0] >= 0 && head[0] <= maxCount) {
				err = fmt.Errorf("%q should be a count up to %d", fields[0], maxCount)
			}
			if err != nil {
				return c, line, err
			}
			left, c.Weight = int(head[0]), head[2]
		case left > 0:
			p, err := lheNumbers(fields, particleFields)
			if err != nil {
				return c, line, err
			}
			if left--; p[1] == finalState {
				c.Particles = append(c.Particles, Particle{int(p[0]), p[6], p[7], p[8], declared[int(p[0])]})
			}
		case strings.Contains(text, "<event"):
			return c, line, errors.New("the next <event> comes before </event>")
		}
	}
	if left != 0 {
		return c, 0, errors.New("it has fewer particles than it declares")
	}
	return c, 0, nil
}

// fortranExponent is for double precision, as in 1.5D+02.
var fortranExponent = strings.NewReplacer("D", "E", "d", "e")

func lheNumbers(fields []string, want int) ([]float64, error) {
	if len(fields) < want {
		return nil, fmt.Errorf("there are %d numbers, and should be %d", len(fields), want)
	}
	numbers := make([]float64, want)
	for i := range numbers {
		var err error
		if numbers[i], err = strconv.ParseFloat(fortranExponent.Replace(fields[i]), 64); err != nil {
			return nil, fmt.Errorf("%q is not a number", fields[i])
		}
	}
	return numbers, nil
}
