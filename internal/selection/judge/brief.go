package judge

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/selection/menu"
)

// An algorithm may have thousands of examples, and a new child is started for each event that is set aside. So once
// Check has confirmed a fingerprint, it takes a brief one on the first few, and children check themselves by that.

const (
	briefExamples = 8
	mostBriefs    = 256 // in a slot; other algorithms are checked in full
)

// brief is one instance's brief hash, as a slot has it.
type brief struct {
	instance int
	hash     [16]byte
}

func briefKey(name string) string { return name + " brief" }

// briefPlaces shortens a fingerprint's Events.
func briefPlaces(events string) string {
	if events == menu.WithBorrowed {
		events = ""
	}
	places := strings.Fields(events)
	for place := 0; events == "" && place < menu.FixedEvents+briefExamples; place++ {
		places = append(places, strconv.Itoa(place))
	}
	firstExample := slices.IndexFunc(places, func(word string) bool {
		place, _ := strconv.Atoi(word)
		return place >= menu.FixedEvents
	})
	if firstExample >= 0 {
		places = places[:min(len(places), firstExample+briefExamples)]
	}
	return strings.Join(places, " ")
}

// brief is the brief hash of an algorithm that has just given the whole one, or "" if it has too few examples.
func (p *printer) brief(ctx context.Context, instance int, whole menu.Fingerprint) (string, error) {
	places := briefPlaces(whole.Events)
	hasExamples := p.menu.Algorithms[p.menu.AlgorithmOf(instance)].Examples != nil || whole.Events != ""
	if !hasExamples || places == whole.Events {
		return "", nil
	}
	f, err := p.over(ctx, instance, places)
	if !f.Binding() {
		return "", err
	}
	return f.Hash, err
}

// briefsIn lists the brief hashes among those that Check has found.
func briefsIn(m *menu.Menu, own map[string]string) (briefs []brief) {
	for _, i := range m.AllInstances() {
		if hash := own[briefKey(m.FingerprintName(i))]; len(hash) == len(brief{}.hash) {
			briefs = append(briefs, brief{i, [16]byte([]byte(hash))})
		}
	}
	return briefs
}

// briefest is the fingerprint that a child is to give in place of the stored one.
func (s *slot) briefest(instance int, stored menu.Fingerprint) menu.Fingerprint {
	for _, b := range s.briefs[:s.briefCount] {
		if b.instance == instance {
			return menu.Fingerprint{Hash: string(b.hash[:]), Events: briefPlaces(stored.Events)}
		}
	}
	return stored
}
