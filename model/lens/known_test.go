package lens_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// Bo sets a floor to 5. An old app, unaware, makes it "roof", which Bo's version cannot read, and Bo is told that he lost. Then another
// old app changes only the name. It loses nothing, yet Bo is told of the same loss again. Nothing is lost: the conflict is needless.
func TestALoserIsToldOnceWhileAPartCannotBeRead(t *testing.T) {
	c := newCrew(map[string]any{"s": "pump,1"}, "{create: c, fields: {s: string}}", `{split: c.s, into: [name, floor], separator: ","}`,
		"{convert: c.floor, to: {floor: int}, up: int(floor), down: string(floor)}")
	ana, cy := c.tablet("ana", 1), c.tablet("cy", 1)
	c.write(c.tablet("bo", 3), "update", map[string]any{"floor": 5})
	c.write(ana, "update", map[string]any{"s": "pump,roof"})
	c.write(cy, "update", map[string]any{"s": "valve,1"})
	if got := c.tablet("", 1).read()["s"]; got != "valve,roof" || len(c.shown) != 1 {
		must.KnownBug(t, "the record has %q, with %d conflicts", got, len(c.shown))
	}
}

// Bo moves a word and adds 40 KB to a text, and Ana, offline, removes that word. Both are told of a conflict, but it holds
// neither side's text, so neither can be kept.
func TestAClashInALargeTextKeepsTheLostValue(t *testing.T) {
	c := newCrew(map[string]any{"t": "a. b."}, "{create: c, fields: {t: {type: string, merge: text}}}")
	ana := c.tablet("ana", 1)
	c.write(c.tablet("bo", 1), "update", map[string]any{"t": ". b. a " + strings.Repeat("x ", 20_000)})
	if c.write(ana, "update", map[string]any{"t": ". b."}); len(c.shown) != 1 || c.shown[0].Lost.Value == "" {
		must.KnownBug(t, "the conflict omits the lost value")
	}
}
