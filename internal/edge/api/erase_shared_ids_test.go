package api_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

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

// In a sharedIDStory an old app gives the photos of many jobs the same two ids, and jobs in two spaces may have one id.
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
	if !slices.ContainsFunc(s.jobs, isThere) && s.try(job.home, 1, op("create", "jobs", job.id, set)) {
		s.jobs, s.photos = append(s.jobs, job), append(s.photos, p)
		s.work(p)
	}
}

func (s *sharedIDStory) work(p *sharedPhoto) {
	if home, id := p.holder().home, s.shownAs(p); id != "" {
		p.spaces = append(p.spaces, home)
		s.send(home, op("update", "photos", id, fmt.Sprintf(`{"nonsense": 5, "caption": "Work on %s"}`, p.url)), "invalid")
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
	case job != p.holder():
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
