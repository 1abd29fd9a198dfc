package particles

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"go-hep.org/x/hep/lhef"
)

// lheCounts finds the number of processes in a run and of particles in an event.
var lheCounts = regexp.MustCompile(`<(?:init(?:\s[^>]*)?>(?:\s*\S+\s){9}|event(?:\s[^>]*)?>)\s*([^\s<]*)`)

func readLHE(text []byte, each func([]Particle) error) error {
	for _, at := range lheCounts.FindAllSubmatchIndex(text, -1) {
		field := string(text[at[2]:at[3]])
		if count, err := strconv.Atoi(field); err != nil || count < 0 || count > maxCount {
			return fmt.Errorf("line %d: %q should be a count up to %d", 1+bytes.Count(text[:at[2]], []byte("\n")), field, maxCount)
		}
	}
	// go-hep takes no XML declaration or comment before the root element.
	text = text[bytes.Index(text, []byte("<LesHouchesEvents")):]
	var decoder *lhef.Decoder
	err := guarded(func() (err error) {
		decoder, err = lhef.NewDecoder(bytes.NewReader(text))
		return err
	})
	if err != nil {
		return fmt.Errorf("before the first collision: %w", err)
	}
	events := bytes.Count(text, []byte("</event>"))
	for number := 1; number <= events; number++ {
		var e *lhef.HEPEUP
		err := guarded(func() (err error) {
			e, err = decoder.Decode()
			return err
		})
		if err != nil {
			return fmt.Errorf("collision %d: %w", number, err)
		}
		var collision []Particle
		for i, p := range e.PUP {
			if e.ISTUP[i] == finalState {
				collision = append(collision, Particle{int(e.IDUP[i]), p[0], p[1], p[2]})
			}
		}
		if err := each(collision); err != nil {
			return err
		}
	}
	if !bytes.Contains(text, []byte("</LesHouchesEvents>")) {
		return fmt.Errorf("there is no </LesHouchesEvents> after collision %d: %w", events, io.ErrUnexpectedEOF)
	}
	return nil
}
