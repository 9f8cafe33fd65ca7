package space

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// holdFirst has a device write some values to a field in turn, all offline. Only the first write is held.
func holdFirst(t *testing.T, def string, values ...any) *yard {
	y := startYardOf(t, "{create: inspections, fields: {notes: string, risk: int, f: {"+def+"}}}")
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0, "f": values[0]})))
	y.publishRules(riskyNotes)
	edits := []wire.Edit{y.edit(crew, rewriting(values[0], values[1], "notes", "held"))}
	for i := 2; i < len(values); i++ {
		edits = append(edits, onTopOf(uint64(i-1), y.edit(crew, rewriting(values[i-1], values[i]))))
	}
	y.gets(lens.RuleUndecided, van, crew, edits[0])
	for _, edit := range edits[1:] {
		y.gets("", van, crew, edit)
	}
	return y
}

// rewriting changes the field f from one value to another, and may set one other field.
func rewriting(from, to any, other ...string) lens.NamedOp {
	named := change("j", map[string]any{"f": to})
	if named.Base = map[string]any{"f": from}; other != nil {
		named.Set[other[0]] = other[1]
	}
	return named
}

func countedWords(n int) string {
	var words strings.Builder
	for i := range n {
		fmt.Fprint(&words, " w", i)
	}
	return words.String()
}

const mergedText = "type: string, merge: text"

// Nobody else writes, so the field must end as its device last wrote it.
func TestAHeldEditUndoesNoLaterChangeOfItsDevice(t *testing.T) {
	const keyed, unkeyed = "type: array, of: {id: string, a: int, b: int}", "type: array, of: {name: string, a: int, b: int}"
	for _, c := range []struct{ name, def, values string }{
		{"an item is put back", "type: array, of: string", `[["a", "b", "c"], ["a", "d"], ["a", "b", "d"]]`},
		{"a member of a set is put back", "type: array, of: string, merge: set", `[["a", "b"], ["a"], ["a", "b"]]`},
		{"a cleared array is filled again", "type: array, of: string", `[["a", "b"], null, ["b"]]`},
		{"one of two equal items is taken back", "type: array, of: string", `[["a"], ["a", "b", "b"], ["a", "b"]]`},
		{"a member of a map is put back", "type: map, of: int", `[{"a": 1, "b": 2}, {}, {"b": 2}]`},
		{"a field of an item is put back", keyed, `[[{"id": "p", "a": 1, "b": 1}], [{"id": "p", "a": 2, "b": 2}], [{"id": "p", "a": 1, "b": 2}]]`},
		{"a field of an item changes again", unkeyed, `[[{"name": "p", "a": 1, "b": 1}], [{"name": "p", "a": 2, "b": 1}], [{"name": "p", "a": 3, "b": 1}]]`},
		{"a changed item is removed", keyed, `[[{"id": "p", "a": 1}], [{"id": "p", "a": 2}], []]`},
		{"a new member changes", "type: map, of: {a: int, b: int}", `[{}, {"p": {"a": 1, "b": 1}}, {"p": {"a": 1, "b": 2}}]`},
		{"a word is put back", mergedText, `["Seal not worn", "Seal worn", "Seal not worn"]`},
		{"a word is typed again after another", mergedText, `["Seal is worn", "Seal is", "Seal is badly worn"]`},
		{"a word is typed again key by key", mergedText, `["Seal is worn", "Seal is", "Seal is w", "Seal is wor", "Seal is worn"]`},
		{"a word is repeated", mergedText, `["Seal is worn", "Seal is very worn", "Seal is very very worn"]`},
		{"a word is changed back", mergedText, `["Worn seal", "Good seal", "Worn seal"]`},
		{"a line is taken back", mergedText, `["Pump 7.", "Pump 7.\nSeal replaced.", "Pump 7."]`},
		{"the same word goes elsewhere", mergedText, `["It is not leaking.", "It is not leaking. Do not start.", "It is leaking. Do not start."]`},
		{"the same word comes elsewhere", mergedText, `["Pump.", "Pump. Shut the valve.", "Oil the Pump. Shut the valve.", "Oil the Pump."]`},
		{"a paragraph is taken back", mergedText, fmt.Sprintf(`["Pump", "Pump%s", "Pump"]`, countedWords(500))},
	} {
		t.Run(c.name, func(t *testing.T) {
			var values []any
			must.Do(t, json.Unmarshal([]byte(c.values), &values))
			y := holdFirst(t, c.def, values...)
			y.mend()
			y.holds(crew, "j", "notes", "held")
			y.holds(crew, "j", "f", fmt.Sprint(values[len(values)-1]))
		})
	}
}

// Once the device has its verdict, it no longer shows the held words, so any that it removes are others.
func TestAHeldEditKeepsAWordThatItsDeviceRemovesFromAnotherSentence(t *testing.T) {
	y := holdFirst(t, mergedText, "Pump.", "Pump. Do not start.")
	typed, corrected := y.edit(crew, rewriting("Pump.", "Valve not shut. Pump.")), y.edit(crew, rewriting("Valve not shut. Pump.", "Valve shut. Pump."))
	y.gets("", van, crew, typed)
	y.gets("", van, crew, onTopOf(2, corrected))
	y.mend()
	y.holds(crew, "j", "f", "Valve shut. Pump. Do not start.")
}

