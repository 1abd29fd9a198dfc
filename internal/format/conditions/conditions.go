// Package conditions has the stored forms that tie a decision to the calibration data with which it was made.
//
// A *condition* is a named piece of calibration data that algorithms read, such as "alignment". A *payload* is one value
// of a condition, and is identified by the SHA-256 of its bytes. A [Set] lists the payloads that one stage uses.
//
// A stored menu names no payload, so it is stored only once however many payloads come. A decision's [Version] joins the
// menu's own version to the IDs of both stages' sets. docs/formats/conditions.md gives the layouts.
package conditions

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// MaxPayloadBytes is the size of the largest payload.
const MaxPayloadBytes = 1 << 30

// Rule says how a menu uses one condition.
type Rule struct {
	Name string `json:"name"`
	// ReadIn says, for each stage, whether one of its algorithms reads the condition.
	ReadIn [2]bool `json:"read_in"`
	// Wait means that stage two does not judge a block until the block has a payload, or has fallen back.
	Wait bool `json:"wait,omitempty"`
	// FallbackAfter is how long after a block's end the wait is over. If it is zero, only a full buffer ends the wait.
	FallbackAfter time.Duration `json:"fallback_after_ns,omitempty"`
	// FallbackToDefault chooses the release's default payload as the fallback, in place of the previous payload.
	FallbackToDefault bool `json:"fallback_to_default,omitempty"`
}

// RuleFor finds a condition among a menu's rules.
func RuleFor(rules []Rule, name string) (Rule, bool) {
	if at := slices.IndexFunc(rules, func(r Rule) bool { return r.Name == name }); at >= 0 {
		return rules[at], true
	}
	return Rule{}, false
}

// Payload is the value that a stage uses for one condition.
type Payload struct {
	Name string `json:"name"`
	// Hash is the SHA-256 of the payload's bytes. It is empty for the default payload, which is part of the release.
	Hash string `json:"hash,omitempty"`
	// FellBack means that stage two gave up waiting for the right payload, and used this one.
	FellBack bool `json:"fell_back,omitempty"`
}

// Default stands for the empty hash wherever a payload is shown or written as text.
const Default = "default"

const fallbackWord = "fallback"

// String is a stored format, since the ID of a set is a hash of it.
func (p Payload) String() string {
	text := p.Name + " " + cmp.Or(p.Hash, Default)
	if p.FellBack {
		text += " " + fallbackWord
	}
	return text
}

// Set lists payloads in order of their conditions' names. A set is never changed once it has been made.
type Set []Payload

// With returns a set in which the payload replaces any other of the same condition.
func (s Set) With(p Payload) Set {
	others := slices.DeleteFunc(slices.Clone(s), func(other Payload) bool { return other.Name == p.Name })
	at, _ := slices.BinarySearchFunc(others, p, func(a, b Payload) int { return cmp.Compare(a.Name, b.Name) })
	return slices.Insert(others, at, p)
}

// Find returns the set's payload of a condition.
func (s Set) Find(name string) (Payload, bool) {
	if at := slices.IndexFunc(s, func(p Payload) bool { return p.Name == name }); at >= 0 {
		return s[at], true
	}
	return Payload{}, false
}

// ID is a hash of the set. It is empty for an empty set.
func (s Set) ID() string {
	if len(s) == 0 {
		return ""
	}
	text := []byte("kestrel payloads 1\n")
	for _, p := range s {
		text = fmt.Appendln(text, p)
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// Sets has the set of stage one, and then that of stage two.
type Sets [2]Set

// HashIn returns the hash of the payload that a stage, 1 or 2, uses. For a condition that its set lacks, stage two uses
// stage one's payload, and stage one uses the default.
func (s Sets) HashIn(stage int, name string) string {
	for _, set := range slices.Backward(s[:stage]) {
		if p, found := set.Find(name); found {
			return p.Hash
		}
	}
	return ""
}

// With returns the sets with a payload in each stage that reads its condition under the given rules.
func (s Sets) With(rules []Rule, p Payload) Sets {
	rule, _ := RuleFor(rules, p.Name)
	for stage, reads := range rule.ReadIn {
		if reads {
			s[stage] = s[stage].With(p)
		}
	}
	return s
}

// Completed returns the sets with payloads from another set, for the conditions that the given stages read and lack.
func (s Sets) Completed(rules []Rule, from Set, stages ...int) Sets {
	for _, p := range from {
		rule, _ := RuleFor(rules, p.Name)
		for _, stage := range stages {
			if _, has := s[stage-1].Find(p.Name); rule.ReadIn[stage-1] && !has {
				s[stage-1] = s[stage-1].With(p)
			}
		}
	}
	return s
}

var (
	wellFormedName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,63}$`)
	wellFormedHash = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// CheckName says why a name cannot be a condition's, if it cannot.
func CheckName(name string) error {
	if !wellFormedName.MatchString(name) {
		return fmt.Errorf("%.80q cannot be a condition's name: use up to 64 lower-case letters, digits and underscores, beginning with a letter", name)
	}
	return nil
}
