package lens_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// playKeyless starts with parts x and y, which have no key, and share only their size and colour. In each step of a story, an offline
// tablet of some version creates or deletes a part, or gives it a size. It returns the parts, and whether there is a conflict.
func playKeyless(story string) (parts string, told bool) {
	const fields = "sku: string, maker: string, lot: string, size: string, colour: string"
	t := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {"+fields+"}}}}", "{extract: jobs.parts, into: parts, parent: job}")
	part := func(sku string) map[string]any {
		return map[string]any{"sku": sku, "maker": "of " + sku, "lot": "with " + sku, "size": "0", "colour": "red"}
	}
	d := &stockroom{State: lens.NewState(t), left: map[string][]lens.Departure{}}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part("x"), part("y")}}}, false)
	tablets := map[string]*tablet{"ana": d.copy("ana", 1), "bo": d.copy("bo", 1)}
	for step := range strings.SplitSeq(story, ", ") {
		words := strings.Fields(step)
		by, sku, op, set := tablets[words[0]], words[2], "update", map[string]any{"size": words[3]}
		if by.version = uint32(words[1][0] - '0'); words[3] == "create" {
			op, set = "create", part(sku)
		} else if words[3] == "delete" {
			op, set = "delete", nil
		}
		d.log(by, editOfPart(by, op, sku, set), len(words) > 4)
	}
	return strings.NewReplacer(" in a", "", " red", "").Replace(fmt.Sprint(partsAt(d.State, 1))), len(d.shown) > 0
}

func TestAnItemWithNoKeyIsFoundOnTopOfARejectedEdit(t *testing.T) {
	for story, want := range map[string]string{
		"ana 1 x 2 rejected, ana 1 y 3, ana 2 x delete":          "[y: 3]",
		"ana 1 x 2 rejected, ana 1 y 3, ana 2 y delete":          "[x: 0]",
		"ana 1 z create rejected, ana 1 y 3, ana 2 y delete":     "[x: 0]",
		"ana 1 x 2 rejected, ana 1 y 3, ana 2 y 4":               "[x: 0 y: 4]",
		"bo 1 y delete, ana 2 x delete rejected, ana 2 y delete": "[x: 0]",
	} {
		if got, told := playKeyless(story); got != want || told {
			t.Errorf("after %q the parts are %s, want %s; told: %v", story, got, want, told)
		}
	}
}

func TestANewAppsChangeToAnItemThatAnOldAppHasRemovedReachesNoOther(t *testing.T) {
	for story, want := range map[string]string{
		"bo 1 z create, bo 1 y delete, ana 2 y 3":            "[x: 0 y: 3 z: 0]",
		"bo 1 y delete, bo 1 z create, ana 2 x 2, ana 2 y 3": "[x: 2 y: 3 z: 0]",
		"bo 1 y delete, ana 2 x delete rejected, ana 2 y 3":  "[x: 0 y: 3]",
	} {
		if got, told := playKeyless(story); got != want || !told {
			t.Errorf("after %q the parts are %s, want %s; told: %v", story, got, want, told)
		}
	}
}

// editOfPart returns an op on a part of job a, as a tablet's version would write it.
func editOfPart(by *tablet, op, sku string, set map[string]any) lens.NamedOp {
	if by.version == 2 {
		for _, row := range by.List(2, "parts") {
			if row["sku"] == sku {
				return lens.NamedOp{Op: op, Collection: "parts", ID: row["id"].(string), Set: set, Base: row}
			}
		}
		return lens.NamedOp{Op: op, Collection: "parts", ID: sku, Parent: "a", Set: set}
	}
	job, _ := by.Get(1, "jobs", "a")
	parts := []any{}
	for _, part := range asArray(job["parts"]) {
		if part := maps.Clone(part.(map[string]any)); part["sku"] != sku {
			parts = append(parts, part)
		} else if maps.Copy(part, set); op == "update" {
			parts = append(parts, part)
		}
	}
	if op == "create" {
		parts = append(parts, set)
	}
	return lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: job}
}
