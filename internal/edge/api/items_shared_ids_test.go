package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

type sharedJob struct {
	id, home string
	erased   bool
}

type sharedPhoto struct {
	id      string       // as it was first given
	url     string       // which no other has
	holders []*sharedJob // in order
	spaces  []string     // those that keep an edit to it
}

func (p *sharedPhoto) holder() *sharedJob { return p.holders[len(p.holders)-1] }

// In a sharedIDStory an old app gives the photos of many jobs the same two ids, and a job may take the id of one that has left.
type sharedIDStory struct {
	photoStory
	jobs   []*sharedJob
	photos []*sharedPhoto
}

// shownAs returns the id that a photo has in its space, or "".
func (s *sharedIDStory) shownAs(p *sharedPhoto) string {
	var page model.Records
	must.Do(s.t, json.Unmarshal(s.get("/v1/spaces/"+p.holder().home+"/records/photos?version=2").body, &page))
	for _, photo := range page.Records {
		if photo["url"] == p.url {
			return photo["id"].(string)
		}
	}
	return ""
}

// try reports whether an edit is applied.
func (s *sharedIDStory) try(space string, version int, edit string) bool {
	got := s.syncedDesk(fmt.Sprint("trier-", len(s.steps)), space).send(version, edit)
	s.steps = append(s.steps, space+" "+edit+" "+strings.TrimSpace(string(got.body)))
	return strings.Contains(string(got.body), `"applied"`)
}

func (s *sharedIDStory) create() {
	job := &sharedJob{id: fmt.Sprint("job-", len(s.jobs)), home: s.spaces[s.dice.IntN(2)]}
	if len(s.jobs) > 0 && s.dice.IntN(2) == 0 {
		job.id = fmt.Sprint("job-", s.dice.IntN(3))
	}
	p := &sharedPhoto{id: fmt.Sprint("p", s.dice.IntN(2)), url: fmt.Sprint("photo-", len(s.photos), "."), holders: []*sharedJob{job}}
	isThere := func(other *sharedJob) bool { return other.id == job.id && other.home == job.home }
	set := fmt.Sprintf(`{"photos": [{"id": %q, "url": %q}]}`, p.id, p.url)
	if !slices.ContainsFunc(s.jobs, isThere) && !s.hasHadAnotherLike(job, p) && s.try(job.home, 1, op("create", "jobs", job.id, set)) {
		s.jobs, s.photos = append(s.jobs, job), append(s.photos, p)
		s.work(p)
	}
}

func (s *sharedIDStory) work(p *sharedPhoto) {
	if home, id := p.holder().home, s.shownAs(p); id != "" {
		p.spaces = append(p.spaces, home)
		s.send(home, op("update", "photos", id, fmt.Sprintf(`{"url": 5, "caption": "Work on %s"}`, p.url)), "invalid")
	}
}

func (s *sharedIDStory) move(job *sharedJob, to string) {
	if job.home == to {
		return
	}
	if s.do("POST", "/v1/spaces/"+job.home+"/records/jobs/"+job.id+"/move?version=2", fmt.Sprintf(`{"to": %q}`, to)).status == http.StatusOK {
		s.steps = append(s.steps, "move "+job.id+" from "+job.home+" to "+to)
		job.home = to
	}
}

// hasHadAnotherLike keeps a story from a known issue: two items with one id are not told apart if their jobs have had one id too.
func (s *sharedIDStory) hasHadAnotherLike(job *sharedJob, p *sharedPhoto) bool {
	return slices.ContainsFunc(s.photos, func(other *sharedPhoto) bool {
		return other != p && other.id == p.id && slices.ContainsFunc(other.holders, func(holder *sharedJob) bool { return holder.id == job.id })
	})
}

func (s *sharedIDStory) step() {
	job, p := s.jobs[s.dice.IntN(len(s.jobs))], s.photos[s.dice.IntN(len(s.photos))]
	switch n := s.dice.IntN(20); {
	case n < 4:
		s.create()
	case job.erased:
	case n < 9:
		s.move(job, s.spaces[s.dice.IntN(len(s.spaces))])
	case n < 11:
		s.erase(job)
	case p.holder().erased:
	case n < 14:
		s.work(p)
	case n == 14:
		if id := s.shownAs(p); id != "" {
			s.try(p.holder().home, 2, op("delete", "photos", id, ""))
		}
	case job != p.holder() && !s.hasHadAnotherLike(job, p):
		s.move(job, p.holder().home)
		if id := s.shownAs(p); id != "" && job.home == p.holder().home && s.try(job.home, 2, give(id, job.id)) {
			p.holders = append(p.holders, job)
		}
	}
}

func (s *sharedIDStory) erase(job *sharedJob) {
	s.steps = append(s.steps, "erase "+job.id+" in "+job.home)
	got, want := s.eraseJob(job.home, job.id, `{"reserve": true}`), http.StatusOK
	job.erased = true
	for _, p := range s.photos {
		if p.holder() == job && slices.ContainsFunc(p.holders, func(holder *sharedJob) bool { return !holder.erased }) {
			want = http.StatusUnprocessableEntity
		}
		for _, space := range p.spaces {
			if isKept := strings.Contains(string(s.get("/v1/spaces/"+space+"/rejections").body), "Work on "+p.url); isKept == p.holder().erased {
				s.t.Errorf("in %s the edit to %s is kept: %t, and its job lives: %t", space, p.url, isKept, !p.holder().erased)
			}
		}
	}
	if got.status != want {
		s.t.Errorf("the answer is %d, not %d: %s", got.status, want, got.body)
	}
}

