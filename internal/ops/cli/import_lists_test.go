package cli_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests are of upserts to lists and arrays that people work on too. Each story is played on every kind of those.

// A sequence is the field uses of one record. Its members are single letters, which are plain values or the names of items.
type sequence struct {
	importDesk
	isList, isPlain bool
}

func onEachSequence(t *testing.T, story func(sequence)) {
	t.Parallel()
	const array = "{add: parts.uses, type: array, of: {name: string, note: string}}"
	for kind, steps := range map[string]string{
		"an array":                array,
		"an array with its items": array,
		"an array that merges":    "{add: parts.uses, type: array, merge: set, of: {name: string, note: string}}",
		"a list":                  "{add: parts.uses, type: list, of: {name: string, note: string}}",
		"a list of plain values":  "{add: parts.uses, type: list, of: string}",
	} {
		t.Run(kind, func(t *testing.T) {
			atDesk(t, func(d importDesk) {
				if d.publish(2, steps); strings.Contains(kind, "its items") {
					d.publish(3, "{extract: parts.uses, parent: part}")
				}
				story(sequence{d, strings.Contains(kind, "list"), strings.Contains(kind, "plain")})
			})
		})
	}
}

func (s sequence) file(letters string) string {
	members := []any{}
	for _, letter := range strings.Split(letters, "") {
		if s.isPlain {
			members = append(members, letter)
		} else {
			members = append(members, map[string]any{"name": letter})
		}
	}
	return string(must.Get(json.Marshal(map[string]any{"id": "j", "uses": members})))
}

func (s sequence) stored() []any {
	record, _, err := s.client.Record(s.Context(), s.space, "parts", "j", 2)
	must.Do(s, err)
	members, _ := record["uses"].([]any)
	return members
}

func letterOf(member any) string {
	if item, isItem := member.(map[string]any); isItem {
		return fmt.Sprint(item["name"])
	}
	return fmt.Sprint(member)
}

func (s sequence) letters() (letters string) {
	for _, member := range s.stored() {
		letters += letterOf(member)
	}
	return letters
}

// night upserts a row, which must open no conflict and leave the record with the wanted members.
func (s sequence) night(row, want string) {
	s.Helper()
	if s.upsert(s.file(row), 0, "--version=2"); s.letters() != want {
		s.Errorf("the row %q gave %q, and not %q", row, s.letters(), want)
	}
}

// arrange has a technician add, remove and reorder members.
func (s sequence) arrange(letters string) {
	s.Helper()
	before, after := s.stored(), []any{}
	for _, letter := range strings.Split(letters, "") {
		if at := strings.Index(s.letters(), letter); at >= 0 {
			after = append(after, before[at])
		} else if s.isPlain {
			after = append(after, letter)
		} else {
			after = append(after, map[string]any{"name": letter})
		}
	}
	s.save(before, after)
}

func (s sequence) save(before, after []any) {
	s.Helper()
	s.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "parts", ID: "j", Set: map[string]any{"uses": after}, Base: map[string]any{"uses": before}})
}

// annotate has a technician set a field of the last item.
func (s sequence) annotate(field, text string) {
	s.Helper()
	after := s.stored()
	after[len(after)-1].(map[string]any)[field] = text
	s.save(s.stored(), after)
}

func TestARowThatRepeatsAnAddedMemberDoesNotBringItBack(t *testing.T) {
	onEachSequence(t, func(s sequence) {
		s.night("a", "a")
		s.arrange("ax")
		s.night("ax", "ax")
		s.arrange("a")
		s.night("ax", "a")
		s.night("axb", "ab")
		s.arrange("aby")
		s.night("axby", "aby")
		s.night("axb", "ab")
	})
}

func TestARowThatRepeatsARemovalDoesNotMakeItAgain(t *testing.T) {
	onEachSequence(t, func(s sequence) {
		s.night("abc", "abc")
		if !s.isPlain {
			s.annotate("note", "hers")
		}
		s.arrange("a")
		s.night("ad", "ad")
		s.arrange("adb")
		s.night("ad", "adb")
		s.upsert(s.file("adc"), 0, "--version=2")
		if got := s.letters(); got != "adbc" && got != "adcb" {
			s.Errorf("a row that has a member again gave %q", got)
		}
	})
}

func TestTheBaseOfAMovedRecordLearnsOfARepeatedMember(t *testing.T) {
	onEachSequence(t, func(s sequence) {
		s.night("a", "a")
		s.arrange("ax")
		s.importDesk = s.moved("j")
		s.night("ax", "ax")
		s.arrange("a")
		s.night("ax", "a")
	})
}

func TestAPlainListMayHaveAValueTwice(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.uses, type: list, of: string}")
		s := sequence{d, true, true}
		s.night("aba", "aba")
		s.save(s.stored(), []any{"a", "b", "a", "b"})
		s.night("aab", "aabb")
		s.night("aabb", "aabb")
		s.save(s.stored(), []any{"a", "a", "b"})
		s.night("aabb", "aab")
		s.night("ba", "ba")
	})
}

func TestAnUnchangedRowLeavesAnItemThatSomebodyHasRestored(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const dropped = `{"id":"k","title":"K","steps":[]}`
		d.upsert(`{"id":"k","title":"K","steps":[{"id":"1"}]}`, 0)
		before := d.records()
		d.writeAs("ana", 1, lens.NamedOp{Op: "delete", Collection: "kits.steps", ID: "1"})
		d.upsert(dropped, 0)
		d.writeAs("ana", 1, lens.NamedOp{Op: "restore", Collection: "kits.steps", ID: "1"})
		d.upsert(dropped, 0)
		d.holds(before)
	})
}

