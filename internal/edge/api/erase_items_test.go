package api_test

import (
	"encoding/json"
	"fmt"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"slices"
	"strings"
	"testing"
)

func startWithPhotos(t *testing.T, adjust ...func(*node.Config)) *server {
	return startTwoVersions(t, `{create: jobs, fields: {title: string, photos: {type: array, of: {url: string, caption: string}}}}`,
		`{extract: jobs.photos, into: photos, parent: job, key: url}`, append(adjust, quickErasure)...)
}

func (s *server) moveJob(id, from, to string) {
	s.t.Helper()
	s.do("POST", "/v1/spaces/"+from+"/records/jobs/"+id+"/move?version=2", fmt.Sprintf(`{"to": %q}`, to)).has(`{}`)
}

// The office adds one photo to each job, and an old app another, whose id is derived from its job's.
func photographed(t *testing.T, s *server, space string, jobs ...string) (office *desk, ids map[string][]string) {
	office, ids = s.desk("office", space), map[string][]string{}
	for _, job := range jobs {
		office.send(1, op("create", "jobs", job, `{"photos": [{"url": "old"}]}`))
		office.send(2, op("create", "photos", "of-"+job, fmt.Sprintf(`{"job": %q, "url": "new"}`, job)))
	}
	var page model.Records
	must.Do(t, json.Unmarshal(s.get("/v1/spaces/"+space+"/records/photos?version=2").body, &page))
	for _, photo := range page.Records {
		ids[photo["job"].(string)] = append(ids[photo["job"].(string)], photo["id"].(string))
	}
	return office, ids
}

func give(id, job string) string { return op("update", "photos", id, fmt.Sprintf(`{"job": %q}`, job)) }

func (s *server) eraseJob(space, id, body string) answer {
	s.t.Helper()
	return s.do("POST", "/v1/spaces/"+space+"/records/jobs/"+id+"/erase?version=2", body)
}

func TestAnEditToAnItemOfAnErasedRecordLeavesNoValue(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, ids := photographed(t, s, spaces[0], "here", "moves", "stays")
	office.send(2, op("create", "photos", "given", `{"job": "here", "url": "given"}`), op("update", "photos", "given", `{"job": "stays"}`))
	office.send(2, op("update", "photos", "given", `{"url": 5, "caption": "Earlier"}`)).verdicts("invalid")
	for _, id := range slices.Concat(ids["here"], ids["moves"]) {
		office.send(2, op("update", "photos", id, `{"url": 5, "caption": "secret"}`)).verdicts("invalid")
	}
	office.send(2, op("create", "photos", "never", `{"job": "here", "url": 5, "caption": "secret"}`)).verdicts("invalid")
	s.moveJob("moves", spaces[0], spaces[1])
	for _, job := range []string{"here", "moves"} {
		must.Get(s.client().EraseRecord(t.Context(), spaces[0], "jobs", job, 2, model.Erase{}))
		for _, id := range ids[job] {
			office.send(2, op("update", "photos", id, `{"caption": "secret"}`)).verdicts("record_missing")
		}
	}
	office.send(2, op("update", "photos", "given", `{"url": 5}`), op("update", "photos", "unknown", `{"caption": "Later"}`)).verdicts("invalid", "record_missing")
	s.keepsNo(spaces[0], "secret").says("Earlier").says("Later")
}

func TestAnErasureSaysThatAnItemIsInAnotherRecordsHistory(t *testing.T) {
	t.Parallel()
	s, space := startWithPhotos(t), crews(t)[0]
	office, ids := photographed(t, s, space, "a", "b", "c", "d", "e")
	give := func(id, job string) {
		office.send(2, op("update", "photos", id, fmt.Sprintf(`{"job": %q}`, job))).verdicts("applied")
	}
	erase := func(job, body string) answer {
		return s.do("POST", "/v1/spaces/"+space+"/records/jobs/"+job+"/erase?version=2", body)
	}
	give("of-a", "b")
	give("of-a", "c")
	give(ids["d"][0], "e") // its id is derived
	erase("c", "").says(`jobs \"a\"`).fails(model.Refused)
	erase("e", "").says(`jobs \"d\"`).fails(model.Refused)
	s.get("/v1/spaces/" + space + "/records/photos/of-a?version=2").has(`{"job": "c"}`)
	for _, job := range []string{"b", "a", "c"} {
		erase(job, "").has(`{}`)
	}
	s.get("/v1/spaces/" + space + "/log").omits("of-a")
	erase("e", `{"reserve": true}`).says(`has been erased, but`).says(`jobs \"d\"`).fails(model.Refused)
	s.get("/v1/spaces/" + space + "/records/jobs/e?version=2").fails(model.NoRecord)
	erase("d", "").has(`{}`)
	erase("e", "").has(`{}`)
}

