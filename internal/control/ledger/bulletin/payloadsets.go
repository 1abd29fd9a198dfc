package bulletin

// A version names each stage's payloads by the ID of a set (package conditions). This file keeps those sets, so that any
// version can be turned back into a menu's text. A set's record is a few lines, and the menu is never stored again.

import (
	"iter"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/rpc"
)

const SetPrefix = "payloads/"

func (me *Menus) LoadSet(key string, set *conditions.Set) error {
	if key != SetPrefix+set.ID() {
		return timeline.ErrOutOfPlace
	}
	me.Sets[set.ID()] = *set
	return nil
}

// PutSet stores a set unless it is stored already, and returns its ID.
func (me *Menus) PutSet(set conditions.Set) string {
	id := set.ID()
	if id != "" && me.Sets[id] == nil {
		me.Sets[id], me.Dirty[SetPrefix+id] = set, set
	}
	return id
}

// PutSets stores both stages' sets, and returns the version of a menu that has them.
func (me *Menus) PutSets(menu string, sets conditions.Sets) string {
	me.PutSet(sets[0])
	me.PutSet(sets[1])
	return conditions.VersionOf(menu, sets)
}

// SetsOf returns the sets that a version names, and whether they are all on record.
func (me *Menus) SetsOf(version string) (sets conditions.Sets, known bool) {
	for stage, id := range conditions.ParseVersion(version).Sets {
		sets[stage] = me.Sets[id]
	}
	return sets, conditions.VersionOf(version, sets) == version
}

// PayloadsOf returns the payloads that a version stands for.
func (me *Menus) PayloadsOf(version string) (conditions.Sets, error) {
	sets, known := me.SetsOf(version)
	if !known {
		me.answers.RequireCurrent()
		return sets, rpc.ErrNotFound.With("no payloads are on record for version %q; give all that follows the menu's own version", version)
	}
	return sets, nil
}

// textOf returns the text of a version, which lists its payloads.
func (me *Menus) textOf(version string) []byte {
	sets, _ := me.SetsOf(version)
	return sets.Before(me.storedText(version))
}

// StageTwoRules yields the rules of the conditions that a stored menu reads in stage two.
func (me *Menus) StageTwoRules(menu string) iter.Seq[conditions.Rule] {
	return func(yield func(conditions.Rule) bool) {
		for _, rule := range me.Rules[menu] {
			if rule.ReadIn[1] && !yield(rule) {
				return
			}
		}
	}
}
