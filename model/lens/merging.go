package lens

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A setting is the merge setting that a version gives a slot which it shows.
type setting struct {
	slot *Slot
	rule schema.MergeRule
}

// MergeRule returns the merge setting for a write to s by an app of some version, or "" if the later write simply wins.
//
// It is that of the newest version that has the same field, so it holds for old apps that have never heard of it. A field
// that only withdrawn versions have keeps their setting, since what they wrote must still merge. A slot that names a
// record's parent has none.
func (t *Translator) MergeRule(s *Slot, writer uint32) schema.MergeRule {
	rule, _ := t.MergeRuleAsOf(t.head, uint32(len(t.versions)-1), s, writer)
	return rule
}

// HasEverMerged reports whether any version, even a withdrawn one, gives a form of the slot a merge setting.
func (s *Slot) HasEverMerged() bool { return s.origin.ruled }

// MergeRuleAsOf is [Translator.MergeRule] for the time when the catalog had this head and this latest version.
// It also reports whether the answer may depend on the writer.
func (t *Translator) MergeRuleAsOf(head, latest uint32, s *Slot, writer uint32) (_ schema.MergeRule, goesByWriter bool) {
	if !s.origin.ruled || s.IsParentAsOf(latest) || s.ID.Version() > latest {
		return "", false
	}
	for i, number := range [...]uint32{head, writer} {
		for v := t.version(number); v != nil && number <= latest; v = t.version(v.parent) {
			if rule, shown := v.mergeRule(s); shown {
				return rule, i > 0
			}
		}
	}
	for number := latest; number >= s.origin.ID.Version(); number-- {
		if rule, shown := t.version(number).mergeRule(s); shown {
			return rule, true
		}
	}
	return "", true
}

// IsWithdrawnAsOf reports whether a slot had been rolled back when the catalog had this head. It had not if that version, or an
// ancestor, has restored it.
func (t *Translator) IsWithdrawnAsOf(head uint32, s *Slot) bool {
	if !t.catalog.Withdrawn(s.ID.Version()) || t.catalog.IsAncestor(s.ID.Version(), head) {
		return false
	}
	shows := func(table schema.Table) bool {
		return slices.ContainsFunc(table.Fields, func(f schema.Field) bool { return f.Slot == s.ID })
	}
	return !slices.ContainsFunc(t.catalog.Ancestry(head), func(v *schema.Version) bool { return slices.ContainsFunc(v.Tables, shows) })
}

// mergeRule returns the setting that v, which may be nil, gives the same field as s. Each side of a partition
// can have a form of that field, so the nearest decides, and there is no setting if the nearest disagree.
func (v *version) mergeRule(s *Slot) (rule schema.MergeRule, shown bool) {
	if v == nil {
		return "", false
	}
	least := math.MaxInt
	for _, other := range v.settings[s.origin] {
		if len(v.settings[s.origin]) == 1 { // a distance takes the square of a chain's length
			rule, shown = other.rule, true
		} else if distance := s.distance(other.slot); distance < least {
			rule, least, shown = other.rule, distance, true
		} else if distance == least && other.rule != rule {
			rule = ""
		}
	}
	if !rule.Suits(&s.Def.Type) {
		rule = ""
	}
	return rule, shown
}

// distance is 0 from a slot to itself, 1 to one that comes from it, 2 to any other that comes from its source, and so on.
func (s *Slot) distance(other *Slot) int {
	if s == other {
		return 0
	}
	distance := 1
	for ; !other.comesFrom(s); s = s.source {
		distance++
	}
	return distance
}

func (s *Slot) comesFrom(other *Slot) bool {
	return s == other || s.source != nil && s.source.comesFrom(other)
}