// In each story a photo goes from the job "first" to the job "last", which is then to be erased.
func TestAnErasureFindsAnItemsFormerHolderWhateverHasHappenedSince(t *testing.T) {
	t.Parallel()
	type story struct {
		*server
		office *desk
		spaces [3]string
	}
	give := func(job string) string { return op("update", "photos", "of-first", fmt.Sprintf(`{"job": %q}`, job)) }
	for name, play := range map[string]func(story) (between []string){
		"the first has moved": func(s story) []string {
			s.office.send(2, give("last")).verdicts("applied")
			s.moveJob("first", s.spaces[0], s.spaces[1])
			return nil
		},
		"the first has moved and come back": func(s story) []string {
			s.office.send(2, give("last")).verdicts("applied")
			s.moveJob("first", s.spaces[0], s.spaces[1])
			s.moveJob("first", s.spaces[1], s.spaces[0])
			return nil
		},
		"the last has moved twice": func(s story) []string {
			s.office.send(2, give("last")).verdicts("applied")
			s.moveJob("last", s.spaces[0], s.spaces[1])
			s.moveJob("last", s.spaces[1], s.spaces[2])
			return nil
		},
		"another photo has its id": func(s story) []string {
			s.office.onlyNew = true
			s.office.send(2, give("last"), op("create", "jobs", "other", `{}`),
				op("create", "photos", "of-first", `{"job": "other", "url": "other"}`)).verdicts("applied", "applied", "applied")
			return nil
		},
		"it has been through more jobs than a row lists": func(s story) (between []string) {
			for i := range 40 {
				between = append(between, fmt.Sprint("job-", i))
				s.office.send(2, op("create", "jobs", between[i], `{}`), give(between[i])).verdicts("applied", "applied")
			}
			s.office.send(2, give("last")).verdicts("applied")
			return between
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t), crews(t)
			office, _ := photographed(t, s, spaces[0], "first", "last")
			erase := func(job string) answer {
				return s.do("POST", "/v1/spaces/"+spaces[0]+"/records/jobs/"+job+"/erase?version=2", "")
			}
			between := play(story{s, office, spaces})
			for _, job := range append([]string{"first"}, between...) {
				erase("last").says("cannot be erased").fails(model.Refused)
				erase(job).has(`{}`)
			}
			erase("last").has(`{}`)
			for _, space := range spaces {
				s.get("/v1/spaces/" + space + "/log").omits(`"url":"new"`)
			}
		})
	}
}

// The old space has dropped its log, and with it the last trace of which items the job had.
func TestAnItemIsErasedFromASpaceThatNoLongerKnowsWhoseItWas(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t, func(c *node.Config) { c.LogBytes = 1 }), crews(t)
	office, _ := photographed(t, s, spaces[0], "moves", "stays")
	office.send(2, op("create", "photos", "shared", `{"job": "moves", "url": "a"}`), op("update", "photos", "of-moves", `{"url": 5, "caption": "secret"}`))
	s.moveJob("moves", spaces[0], spaces[1])
	s.moveJob("moves", spaces[1], spaces[2])
	office.send(2, op("create", "photos", "shared", `{"job": "stays", "url": "b"}`), op("update", "photos", "shared", `{"url": 5, "caption": "Earlier"}`))
	for i := 0; strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/log").body), `"of-moves"`); i++ {
		if i == 10_000 {
			t.Fatal("the log is not trimmed")
		}
		office.send(2, op("update", "jobs", "stays", fmt.Sprintf(`{"title": "%2000d"}`, i)))
	}
	must.Get(s.client().EraseRecord(t.Context(), spaces[0], "jobs", "moves", 2, model.Erase{}))
	office.send(2, op("update", "photos", "of-moves", `{"caption": "secret"}`)).verdicts("record_missing")
	s.keepsNo(spaces[0], "secret").says("Earlier")
}

func TestMoreItemsAreErasedThanOneCommandNames(t *testing.T) {
	t.Parallel()
	s, space := startTwoVersions(t, `{create: jobs, fields: {photos: {type: array, of: {id: string, caption: string}}}}`,
		`{extract: jobs.photos, into: photos, parent: job}`, quickErasure), crews(t)[0]
	var photos, late []string
	for i := range 2500 {
		photos = append(photos, fmt.Sprintf(`{"id": "p%d"}`, i))
		if i%100 == 99 {
			late = append(late, op("update", "photos", fmt.Sprint("p", i), `{"caption": "secret"}`))
		}
	}
	office := s.desk("office", space)
	office.send(1, op("create", "jobs", "big", `{"photos": [`+strings.Join(photos, ",")+`]}`)).verdicts("applied")
	must.Get(s.client().EraseRecord(t.Context(), space, "jobs", "big", 2, model.Erase{}))
	s.get("/v1/spaces/" + space + "/records/jobs/big?version=1").fails(model.NoRecord)
	office.send(2, late...).verdicts(slices.Repeat([]string{"record_missing"}, len(late))...)
	s.keepsNo(space, "secret")
}