// The van puts back the word that its held edit cut, and the merge keeps one copy. The second copy in the record is the office's.
func TestAHeldEditLeavesAWordThatWasPutBackThoughAColleagueHasAddedItToo(t *testing.T) {
	y := holdFirst(t, mergedText, "Seal is worn", "Seal is", "Seal is worn")
	y.gets("", office, crew, y.edit(crew, rewriting("Seal is worn", "Belt worn too. Seal is worn")))
	y.mend()
	y.holds(crew, "j", "f", "Belt worn too. Seal is worn")
}

func TestAHeldEditLeavesOutAnItemThatTheNextVersionTookBack(t *testing.T) {
	y := startYardOf(t, "{create: inspections, fields: {notes: string, risk: int, f: {type: array, of: {name: string}}}}", "{rename: inspections.f.name, to: label}")
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0})))
	y.publishRules(riskyNotes)
	items := func(field string, names ...string) (all []any) {
		for _, name := range names {
			all = append(all, map[string]any{field: name})
		}
		return all
	}
	held := y.edit(crew, rewriting(nil, items("name", "seal", "bolt"), "notes", "held"))
	later := wire.Edit{Seen: held.Seen, Ops: must.Get(y.translator.Load().Resolve(2, []lens.NamedOp{rewriting(items("label", "seal", "bolt"), items("label", "bolt"))}))}
	y.gets(lens.RuleUndecided, van, crew, held)
	y.follow(batchOf(van, Run{Space: crew, Seq: 2, Version: 2, Edits: wire.MakeEdits(string(new(onTopOf(1, later)).Append(nil)))}))
	y.mend()
	y.holds(crew, "j", "f", "[map[name:bolt]]")
}

func TestAHeldEditIsOnlyKeptIfTooMuchHasChangedToBeNoted(t *testing.T) {
	y := holdFirst(t, mergedText, "Pump", "Pump"+countedWords(20_000), "Pump")
	y.mend()
	y.holds(crew, "j", "f", "Pump")
	if kept := y.keptIn(crew)[0]; kept.Code != lens.TooLarge || kept.Reapplied != 0 {
		t.Errorf("the edit is kept as %s, and was applied at %d", kept.Code, kept.Reapplied)
	}
}

// A device adds and removes distinct pieces at random. Whatever it does after the held edit, the field ends with those that it last showed.
func TestAHeldEditEndsWithThePiecesThatItsDeviceLastShowed(t *testing.T) {
	for def, join := range map[string]func([]string) any{
		mergedText:                            func(all []string) any { return strings.Join(all, " ") },
		"type: array, of: string":             func(all []string) any { return listOf(all, func(s string) any { return s }) },
		"type: array, of: string, merge: set": func(all []string) any { return listOf(all, func(s string) any { return s }) },
		"type: array, of: {id: string}":       func(all []string) any { return listOf(all, func(s string) any { return map[string]any{"id": s} }) },
	} {
		for seed := range uint64(60) {
			t.Run(fmt.Sprint(def, seed), func(t *testing.T) {
				random, shown := rand.New(rand.NewPCG(seed, 5)), []string{"p0", "p2", "p4"}
				values := []any{join(shown)}
				for range 2 + random.IntN(3) {
					for range 1 + random.IntN(2) {
						piece := fmt.Sprint("p", random.IntN(6))
						if at, has := slices.BinarySearch(shown, piece); has {
							shown = slices.Delete(shown, at, at+1)
						} else {
							shown = slices.Insert(shown, at, piece)
						}
					}
					values = append(values, join(shown))
				}
				y := holdFirst(t, def, values...)
				y.mend()
				text := y.field(crew, "j", "f")
				got := regexp.MustCompile(`p\d`).FindAllString(text, -1)
				if slices.Sort(got); def == mergedText && len(y.conflictsIn(crew)) > 0 {
					// The merge may have taken a word that was typed again for one that had moved. That is a guess, and so a conflict.
					got = slices.DeleteFunc(got, func(word string) bool { return isRetyped(word, values) })
					shown = slices.DeleteFunc(shown, func(word string) bool { return isRetyped(word, values) && strings.Contains(text, word) })
				}
				if !slices.Equal(got, shown) {
					t.Errorf("%q ends as %q", values, text)
				}
			})
		}
	}
}

func listOf(names []string, item func(string) any) []any {
	items := []any{}
	for _, name := range names {
		items = append(items, item(name))
	}
	return items
}

func isRetyped(word string, texts []any) bool {
	has := func(text any) bool { return strings.Contains(text.(string), word) }
	return has(texts[0]) && !has(texts[1]) && slices.ContainsFunc(texts[2:], has)
}
