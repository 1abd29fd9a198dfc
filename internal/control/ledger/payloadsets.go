package ledger

// A version names each stage's payloads by the ID of a set (package conditions). This file keeps those sets, so that any
// version can be turned back into a menu's text. A set's record is a few lines, and the menu is never stored again.

import (
	"iter"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

const setPrefix = "payloads/"

func (me *menus) loadSet(key string, set *conditions.Set) error {
	if key != setPrefix+set.ID() {
		return errOutOfPlace
	}
	me.sets[set.ID()] = *set
	return nil
}

// putSet stores a set unless it is stored already, and returns its ID.
func (me *menus) putSet(set conditions.Set) string {
	id := set.ID()
	if id != "" && me.sets[id] == nil {
		me.sets[id], me.dirty[setPrefix+id] = set, set
	}
	return id
}

// putSets stores both stages' sets, and returns the version of a menu that has them.
func (me *menus) putSets(menu string, sets conditions.Sets) string {
	me.putSet(sets[0])
	me.putSet(sets[1])
	return conditions.VersionOf(menu, sets)
}

// setsOf returns the sets that a version names, and whether they are all on record.
func (me *menus) setsOf(version string) (sets conditions.Sets, known bool) {
	for stage, id := range conditions.ParseVersion(version).Sets {
		sets[stage] = me.sets[id]
	}
	return sets, conditions.VersionOf(version, sets) == version
}

// PayloadsOf returns the payloads that a version stands for.
func (me *menus) PayloadsOf(version string) (conditions.Sets, error) {
	sets, known := me.setsOf(version)
	if !known {
		me.answers.requireCurrent()
		return sets, rpc.ErrNotFound.With("no payloads are on record for version %q; give all that follows the menu's own version", version)
	}
	return sets, nil
}

// textOf returns the text of a version, which lists its payloads.
func (me *menus) textOf(version string) []byte {
	sets, _ := me.setsOf(version)
	return sets.Before(me.storedText(version))
}

// stageTwoRules yields the rules of the conditions that a stored menu reads in stage two.
func (me *menus) stageTwoRules(menu string) iter.Seq[conditions.Rule] {
	return func(yield func(conditions.Rule) bool) {
		for _, rule := range me.rules[menu] {
			if rule.ReadIn[1] && !yield(rule) {
				return
			}
		}
	}
}

// checkConditions checks that no block has two payloads of one condition, and that every payload which a decision
// could name is on record.
func (c *invariantCheck) checkConditions() {
	l := c.ledger
	if err := l.payloads.table.Check(); err != nil {
		c.violated("%v", err)
	}
	for _, ranges := range l.payloads.table {
		for _, r := range ranges {
			if r.State == model.Waiting || (r.Hash != "" || r.State == model.Given) && !l.releases.hasPayload(r.Hash) {
				c.violated("condition %s is settled for %s without a stored payload", r.Name, r.Place())
			}
		}
	}
	for id, set := range l.menus.sets {
		for _, p := range set {
			if p.Hash != "" && !l.releases.hasPayload(p.Hash) {
				c.violated("set %s names the payload %s, which is not stored", id, p.Hash)
			}
		}
	}
	if _, known := l.menus.setsOf(l.head.Menu); !known {
		c.violated("the payloads of menu %s, which is in force, are not on record", l.head.Menu)
	}
	for _, s := range l.segments.byID {
		if s.Split != nil && s.awaitsJudging() && len(s.Split.Undecided) == 0 {
			c.violated("%v awaits judging, but lists no block whose gate could open", s.id)
		}
	}
}
