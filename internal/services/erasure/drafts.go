package erasure

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A program's edit is kept in its own words, which need not be sound. If they could not be turned into ops, nothing else says whose
// values they hold.

// A draftOp is one op of those, as JSON.
type draftOp map[string]json.RawMessage

// opsOfDraft returns no ops unless the draft is an array of objects.
func opsOfDraft(kept *decide.Kept) (draft program.Draft, ops []draftOp) {
	draft, _ = program.Decode(kept.Text) // a device's edit has none
	if json.Unmarshal([]byte(draft.Ops), &ops) != nil {
		return draft, nil
	}
	return draft, ops
}

// text returns the member with a name if it is text, and otherwise "". Like the API, it ignores case.
func (op draftOp) text(name string) (text string) {
	for key, member := range op {
		if strings.EqualFold(key, name) {
			_ = json.Unmarshal(member, &text)
		}
	}
	return text
}

// field returns the text that an op sets at a path, or "".
func (op draftOp) field(path string) string {
	var set draftOp
	_ = json.Unmarshal(op["set"], &set)
	if outer, inner, isNested := strings.Cut(path, "."); isNested && set[outer] != nil {
		return draftOp{"set": set[outer]}.field(inner)
	}
	return set.text(path)
}

// tables returns those that an op's collection may mean.
func (op draftOp) tables(version *schema.Version) []*schema.Table {
	if table := version.Table(op.text("collection")); table != nil {
		return []*schema.Table{table}
	}
	return version.Sources(op.text("collection"))
}

// keys returns the record that an op is about if it is in a table, and the parents that it gives that.
func (op draftOp) keys(table *schema.Table) (own lens.Key, parents []lens.Key) {
	own = lens.Key{Table: table.Slot, ID: op.text("id")}
	if source := table.Source; source != nil && source.Kind == schema.Items {
		return lens.Key{Table: table.Slot, ID: op.field(source.Parent)}, nil
	}
	for _, link := range table.Parents() {
		id := op.text("parent")
		if at := slices.IndexFunc(table.Fields, func(f schema.Field) bool { return f.Slot == link.Slot }); at >= 0 {
			id = op.field(table.Fields[at].Path)
		}
		if id != "" {
			parents = append(parents, lens.Key{Table: link.Table, ID: id})
		}
	}
	return own, parents
}

func mentionsInDraft(v *space.View, kept *decide.Kept) (all []mention) {
	_, ops := opsOfDraft(kept)
	for _, op := range ops {
		for _, table := range op.tables(v.Translator().Catalog().Version(kept.Version)) {
			own, parents := op.keys(table)
			m := mention{Address: ownerOf(v, own), isRejected: true}
			for _, parent := range parents {
				m.parents = append(m.parents, ownerOf(v, parent))
			}
			all = append(all, m)
		}
	}
	return all
}

func isAllAboutItems(kept *decide.Kept) bool {
	draft, _ := program.Decode(kept.Text)
	return len(draft.Meant) > 0 && !slices.Contains(draft.Meant, "")
}

// blankDraft returns the text of a kept edit without its erased values.
func (g *targets) blankDraft(v *space.View, kept *decide.Kept) string {
	draft, ops := opsOfDraft(kept)
	isAltered := false
	meant := append(slices.Clip(draft.Meant), make([]string, len(ops))...)
	for i, op := range ops {
		isAltered = g.blankDraftOp(v, kept, op, meant[i]) || isAltered
	}
	if isAltered {
		encoded, _ := json.Marshal(ops) // they were JSON
		draft.Ops = string(encoded)
	} else if ops == nil && g.hasErasedID(func(id string) bool {
		quoted, _ := json.Marshal(id)
		return strings.Contains(draft.Ops, string(quoted))
	}) {
		draft.Ops = ""
	} else {
		return kept.Text
	}
	if draft.Refused != nil {
		draft.Refused.Reason = decide.ErasedReason
	}
	return draft.Encode()
}

func (g *targets) hasErasedID(matches func(id string) bool) bool {
	for key := range g.keys {
		if matches(key.ID) {
			return true
		}
	}
	return false
}

func (g *targets) blankDraftOp(v *space.View, kept *decide.Kept, op draftOp, meant string) (isAltered bool) {
	version := v.Translator().Catalog().Version(kept.Version)
	tables := op.tables(version)
	isGone := len(tables) == 0 && g.hasErasedID(func(id string) bool { return id == op.text("id") })
	var paths []erasedPath
	for _, table := range tables {
		own, _ := op.keys(table)
		isItem := table.Source != nil && table.Source.Kind == schema.Items
		// If nothing says which item it meant, it is the erased record's unless another has an item with its id.
		if isGone = isGone || g.keys[own] || g.items[meant]; isItem && !isGone && meant == "" && kept.Body == "" && g.items[erase.HashOf(op.text("id"))] {
			shown, _ := v.Translator().Get(version.Number, op.text("collection"), op.text("id"), v)
			isGone = shown == nil
		}
		isGone = isGone || isItem && slices.ContainsFunc(table.Fields, func(f schema.Field) bool { return slices.Contains(g.fields, f.Slot) })
		paths = append(paths, g.pathsIn(version, table)...)
	}
	for name, member := range op {
		switch isName := slices.Contains([]string{"op", "collection", "id", "parent"}, strings.ToLower(name)); {
		case isName:
		case isGone:
			delete(op, name)
			isAltered = true
		default:
			op[name] = withoutPaths(member, "", paths, strings.EqualFold(name, "base"))
			isAltered = isAltered || !bytes.Equal(op[name], member)
		}
	}
	return isAltered
}