func TestALargeRejectedEditIsKeptWithoutItsOpsOnErasedItems(t *testing.T) {
	t.Parallel()
	s, space := startWithPhotos(t), crews(t)[0]
	office, ids := photographed(t, s, space, "gone")
	must.Get(s.client().EraseRecord(t.Context(), space, "jobs", "gone", 2, model.Erase{}))
	for _, id := range ids["gone"] {
		ops := append(slices.Repeat([]string{op("update", "jobs", "other", `{"title": "Work"}`)}, 20_000), op("update", "photos", id, `{"caption": "secret"}`))
		office.send(2, strings.Join(ops, ",")).verdicts("too_large")
	}
	s.keepsNo(space, "secret").says("Work")
}

// In each story a photo goes from the job "first" to "last" by way of others, which are erased with reserve.
func TestAnErasureLooksPastTheHoldersThatHaveBeenErased(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		between int
		moves   bool
	}{"one has moved": {1, true}, "they fill a row": {20, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t), crews(t)
			home, between := spaces[0], []string{}
			office, _ := photographed(t, s, home, "first")
			for i := range c.between {
				between = append(between, fmt.Sprint("job-", i))
				office.send(2, op("create", "jobs", between[i], `{}`), give("of-first", between[i])).verdicts("applied", "applied")
			}
			if c.moves {
				home = spaces[1]
				s.moveJob(between[0], spaces[0], home)
			}
			s.desk("bo", home).send(2, op("create", "jobs", "last", `{}`), give("of-first", "last")).verdicts("applied", "applied")
			for _, job := range between {
				s.eraseJob(home, job, `{"reserve": true}`)
			}
			s.eraseJob(home, "last", "").says(`jobs \"first\"`).fails(model.Refused)
			s.eraseJob(spaces[0], "first", "").has(`{}`)
			s.eraseJob(home, "last", "").has(`{}`)
			s.get("/v1/spaces/" + spaces[0] + "/log").omits("of-first")
		})
	}
}