func TestAnErasureTellsItemsWithOneIDApart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*photoStories) {
		t.Run(fmt.Sprint("seed ", 10600+seed), func(t *testing.T) {
			t.Parallel()
			s := sharedIDStory{photoStory: photoStory{server: startWithChosenIDs(t), dice: rand.New(rand.NewPCG(10600, seed)), spaces: crews(t)}}
			s.create()
			for steps := 10 + s.dice.IntN(30); steps > 0 && !t.Failed(); steps-- {
				s.step()
			}
			for _, i := range s.dice.Perm(len(s.jobs)) {
				if !s.jobs[i].erased && !t.Failed() {
					s.erase(s.jobs[i])
				}
			}
			if t.Failed() {
				t.Log(strings.Join(s.steps, "\n"))
			}
		})
	}
}

// An old app has given the photos of two jobs the same id. One job has left with its photo, and the other is erased (P16).
func TestAnErasureKeepsARejectedEditToAnotherRecordsItemWithTheSameID(t *testing.T) {
	t.Parallel()
	for name, ops := range map[string]string{
		"alone": invalidWorkOn("p"), "after another wrong op": op("update", "jobs", "leaves", `{"nonsense": 1}`) + "," + invalidWorkOn("p"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, spaces := startWithChosenIDs(t), crews(t)
			s.createJob(spaces[0], "leaves", "p")
			s.syncedDesk("ana", spaces[0]).send(2, ops).verdicts("invalid")
			s.moveJob("leaves", spaces[0], spaces[1])
			s.createJob(spaces[0], "erased", "p")
			s.eraseJob(spaces[0], "erased", "").has(`{}`)
			s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work on p")
			s.eraseJob(spaces[1], "leaves", "").has(`{}`)
			s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work on p")
		})
	}
}

func TestAnErasureTakesARejectedEditToAnItemWhoseIDAnotherNowHas(t *testing.T) {
	t.Parallel()
	s, space := startWithChosenIDs(t), crews(t)[0]
	s.createJob(space, "erased", "p")
	s.syncedDesk("ana", space).send(2, invalidWorkOn("p")).verdicts("invalid")
	s.createJob(space, "stays", "p")
	s.eraseJob(space, "erased", "").has(`{}`)
	s.get("/v1/spaces/" + space + "/rejections").omits("Work on p")
}

// The photo has left with its job, and its id has been erased here with another job.
func TestALateEditIsKeptThoughANamesakeOfItsItemHasBeenErased(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "leaves", "p", "q")
	ana := s.syncedDesk("ana", spaces[0])
	ana.send(2, op("update", "photos", "q", `{"caption": "Known"}`)).verdicts("applied")
	s.moveJob("leaves", spaces[0], spaces[1])
	s.createJob(spaces[0], "erased", "p")
	s.eraseJob(spaces[0], "erased", "").has(`{}`)
	ana.send(2, invalidWorkOn("p")).verdicts("invalid")
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work on p")
}

func TestAnErasureIsNotRefusedForAnItemOfALaterNamesake(t *testing.T) {
	t.Parallel()
	s, spaces := withANamesake(t, false)
	s.eraseJob(spaces[1], "j", "").has(`{}`)
	s.eraseJob(spaces[0], "j", "").says(`jobs \"giver\"`).fails(model.Refused)
}

// The second job gives away a photo of its own that has the id of the one which the first had been given.
func TestAnErasureIsRefusedForAnItemWhoseIDANamesakeHasGivenAway(t *testing.T) {
	t.Parallel()
	s, spaces := withANamesake(t, true)
	s.createJob(spaces[0], "other")
	s.syncedDesk("bo", spaces[0]).send(1, op("update", "jobs", "j", `{"photos": [{"id": "p"}]}`)).verdicts("applied")
	s.syncedDesk("cleo", spaces[0]).send(2, give("p", "other")).verdicts("applied")
	s.eraseJob(spaces[1], "j", "").says(`jobs \"giver\"`).fails(model.Refused)
}

// A device gives the photo to the first job, and syncs only once that has left and the second has taken the id.
func TestAnErasureIsRefusedForALateGiftThoughANamesakeHasTheID(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "giver", "p")
	s.createJob(spaces[0], "j")
	device := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: []string{s.url}, Token: func(context.Context) (string, error) { return s.token, nil }},
		Bundle:  s.node.Shards.Translator().Catalog().Bundle(2), Storage: client.NewMemory(), Spaces: spaces[:1],
	}))
	defer device.Close()
	must.Do(t, device.Sync(t.Context()))
	device.Disconnect()
	must.Get(device.Space(spaces[0]).Update("photos", "p", map[string]any{"job": "j"}))
	s.moveJob("j", spaces[0], spaces[1])
	s.createJob(spaces[0], "j", "own")
	device.Connect()
	must.Do(t, device.Sync(t.Context()))
	s.get("/v1/spaces/" + spaces[1] + "/records/photos/p?version=2").has(`{"job": "j"}`)
	s.eraseJob(spaces[1], "j", "").says(`jobs \"giver\"`).fails(model.Refused)
}

func TestAnErasureTakesARejectedEditThatCreatesItsItem(t *testing.T) {
	t.Parallel()
	for name, ops := range map[string]string{
		"again, and names no job": op("create", "photos", "p", `{"url": 5, "caption": "Work on p"}`),
		"and then changes it":     op("create", "photos", "new", `{"job": "erased"}`) + "," + invalidWorkOn("new"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, space := startWithChosenIDs(t), crews(t)[0]
			s.createJob(space, "erased", "p")
			s.createJob(space, "other", "q")
			s.syncedDesk("ana", space).send(2, ops).verdicts("invalid")
			s.eraseJob(space, "other", "").has(`{}`)
			s.get("/v1/spaces/" + space + "/rejections").says("Work on")
			s.eraseJob(space, "erased", "").has(`{}`)
			s.get("/v1/spaces/" + space + "/rejections").omits("Work on")
		})
	}
}