func TestAnUpsertReplacesNoOrderUnseen(t *testing.T) {
	onEachSequence(t, func(s sequence) {
		s.night("abc", "abc")
		s.night("acb", "acb")
		s.arrange("cab")
		s.night("acb", "cab")
		s.night("acbd", "cabd")
		for _, row := range []string{"bacd", "aecbd"} {
			said, err := s.run("a.ndjson", s.file(row), "--upsert", "--version=2")
			isRefused := err != nil && strings.Contains(said, "which somebody has changed too") && s.letters() == "cabd"
			isMerged := err == nil && row == "aecbd" && s.letters() == "caebd"
			if !isRefused && !isMerged {
				s.Errorf("the row %q gave %q: %s", row, s.letters(), said)
			}
		}
		s.night("caebd", "caebd")
		s.night("abcde", "abcde")
		s.arrange("edcba")
		s.night("abcde", "edcba")
	})
}

func TestAnItemThatARowRepeatsKeepsWhatOthersWriteInIt(t *testing.T) {
	onEachSequence(t, func(s sequence) {
		if s.isPlain {
			return
		}
		s.night("a", "a")
		s.arrange("ax")
		s.annotate("note", "hers")
		repeated := `{"id":"j","uses":[{"name":"a"},{"name":"x","note":"hers"}]}`
		s.upsert(repeated, 0, "--version=2")
		s.annotate("note", "newer")
		s.upsert(repeated, 0, "--version=2")
		if note := s.stored()[1].(map[string]any)["note"]; note != "newer" {
			s.Errorf("an unchanged row gave the note %v", note)
		}
		conflicts := 1
		if s.isList { // her create of the item loses too
			conflicts++
		}
		s.upsert(s.file("a"), conflicts, "--version=2")
	})
}

// only returns the letters of a text that another has, or else those that it lacks.
func only(has bool, letters, other string) string {
	return strings.Map(func(letter rune) rune {
		if strings.ContainsRune(other, letter) != has {
			return -1
		}
		return letter
	}, letters)
}

// vary adds, removes or moves a letter, or leaves the text as it is.
func vary(dice *rand.Rand, letters string) string {
	letter := string(rune('a' + dice.IntN(6)))
	rest := only(false, letters, letter)
	at := dice.IntN(len(rest) + 1)
	return []string{letters, rest, rest + letter, rest[:at] + letter + rest[at:]}[dice.IntN(4)]
}

func TestEachNightMakesJustTheChangesOfItsRow(t *testing.T) {
	onEachSequence(t, func(s sequence) {
		dice, base := rand.New(rand.NewPCG(2, 2)), "abc"
		s.night(base, base)
		for range 30 {
			hers := vary(dice, vary(dice, s.letters()))
			if s.isList && !s.isPlain { // an item that she added in place of one that she had removed would be her own
				hers = only(false, hers, only(false, base, s.letters()))
			}
			s.arrange(hers)
			stored, row := s.letters(), vary(dice, base)
			if dice.IntN(4) == 0 {
				row = stored
			}
			shared := only(true, only(true, base, row), stored)
			isHerOrder := only(true, stored, shared) != shared && only(true, stored, shared) != only(true, row, shared)
			said, err := s.run("a.ndjson", s.file(row), "--upsert", "--version=2")
			got, story := s.letters(), fmt.Sprintf("from the base %q, the row %q and the record %q", base, row, stored)
			if err != nil && (!isHerOrder || row == base || got != stored) {
				s.Fatalf("%s came %q and the refusal %s", story, got, said)
			} else if err != nil {
				continue
			}
			kept := only(false, stored, only(false, base, row))
			want := kept + only(false, only(false, row, base), kept)
			wantedOrder := only(true, row, shared)
			if isHerOrder {
				wantedOrder = only(true, stored, shared)
			}
			if len(got) != len(want) || only(true, want, got) != want || only(true, got, shared) != wantedOrder {
				s.Fatalf("%s came %q", story, got)
			}
			before := s.cursor()
			if s.succeed("a.ndjson", s.file(row), "0 updated", "--upsert", "--version=2"); s.cursor().Position != before.Position {
				s.Fatalf("%s came %q, and then the same row wrote again and gave %q", story, got, s.letters())
			}
			base = row
		}
	})
}

func TestARowKeepsAnItemWhoseParentItGivesToAnother(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: depots.visits.photos, type: list, of: {note: string}}")
		d.collection = "depots"
		d.upsert(`{"id":"a","visits":[]}`+"\n"+`{"id":"b","visits":[{"id":"1","photos":[{"id":"p","note":"Seen"}]},{"id":"2"}]}`, 0, "--version=2")
		d.upsert(`{"id":"a","visits":[{"id":"1","photos":[]}]}`+"\n"+`{"id":"b","visits":[{"id":"2","photos":[{"id":"p"}]}]}`, 0, "--version=2")
		d.shows("depots", "a", "visits", "[map[id:1 permits:<nil> photos:[]]]")
		d.shows("depots", "b", "visits", "[map[id:2 permits:<nil> photos:[map[id:p note:Seen]]]]")
	})
}
