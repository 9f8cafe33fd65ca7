package revert_test

import (
	"fmt"
	"testing"
)

const valve = `ana v1 create jobs/j {"title": "Valve", "address": "12 Elm, Dover", "fax": "555", "notes": "The valve leaks at night", "parts": 29,` +
	` "crew": ["Ana", "Bo"], "checks": [{"name": "seal", "result": "ok"}, {"name": "bolt", "result": "worn"}],` +
	` "photos": [{"id": "p", "url": "p.jpg"}, {"id": "q", "url": "q.jpg"}]}`

// Each story starts with the valve.
var stories = [][2]string{
	{"a field that has been changed since is left, and its neighbours come back", `
		bot v1 update jobs/j {"title": "x", "fax": null}
		bot v1 update jobs/j {"fax": "0"}
		bo v2 update jobs/j {"title": "Valve 4"}
		revert bot j.title:changed
		ana v1 sees jobs/j {"title": "Valve 4", "fax": "555"}`},
	{"a colleague's value between two bad ones comes back", `
		bot v1 update jobs/j {"title": "x"}
		bo v1 update jobs/j {"title": "Valve 4"}
		bot v1 update jobs/j {"title": "y"}
		revert bot j.title:changed
		ana v1 sees jobs/j {"title": "Valve 4"}`},
	{"a value stays whole if a newer app has written a part", `
		bot v1 update jobs/j {"address": "x, y"}
		bo v2 update jobs/j {"city": "Hull"}
		revert bot j.address:changed
		ana v1 sees jobs/j {"address": "x, Hull"}`},
	{"a sum regains a remainder that the script could not see", `
		bot v2 update jobs/j {"boxes": 0}
		revert bot
		ana v1 sees jobs/j {"parts": 29}
		revert admin
		ana v1 sees jobs/j {"parts": 0}`},
	{"a figure that was typed over the wrong one stays", `
		bot v1 update jobs/j {"parts": 500} {"parts": 29}
		bo v1 update jobs/j {"parts": 12} {"parts": 500}
		revert bot j.parts:changed
		ana v1 sees jobs/j {"parts": 12}`},
	{"a colleague's change stays although the script had made it first", `
		bot v1 update jobs/j {"title": "Pump", "notes": "x", "crew": []}
		bo v1 update jobs/j {"title": "Pump", "notes": "The valve leaks", "crew": ["Ana"]} {"title": "Valve", "notes": "The valve leaks at night", "crew": ["Ana", "Bo"]}
		revert bot j.title:changed j.notes:changed j.crew:changed
		ana v1 sees jobs/j {"title": "Pump", "notes": "x", "crew": []}`},
	{"the script's part is listed if an older app has written the whole", `
		bot v2 update jobs/j {"city": "x"}
		bo v1 update jobs/j {"address": "14 Elm, x"} {"address": "12 Elm, x"}
		revert bot j.city:changed
		ana v1 sees jobs/j {"address": "14 Elm, x"}`},
	{"items that somebody has typed in again are not doubled", `
		bot v1 update jobs/j {"checks": []}
		bo v1 update jobs/j {"checks": [{"name": "seal"}, {"name": "bolt"}]} {"checks": []}
		revert bot j.checks:changed
		ana v1 sees jobs/j {"checks": [{"name": "seal"}, {"name": "bolt"}]}`},
	{"a sum that somebody has corrected is not corrected twice", `
		bot v1 update jobs/j {"parts": 129} {"parts": 29}
		bo v1 update jobs/j {"parts": 29} {"parts": 129}
		revert bot j.parts:changed
		ana v1 sees jobs/j {"parts": 29}
		cron v1 update jobs/j {"parts": 500}
		bo v1 update jobs/j {"parts": 31}
		revert cron j.parts:changed
		ana v1 sees jobs/j {"parts": 31}`},
	{"two scripts are reverted one after the other", `
		bot v1 update jobs/j {"parts": 129} {"parts": 29}
		cron v1 update jobs/j {"parts": 1129} {"parts": 129}
		revert bot j.parts:changed
		ana v1 sees jobs/j {"parts": 1129}
		revert cron
		revert bot
		ana v1 sees jobs/j {"parts": 29}`},
	{"later words and members stay", `
		bot v1 update jobs/j {"notes": "The XXX leaks at night", "crew": ["Bo", "Robot"]}
		bo v1 update jobs/j {"notes": "The XXX leaks at night and day", "crew": ["Bo", "Robot", "Cy"]}
		revert bot j.notes:changed j.crew:changed
		ana v1 sees jobs/j {"notes": "The XXX leaks at night and day", "crew": ["Bo", "Robot", "Cy"]}`},
	{"a text that has been written anew is not mixed with the old one", `
		bot v1 update jobs/j {"notes": null}
		bo v1 update jobs/j {"notes": "Drips after dark"}
		revert bot j.notes:changed
		ana v1 sees jobs/j {"notes": "Drips after dark"}`},
	{"items come back with the fields of newer versions", `
		ana v2 update jobs/j {"checks": [{"name": "seal", "result": "ok", "by": "Ana"}, {"name": "bolt", "result": "worn"}]}
		bot v1 update jobs/j {"checks": [{"name": "bolt", "result": "x"}]}
		revert bot
		ana v2 sees jobs/j {"checks": [{"name": "seal", "result": "ok", "by": "Ana"}, {"name": "bolt", "result": "worn"}]}`},
	{"an array stays whole if a newer app has changed and added items", `
		bot v1 update jobs/j {"checks": [{"name": "bolt", "result": "x"}]}
		bo v2 update jobs/j {"checks": [{"name": "bolt", "result": "x", "by": "Bo"}, {"name": "pipe"}]}
		revert bot j.checks:changed
		ana v2 sees jobs/j {"checks": [{"name": "bolt", "result": "x", "by": "Bo"}, {"name": "pipe"}]}`},
	{"a sum stays if a program has added to the wrong figure", `
		bot v2 update jobs/j {"boxes": 0}
		bo v2 update jobs/j {"boxes": 1} {"boxes": 0}
		bo v1 update jobs/j {"parts": 14} {"parts": 12}
		revert bot j.boxes:changed
		ana v1 sees jobs/j {"parts": 14}`},
	{"an array stays whole if somebody has worked on an item", `
		ana v3 create checks/old {"job": "j", "name": "old", "remark": "mind"}
		bot v3 delete checks/old
		bot v3 create checks/used {"job": "j", "name": "used"}
		bot v3 create checks/junk {"job": "j", "name": "junk"}
		bo v3 update checks/used {"result": "ok"}
		revert bot j.items:changed
		ana v3 sees checks/old
		ana v3 sees checks/used {"name": "used", "result": "ok"}
		ana v3 sees checks/junk {"name": "junk"}`},
	{"an item's move is listed", `
		ana v3 create jobs/k
		ana v3 create checks/c {"job": "j", "name": "c"}
		bot v3 update checks/c {"job": "k"}
		revert bot j.items:item_moved k.items:item_moved
		ana v3 sees checks/c {"job": "k"}`},
	{"a list's entries return to their places", `
		ana v1 create jobs/k
		bot v1 update jobs.photos/p//z {"url": "x"}
		bot v1 update jobs.photos/q/k
		bot v1 create jobs.photos/r/j {"url": "r.jpg"}
		revert bot
		ana v1 sees jobs/j {"photos": [{"id": "p", "url": "p.jpg"}, {"id": "q", "url": "q.jpg"}]}`},
	{"a deleted record returns with what was changed in it and below it", `
		bot v1 update jobs/j {"title": "x"}
		bot v1 update jobs.photos/p {"url": "x"}
		bot v1 delete jobs.photos/q
		bot v1 delete jobs/j
		revert bot
		ana v1 sees jobs/j {"title": "Valve", "photos": [{"id": "p", "url": "p.jpg"}, {"id": "q", "url": "q.jpg"}]}
		revert admin p:deleted q:deleted
		ana v1 sees jobs/j`},
	{"a colleague's delete stands", `
		bot v1 update jobs/j {"title": "x"}
		bo v1 delete jobs/j
		revert bot j:deleted
		ana v1 sees jobs/j
		bot v1 restore jobs/j
		revert bot
		ana v1 sees jobs/j`},
	{"an entry leaves a restored parent before that is deleted again", `
		ana v1 create jobs/k
		ana v1 delete jobs/k
		bot v1 restore jobs/k
		bot v1 update jobs.photos/q/k
		revert bot
		ana v1 sees jobs/k
		ana v1 sees jobs/j {"photos": [{"id": "p", "url": "p.jpg"}, {"id": "q", "url": "q.jpg"}]}`},
	{"a new record goes unless somebody has used it", `
		bot v1 create jobs/junk {"photos": [{"id": "a"}]}
		bot v1 create jobs/edited {"title": "x", "photos": [{"id": "b"}]}
		bot v1 create jobs/parent
		bot v1 create jobs/named
		bo v1 update jobs/edited {"notes": "done"}
		bo v1 create visits/v {"job": "parent", "after": "named"}
		revert bot edited:in_use parent:in_use named:in_use
		ana v1 sees jobs/junk
		ana v1 sees jobs/edited {"title": "x", "notes": "done", "photos": [{"id": "b"}]}
		ana v1 sees visits/v {}
		revert admin
		ana v1 sees jobs/junk {"photos": [{"id": "a"}]}`},
	{"a child does not go back to a parent that has been deleted", `
		ana v1 create jobs/k
		ana v1 create visits/v {"job": "j"}
		bot v1 update visits/v {"job": "k"}
		bo v1 delete jobs/j
		revert bot v.job:deleted
		ana v1 sees visits/v {"job": "k"}
		bo v1 restore jobs/j
		revert bot
		ana v1 sees visits/v {"job": "j"}`},
	{"a child does not go back to a new parent that the revert deletes", `
		bot v1 create jobs/k
		ana v1 create visits/v {"job": "k"}
		bot v1 update visits/v {"job": "j"}
		revert bot v.job:deleted
		ana v1 sees visits/v {"job": "j"}`},
	{"a new record stays if it has been given an older item", `
		ana v3 create checks/c {"job": "j", "name": "c"}
		bot v3 create jobs/k
		bot v3 update checks/c {"job": "k"}
		revert bot j.items:item_moved k:in_use
		ana v3 sees checks/c {"job": "k"}`},
	{"a new record stays if a colleague's entry comes back to it", `
		bot v1 create jobs/k
		ana v1 create jobs.photos/r/k {"url": "r.jpg"}
		bot v1 delete jobs.photos/r
		revert bot k:in_use
		ana v1 sees jobs/k {"photos": [{"id": "r", "url": "r.jpg"}]}`},
	{"a new record stays if somebody refers to one below it", `
		bot v1 create jobs/k
		bot v1 create visits/v {"job": "k"}
		ana v1 create bills/b {"visit": "v"}
		revert bot k:in_use v:in_use
		ana v1 sees visits/v {}`},
	{"a new record stays if an array of references names it", `
		ana v1 create visits/old {"job": "j"}
		bot v1 create visits/v {"job": "j"}
		ana v2 create bills/b {"visits": ["old", "v"]}
		revert bot v:in_use
		ana v1 sees visits/v {}`},
	{"a restored record stays only if somebody has referred to it since", `
		ana v1 create visits/v {"job": "j"}
		ana v1 create visits/w {"job": "j"}
		ana v1 create bills/early {"visit": "w"}
		ana v1 delete visits/v
		ana v1 delete visits/w
		bot v1 restore visits/v
		bot v1 restore visits/w
		ana v1 create bills/b {"visit": "v"}
		revert bot v:in_use
		ana v1 sees visits/v {}
		ana v1 sees visits/w`},
	{"a new record stays if a reference that stands names it", `
		bot v1 create jobs/a
		bot v1 create jobs/b
		bot v1 create jobs/c
		ana v1 create visits/v {"job": "j", "after": "a"}
		bot v1 update visits/v {"after": "c"}
		bot v1 create visits/w {"job": "j", "after": "b"}
		ana v1 create bills/b {"visit": "w"}
		revert bot a:in_use b:in_use w:in_use
		ana v1 sees visits/v {"after": "a"}
		ana v1 sees jobs/c`},
	{"formulas, entities, partitions and unions", `
		ana v1 create orders/o {"customer": "Cy", "address": "5 High St"}
		ana v1 create calls/c {"text": "rang"}
		bot v2 update jobs/j {"label": "x"}
		bot v2 update customers/Cy {"address": "x"}
		bot v2 create alarms/a
		bot v2 update contacts/c {"text": "x"}
		bot v2 create contacts/e {"kind": "emails"}
		revert bot Cy.address:formula Cy:in_use j.label:formula
		ana v2 sees jobs/j {"label": "Valve"}
		ana v2 sees customers/Cy {"address": "5 High St"}
		ana v1 sees extras/a
		ana v1 sees calls/c {"text": "rang"}
		ana v1 sees emails/e`},
}

func TestASummaryCountsWhatMayStillShowOfTheScriptsWork(t *testing.T) {
	s := start(t)
	s.do(valve + `
		bot v1 update jobs/j {"title": "x", "address": "x, y", "notes": "x", "fax": "x"}
		bo v1 update jobs/j {"fax": "x"}
		bo v2 update jobs/j {"title": "Pump", "city": "Hull", "notes": "x leaks"}`)
	if got := s.run(s.job("bot"), "j.title:changed", "j.address:changed", "j.notes:changed", "j.fax:changed").Remaining; got != 3 {
		t.Errorf("the address, the fax and the notes are still spoiled, and the summary counts %d", got)
	}
}

func TestStories(t *testing.T) {
	s := start(t)
	for i, story := range stories {
		t.Run(story[0], func(t *testing.T) { s.in(t, fmt.Sprint("north:", i)).do(valve + story[1]) })
	}
}