// Each story follows a backup, and gives one photo of the job "wrong" away.
func TestTheListOfErasuresSparesAnItemWhateverHasBecomeOfIt(t *testing.T) {
	t.Parallel()
	type story struct {
		*server
		office *desk
		spaces [3]string
	}
	for name, play := range map[string]func(story){
		"another photo had its id": func(s story) {
			s.office.onlyNew = true
			s.office.send(2, op("create", "photos", "of-wrong", `{"job": "other", "url": "other"}`), give("of-wrong@wrong", "right")).verdicts("applied", "applied")
			s.eraseJob(s.spaces[0], "wrong", "").has(`{}`)
		},
		"its next job has moved, given it on and been erased": func(s story) {
			s.office.send(2, give("of-wrong", "right")).verdicts("applied")
			s.moveJob("right", s.spaces[0], s.spaces[1])
			s.desk("bo", s.spaces[1]).send(2, op("create", "jobs", "last", `{}`), give("of-wrong", "last")).verdicts("applied", "applied")
			s.eraseJob(s.spaces[0], "wrong", "").has(`{}`)
			s.eraseJob(s.spaces[1], "right", "").has(`{}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t), crews(t)
			office, _ := photographed(t, s, spaces[0], "wrong", "right", "other")
			restored := s.restoredCopy()
			play(story{s, office, spaces})
			var list model.Erasures
			must.Do(t, json.Unmarshal(s.get("/v1/admin/erasures").body, &list))
			at := slices.IndexFunc(list.Erasures, func(e model.Erasure) bool { return e.ID == "wrong" })
			again := must.Get(json.Marshal(model.Erase{Reserve: true, Childless: true, Spared: list.Erasures[at].Spared}))
			office = restored.syncedDesk("cleo", spaces[0])
			restored.eraseJob(spaces[0], "wrong", string(again)).says("has a child").fails(model.Refused)
			office.send(2, give("of-wrong", "right")).verdicts("applied")
			restored.eraseJob(spaces[0], "wrong", string(again)).has(`{}`)
		})
	}
}

// The job that has the photo has left, so nothing in the space shows it.
func TestAnErasureKeepsARejectedEditToAnItemThatWasGivenAway(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, _ := photographed(t, s, spaces[0], "first", "last")
	office.send(2, give("of-first", "last"), op("update", "photos", "of-first", `{"url": 5, "caption": "Work"}`)).verdicts("applied", "invalid")
	s.moveJob("last", spaces[0], spaces[1])
	s.eraseJob(spaces[0], "first", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "last", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work")
}

// givenOnInALaterSpace has the job "between" take a photo from "first", go to the second space, and give it to "last".
func givenOnInALaterSpace(t *testing.T, s *server, spaces [3]string, first ...string) {
	office, _ := photographed(t, s, spaces[0], "first", "between")
	office.send(2, append(first, give("of-first", "between"))...)
	s.moveJob("between", spaces[0], spaces[1])
	s.desk("bo", spaces[1]).send(2, op("create", "jobs", "last", `{}`), give("of-first", "last")).verdicts("applied", "applied")
}

func TestAnErasureIsNotRefusedForAnItemThatWasGivenOnInALaterSpace(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	givenOnInALaterSpace(t, s, spaces)
	s.eraseJob(spaces[1], "between", "").has(`{}`)
	s.eraseJob(spaces[1], "last", "").says(`jobs \"first\"`).fails(model.Refused)
}

// In each story the photo goes with "between" after all, so the history of "first" stands in the way.
func TestAnErasureIsRefusedForAnItemThatWasGivenOnAndHasComeBack(t *testing.T) {
	t.Parallel()
	for _, where := range []int{0, 1, 2} {
		t.Run(fmt.Sprint("in space ", where), func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t), crews(t)
			givenOnInALaterSpace(t, s, spaces)
			if where != 1 {
				s.moveJob("between", spaces[1], spaces[where])
				s.moveJob("last", spaces[1], spaces[where])
			}
			s.syncedDesk("cleo", spaces[where]).send(2, give("of-first", "between")).verdicts("applied")
			s.eraseJob(spaces[where], "last", "").has(`{}`)
			if where != 1 {
				s.moveJob("between", spaces[where], spaces[1])
			}
			s.eraseJob(spaces[1], "between", "").says(`jobs \"first\"`).fails(model.Refused)
		})
	}
}

// An old app adds two photos to the job "wrong". One is given away before the backup, and later erased with its new job.
// The other is given away after the backup.
func TestAnErasedItemDoesNotPassForOneThatWasSpared(t *testing.T) {
	t.Parallel()
	s, space := startWithPhotos(t), crews(t)[0]
	giveFirst := func(s *server, job string) {
		var page model.Records
		must.Do(t, json.Unmarshal(s.get("/v1/spaces/"+space+"/records/photos?version=2").body, &page))
		at := slices.IndexFunc(page.Records, func(photo map[string]any) bool { return photo["job"] == "wrong" })
		s.syncedDesk("to-"+job, space).send(2, op("create", "jobs", job, `{}`), give(page.Records[at]["id"].(string), job)).verdicts("applied", "applied")
	}
	s.desk("ana", space).send(1, op("create", "jobs", "wrong", `{"photos": [{"url": "early"}]}`))
	giveFirst(s, "other")
	s.syncedDesk("bo", space).send(1, op("update", "jobs", "wrong", `{"photos": [{"url": "late"}]}`)).verdicts("applied")
	restored := s.restoredCopy()
	giveFirst(s, "right")
	s.eraseJob(space, "wrong", "").has(`{}`)
	s.eraseJob(space, "other", "").has(`{}`)
	var list model.Erasures
	must.Do(t, json.Unmarshal(s.get("/v1/admin/erasures").body, &list))
	at := slices.IndexFunc(list.Erasures, func(e model.Erasure) bool { return e.ID == "wrong" })
	again := string(must.Get(json.Marshal(model.Erase{Reserve: true, Childless: true, Spared: list.Erasures[at].Spared})))
	restored.eraseJob(space, "wrong", again).says("has a child").fails(model.Refused)
	giveFirst(restored, "right")
	restored.eraseJob(space, "wrong", again).has(`{}`)
}

// The job "between" has a photo from "first", moves, gives the photo on, and moves again. Nothing of it is then in another record's history.
func TestAnErasureIsNotRefusedForAnItemThatWasGivenOnBetweenTwoMoves(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	givenOnInALaterSpace(t, s, spaces)
	s.moveJob("between", spaces[1], spaces[2])
	s.eraseJob(spaces[2], "between", "").has(`{}`)
}

// The photo lives on with "last", which has never been in the space that keeps the edit.
func TestAnErasureKeepsARejectedEditToAnItemThatWasGivenOnInALaterSpace(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	givenOnInALaterSpace(t, s, spaces, op("update", "photos", "of-first", `{"nonsense": "Work"}`))
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "between", "").has(`{}`)
	s.eraseJob(spaces[0], "first", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "last", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work")
}

// restoredCopy returns a new cluster that has been restored from a backup of this one.
func (s *server) restoredCopy() *server {
	dir, restored := s.t.TempDir(), start(s.t, func(config *node.Config) { config.Migrations = nil })
	must.Get(backup.Take(s.t.Context(), s.client(), dir, func(backup.Progress) {}))
	must.Do(s.t, must.Get(backup.Open(dir)).Restore(s.t.Context(), restored.client(), func(backup.Progress) {}))
	return restored
}
