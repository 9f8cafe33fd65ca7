package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

func startWithPhotos(t *testing.T, adjust ...func(*node.Config)) *server {
	return startTwoVersions(t, `{create: jobs, fields: {title: string, photos: {type: array, of: {url: string, caption: string}}}}`,
		`{extract: jobs.photos, into: photos, parent: job, key: url}`, adjust...)
}

func (a answer) omits(text string) answer {
	a.t.Helper()
	if strings.Contains(string(a.body), text) {
		a.t.Errorf("%.2000s says %s", a.body, text)
	}
	return a
}

func (s *server) moveJob(id, from, to string) {
	s.t.Helper()
	s.do("POST", "/v1/spaces/"+from+"/records/jobs/"+id+"/move?version=2", fmt.Sprintf(`{"to": %q}`, to)).has(`{}`)
}

func TestALateEditToAnItemShowsNothingOfTheNewSpace(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	a, b, c := spaces[0], spaces[1], spaces[2]
	ana, give := s.desk("ana", a), func(id, job string) string { return op("update", "photos", id, fmt.Sprintf(`{"job": %q}`, job)) }
	for _, job := range []string{"goes", "follows", "parts", "stays"} {
		ana.send(2, op("create", "jobs", job, `{}`), op("create", "photos", "of-"+job, fmt.Sprintf(`{"job": %q, "url": %[1]q}`, job)))
	}
	s.moveJob("goes", a, b)
	s.moveJob("follows", a, b)
	s.moveJob("parts", a, c)
	s.desk("cleo", b).send(2, op("update", "photos", "of-goes", `{"caption": "secret"}`)).verdicts("applied")

	ana.send(2, op("update", "photos", "of-goes", `{"url": 5}`)).omits("secret").verdicts("invalid")
	ana.send(2, give("of-goes", "stays"), give("of-goes", "parts"), give("of-stays", "goes")).verdicts("record_missing", "record_missing", "record_missing")
	ana.send(2, give("of-follows", "goes")).verdicts("applied")
	s.get("/v1/spaces/" + b + "/records/photos/of-follows?version=2").has(`{"job": "goes"}`)

	// She has heard of the move, so this job is a new one, and has none of the other's photos.
	ana.seen = ana.get("/v1/spaces/" + a + "/records/jobs?version=2").header.Get(model.CursorHeader)
	ana.send(2, op("create", "jobs", "goes", `{}`)+","+op("create", "photos", "new", `{"job": "goes", "url": "new"}`)).verdicts("applied")
	for _, path := range []string{"/records/photos?version=2", "/log", "/rejections", "/conflicts?version=2"} {
		s.get("/v1/spaces/" + a + path).omits("secret")
		s.get("/v1/spaces/" + c + path).omits("secret")
	}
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

func TestAnEditToAnItemOfADeletedRecordIsAConflict(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, ids := photographed(t, s, spaces[0], "here", "moves")
	s.moveJob("moves", spaces[0], spaces[1])
	for i, job := range []string{"here", "moves"} {
		s.desk("bo", spaces[i]).send(2, op("delete", "jobs", job, "")).verdicts("applied")
		for _, id := range ids[job] {
			office.send(2, op("update", "photos", id, `{"caption": "Leaks"}`)).verdicts("record_deleted")
		}
		s.get("/v1/spaces/" + spaces[i] + "/conflicts?version=2").says("Leaks")
	}
	office.send(2, op("update", "photos", "unknown", `{"caption": "Leaks"}`)).verdicts("record_missing")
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
			office.send(2, op("update", "photos", id, `{"caption": "secret"}`)).verdicts("record_erased")
		}
	}
	office.send(2, op("update", "photos", "given", `{"url": 5}`), op("update", "photos", "unknown", `{"caption": "Later"}`)).verdicts("invalid", "record_missing")
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("secret").says("Earlier").says("Later")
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
	for _, body := range []string{`{"reserve": true}`, ""} {
		erase("e", body).says(`has been erased, but`).says(`jobs \"d\"`).fails(model.Refused)
		s.get("/v1/spaces/" + space + "/records/jobs/e?version=2").fails(model.NoRecord)
	}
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
			s.office.sendNew(2, give("last"), op("create", "jobs", "other", `{}`),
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

// Whatever the writer may read, the old space has other readers.
func TestARejectedLateEditToAnItemLeavesNothingOfTheNewSpaceInTheOld(t *testing.T) {
	t.Parallel()
	for _, reads := range []string{"one", "both"} {
		t.Run(reads, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t), crews(t)
			a, b := spaces[0], spaces[1]
			office, _ := photographed(t, s, a, "goes", "deleted", "stays")
			if reads == "both" {
				office.server = s.as(auth.Grant{Subject: "office", Write: []string{a, b}})
			}
			s.moveJob("goes", a, b)
			s.desk("bo", a).send(2, op("delete", "jobs", "deleted", "")).verdicts("applied")
			cleo := s.desk("cleo", b)
			cleo.send(2, op("update", "photos", "of-goes", `{"caption": "secret"}`)).verdicts("applied")
			late, title := op("update", "photos", "of-goes", `{"url": "late"}`), func(id string) string { return op("update", "jobs", id, `{"title": "Late"}`) }
			office.send(2, late+","+title("deleted"), title("deleted")+","+late, late+","+title("unknown"), late+","+title("stays"),
				op("create", "jobs", "unborn", `{}`)+","+title("deleted"), title("unborn")+","+late, op("update", "photos", "of-goes", `{"url": 5}`),
			).verdicts("record_deleted", "record_deleted", "record_missing", "applied", "record_deleted", "record_missing", "invalid")
			cleo.send(2, op("delete", "jobs", "goes", "")).verdicts("applied")
			office.send(2, late, late+","+title("stays")).verdicts("record_deleted", "partly_applied")
			for _, path := range []string{"/log", "/rejections", "/conflicts?version=2", "/changes?version=2&follow=false"} {
				s.get("/v1/spaces/" + a + path).says("Late").omits("secret")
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
	office.send(2, op("update", "photos", "of-moves", `{"caption": "secret"}`)).verdicts("record_erased")
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("secret").says("Earlier")
}

func TestMoreItemsAreErasedThanOneCommandNames(t *testing.T) {
	t.Parallel()
	s, space := startTwoVersions(t, `{create: jobs, fields: {photos: {type: array, of: {id: string, caption: string}}}}`,
		`{extract: jobs.photos, into: photos, parent: job}`), crews(t)[0]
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
	office.send(2, late...).verdicts(slices.Repeat([]string{"record_erased"}, len(late))...)
}

func TestALargeRejectedEditIsKeptWithoutItsOpsOnErasedItems(t *testing.T) {
	t.Parallel()
	s, space := startWithPhotos(t), crews(t)[0]
	office, ids := photographed(t, s, space, "gone")
	must.Get(s.client().EraseRecord(t.Context(), space, "jobs", "gone", 2, model.Erase{}))
	for _, id := range ids["gone"] {
		ops := append(slices.Repeat([]string{op("update", "jobs", "other", `{"title": "Work"}`)}, 20_000), op("update", "photos", id, `{"caption": "secret"}`))
		office.send(2, strings.Join(ops, ",")).verdicts("record_erased")
	}
	s.get("/v1/spaces/" + space + "/rejections").says("Work").omits("secret")
}

func give(id, job string) string { return op("update", "photos", id, fmt.Sprintf(`{"job": %q}`, job)) }

func (s *server) eraseJob(space, id, body string) answer {
	s.t.Helper()
	return s.do("POST", "/v1/spaces/"+space+"/records/jobs/"+id+"/erase?version=2", body)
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

// Whoever does as the refusal says must not erase another job.
func TestARefusalSendsNobodyToTheNamesakeOfAFormerHolder(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, _ := photographed(t, s, spaces[0], "first", "last")
	office.send(2, give("of-first", "last")).verdicts("applied")
	s.moveJob("first", spaces[0], spaces[1])
	office.seen = office.get("/v1/spaces/" + spaces[0] + "/records/jobs?version=2").header.Get(model.CursorHeader)
	office.send(2, op("create", "jobs", "first", `{}`)).verdicts("applied")
	s.eraseJob(spaces[0], "last", "").says(`jobs \"first\" in ` + spaces[1]).fails(model.Refused)
	s.eraseJob(spaces[1], "first", "").has(`{}`)
	s.eraseJob(spaces[0], "last", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/records/jobs/first?version=2").has(`{}`)
}

// Each story follows a backup, and gives one photo of the job "wrong" away. A second cluster stands for the restored one.
func TestTheListOfErasuresSparesAnItemWhateverHasBecomeOfIt(t *testing.T) {
	t.Parallel()
	type story struct {
		*server
		office *desk
		spaces [3]string
	}
	for name, play := range map[string]func(story){
		"another photo had its id": func(s story) {
			s.office.sendNew(2, op("create", "photos", "of-wrong", `{"job": "other", "url": "other"}`), give("of-wrong@wrong", "right")).verdicts("applied", "applied")
			s.eraseJob(s.spaces[0], "wrong", "").has(`{}`)
		},
		"its next job has moved, given it on and been erased": func(s story) {
			s.office.send(2, give("of-wrong", "right")).verdicts("applied")
			s.moveJob("right", s.spaces[0], s.spaces[1])
			s.desk("bo", s.spaces[1]).send(2, op("create", "jobs", "last", `{}`), give("of-wrong", "last")).verdicts("applied", "applied")
			s.eraseJob(s.spaces[0], "wrong", "").has(`{}`)
			s.eraseJob(s.spaces[1], "right", "").has(`{}`)
		},
		"an old app has changed the key from which its id is derived": func(s story) {
			s.office.send(1, op("update", "jobs", "wrong", `{"photos": [{"url": "corrected"}, {"url": "new"}]}`)).verdicts("applied")
			var page model.Records
			must.Do(s.t, json.Unmarshal(s.get("/v1/spaces/"+s.spaces[0]+"/records/photos?version=2").body, &page))
			at := slices.IndexFunc(page.Records, func(photo map[string]any) bool { return photo["url"] == "corrected" })
			s.office.send(2, give(page.Records[at]["id"].(string), "right")).verdicts("applied")
			s.eraseJob(s.spaces[0], "wrong", "").has(`{}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, restored, spaces := startWithPhotos(t), startWithPhotos(t), crews(t)
			office, _ := photographed(t, s, spaces[0], "wrong", "right", "other")
			play(story{s, office, spaces})
			var list model.Erasures
			must.Do(t, json.Unmarshal(s.get("/v1/admin/erasures").body, &list))
			at := slices.IndexFunc(list.Erasures, func(e model.Erasure) bool { return e.ID == "wrong" })
			again := must.Get(json.Marshal(model.Erase{Reserve: true, Childless: true, Spared: list.Erasures[at].Spared}))
			office, ids := photographed(t, restored, spaces[0], "wrong", "right")
			restored.eraseJob(spaces[0], "wrong", string(again)).says("has a child").fails(model.Refused)
			given := "of-wrong"
			if strings.Contains(name, "derived") {
				given = ids["wrong"][slices.IndexFunc(ids["wrong"], func(id string) bool { return id != given })]
			}
			office.send(2, give(given, "right")).verdicts("applied")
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

// syncedDesk returns a writer who has seen all of a space.
func (s *server) syncedDesk(name, space string) *desk {
	d := s.desk(name, space)
	d.seen = d.get("/v1/spaces/" + space + "/records/jobs?version=2").header.Get(model.CursorHeader)
	return d
}

// givenOnInALaterSpace has the job "between" take a photo from "first", go to the second space, and give it to "last".
func givenOnInALaterSpace(t *testing.T, s *server, spaces [3]string) {
	office, _ := photographed(t, s, spaces[0], "first", "between")
	office.send(2, give("of-first", "between")).verdicts("applied")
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

// The former holder has left a namesake in each space on its way.
func TestARefusalFollowsAFormerHolderThroughEveryMove(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, _ := photographed(t, s, spaces[0], "first", "last")
	office.send(2, give("of-first", "last")).verdicts("applied")
	for i := range 2 {
		s.moveJob("first", spaces[i], spaces[i+1])
		s.syncedDesk("bo", spaces[i]).send(2, op("create", "jobs", "first", `{}`)).verdicts("applied")
	}
	s.eraseJob(spaces[0], "last", "").says(`jobs \"first\" in ` + spaces[2]).fails(model.Refused)
	s.eraseJob(spaces[2], "first", "").has(`{}`)
	s.eraseJob(spaces[0], "last", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[1] + "/records/jobs/first?version=2").has(`{}`)
}

// Two jobs of the new space have a photo 1. They show as 1@old and 1@theirs, or as 1 once the old job is deleted.
func TestAnItemThatHasANamesakeKeepsItsIDAgainstAnotherSpace(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"1@theirs", "1"} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithPhotos(t), crews(t)
			ana, bo := s.desk("ana", spaces[0]), s.desk("bo", spaces[1])
			add := func(id, job string) string {
				return op("create", "photos", id, fmt.Sprintf(`{"job": %q, "url": %[1]q}`, job))
			}
			ana.send(2, op("create", "jobs", "x", `{}`), op("create", "jobs", "y", `{}`), add(id, "y"))
			s.moveJob("x", spaces[0], spaces[1])
			bo.sendNew(2, op("create", "jobs", "old", `{}`), add("1", "old"), op("create", "jobs", "theirs", `{}`), add("1", "theirs"))
			if id == "1" {
				bo.send(2, op("delete", "jobs", "old", "")).verdicts("applied")
			}
			s.do("POST", "/v1/spaces/"+spaces[0]+"/records/jobs/y/move?version=2", fmt.Sprintf(`{"to": %q}`, spaces[1])).fails(model.IDTaken)
			ana.send(2, op("delete", "photos", id, ""), add(id, "x")).verdicts("applied", "forbidden")
			s.get("/v1/spaces/" + spaces[1] + "/records/photos/" + id + "?version=2").has(`{"job": "theirs"}`)
		})
	}
}

// An old app adds two photos to the job "wrong". One is given away before the backup, and later erased with its new job.
// The other is given away after the backup, under an id that its corrected key has changed.
func TestAnErasedItemDoesNotPassForOneThatWasSpared(t *testing.T) {
	t.Parallel()
	s, restored, space := startWithPhotos(t), startWithPhotos(t), crews(t)[0]
	giveFirst := func(s *server, job string) {
		var page model.Records
		must.Do(t, json.Unmarshal(s.get("/v1/spaces/"+space+"/records/photos?version=2").body, &page))
		at := slices.IndexFunc(page.Records, func(photo map[string]any) bool { return photo["job"] == "wrong" })
		s.syncedDesk("to-"+job, space).send(2, op("create", "jobs", job, `{}`), give(page.Records[at]["id"].(string), job)).verdicts("applied", "applied")
	}
	for _, s := range []*server{s, restored} {
		s.desk("ana", space).send(1, op("create", "jobs", "wrong", `{"photos": [{"url": "early"}]}`))
		giveFirst(s, "other")
		s.syncedDesk("bo", space).send(1, op("update", "jobs", "wrong", `{"photos": [{"url": "late"}]}`)).verdicts("applied")
	}
	s.syncedDesk("cleo", space).send(1, op("update", "jobs", "wrong", `{"photos": [{"url": "corrected"}]}`)).verdicts("applied")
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
	givenOnInALaterSpace(t, s, spaces)
	s.desk("cleo", spaces[0]).send(2, op("update", "photos", "of-first", `{"url": 5, "caption": "Work"}`))
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "between", "").has(`{}`)
	s.eraseJob(spaces[0], "first", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "last", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work")
	s.desk("dee", spaces[0]).send(2, op("update", "photos", "of-first", `{"caption": "Work"}`)).verdicts("record_erased")
}

func startWithChosenIDs(t *testing.T) *server {
	return startTwoVersions(t, `{create: jobs, fields: {photos: {type: array, of: {id: string, url: string, caption: string}}}}`,
		`{extract: jobs.photos, into: photos, parent: job}`)
}

// createJob has an old app create a job with photos of some ids.
func (s *server) createJob(space, id string, photos ...string) {
	var items []string
	for _, photo := range photos {
		items = append(items, fmt.Sprintf(`{"id": %q}`, photo))
	}
	s.syncedDesk("maker-of-"+id+strings.Join(photos, ""), space).send(1, op("create", "jobs", id, `{"photos": [`+strings.Join(items, ",")+`]}`)).verdicts("applied")
}

func invalidWorkOn(photo string) string {
	return op("update", "photos", photo, fmt.Sprintf(`{"url": 5, "caption": "Work on %s"}`, photo))
}

// The first job has deleted one photo before it leaves, so only the first space knows that it had that.
func TestAnErasureKeepsRejectedEditsToAnEarlierNamesakeAndItsItems(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "j", "lives", "deleted")
	s.syncedDesk("ana", spaces[0]).send(2, invalidWorkOn("lives"), invalidWorkOn("deleted"), op("update", "jobs", "j", `{"nonsense": "Work on the job"}`),
		op("delete", "photos", "deleted", "")).verdicts("invalid", "invalid", "invalid", "applied")
	s.moveJob("j", spaces[0], spaces[1])
	s.createJob(spaces[0], "j", "second")
	s.syncedDesk("bo", spaces[0]).send(2, invalidWorkOn("second")).verdicts("invalid")
	s.eraseJob(spaces[0], "j", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work on lives").says("Work on deleted").says("Work on the job").omits("Work on second")
	s.eraseJob(spaces[1], "j", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work on")
}

// withANamesake has a job "j" leave the first space for the second, and another be made in its place. One of them gets a photo from "giver".
func withANamesake(t *testing.T, firstGetsIt bool) (s *server, spaces [3]string) {
	s, spaces = startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "giver", "p")
	s.createJob(spaces[0], "j")
	if firstGetsIt {
		s.syncedDesk("ana", spaces[0]).send(2, give("p", "j")).verdicts("applied")
	}
	s.moveJob("j", spaces[0], spaces[1])
	s.createJob(spaces[0], "j", "own")
	if !firstGetsIt {
		s.syncedDesk("ana", spaces[0]).send(2, give("p", "j")).verdicts("applied")
	}
	return s, spaces
}

func TestAnErasureIsNotRefusedForAnItemOfAnEarlierNamesake(t *testing.T) {
	t.Parallel()
	s, spaces := withANamesake(t, true)
	s.eraseJob(spaces[0], "j", "").has(`{}`)
	s.eraseJob(spaces[1], "j", "").says(`jobs \"giver\"`).fails(model.Refused)
}
