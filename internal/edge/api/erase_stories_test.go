package api_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

var photoStories = flag.Int("photo-stories", 6, "how many random stories of gifts, moves and erasures to play")

// A trackedPhoto is all that a story knows of one photo.
type trackedPhoto struct {
	id      string
	holders []string // in order. It goes with the last, even if that has deleted it
	spaces  []string // those in which it has been
	deleted bool
}

func (p *trackedPhoto) holder() string { return p.holders[len(p.holders)-1] }

// A photoStory gives photos to other jobs, moves the jobs and erases them. Each space keeps a rejected edit to each photo that it has had.
type photoStory struct {
	*server
	dice   *rand.Rand
	spaces [3]string
	homes  map[string]string // of the jobs that have not been erased
	photos []*trackedPhoto
	steps  []string
}

func (s *photoStory) send(space, edit, verdict string) {
	s.steps = append(s.steps, space+" "+edit)
	s.syncedDesk(fmt.Sprint("writer-", len(s.steps)), space).send(2, edit).verdicts(verdict)
}

func (s *photoStory) noteArrivals() {
	for _, p := range s.photos {
		if home := s.homes[p.holder()]; home != "" && !p.deleted && !slices.Contains(p.spaces, home) {
			p.spaces = append(p.spaces, home)
			s.send(home, op("update", "photos", p.id, fmt.Sprintf(`{"nonsense": "Work on %s"}`, p.id)), "invalid")
		}
	}
}

func (s *photoStory) anyJob() string {
	return slices.Sorted(maps.Keys(s.homes))[s.dice.IntN(len(s.homes))]
}

func (s *photoStory) step() {
	job, p, space := s.anyJob(), s.photos[s.dice.IntN(len(s.photos))], s.spaces[s.dice.IntN(len(s.spaces))]
	home := s.homes[p.holder()]
	switch n := s.dice.IntN(20); {
	case n < 7:
		s.move(job, space)
	case n == 7:
		s.erase(job)
	case p.deleted || home == "" || job == p.holder():
	case n == 8:
		p.deleted = true
		s.send(home, op("delete", "photos", p.id, ""), "applied")
	case n < 12:
		s.move(job, home)
		s.giveLate(p, job)
	default:
		s.move(job, home)
		p.holders = append(p.holders, job)
		s.send(home, give(p.id, job), "applied")
	}
}

// giveLate has a device give a photo away while it is offline. Both jobs may go to another space before it syncs.
func (s *photoStory) giveLate(p *trackedPhoto, job string) {
	space := s.homes[job]
	device := s.tablet(2, client.NewMemory(), space)
	defer device.Close()
	must.Get(device.Space(space).Update("photos", p.id, map[string]any{"job": job}))
	to := s.spaces[s.dice.IntN(len(s.spaces))]
	for _, each := range []string{p.holder(), job} {
		s.move(each, to)
	}
	s.steps = append(s.steps, space+" gives "+p.id+" to "+job+", late")
	device.Connect()
	must.Do(s.t, device.Sync(s.t.Context()))
	p.holders = append(p.holders, job)
	s.get("/v1/spaces/" + s.homes[job] + "/records/photos/" + p.id + "?version=2").has(fmt.Sprintf(`{"job": %q}`, job))
	s.noteArrivals()
}

func (s *photoStory) move(job, to string) {
	if s.homes[job] != to {
		s.steps = append(s.steps, "move "+job+" to "+to)
		s.moveJob(job, s.homes[job], to)
		s.homes[job] = to
		s.noteArrivals()
	}
}

func (s *photoStory) erase(job string) {
	s.steps = append(s.steps, "erase "+job)
	got, want := s.eraseJob(s.homes[job], job, `{"reserve": true}`), http.StatusOK
	delete(s.homes, job)
	for _, p := range s.photos {
		if p.holder() == job && slices.ContainsFunc(p.holders, func(holder string) bool { return s.homes[holder] != "" }) {
			want = http.StatusUnprocessableEntity
		}
	}
	if got.status != want {
		s.t.Errorf("the answer is %d, not %d: %s", got.status, want, got.body)
	}
	for _, p := range s.photos {
		for _, space := range p.spaces {
			isKept := strings.Contains(string(s.get("/v1/spaces/"+space+"/rejections").body), "Work on "+p.id)
			if lives := s.homes[p.holder()] != ""; isKept != lives {
				s.t.Errorf("in %s the edit to %s is kept: %t, and its job lives: %t", space, p.id, isKept, lives)
			}
		}
	}
}

func TestAnItemIsErasedWithItsLastHolderAndNoOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*photoStories) {
		t.Run(fmt.Sprint("seed ", 9600+seed), func(t *testing.T) {
			t.Parallel()
			s := photoStory{server: startWithPhotos(t), dice: rand.New(rand.NewPCG(9600, seed)), spaces: crews(t), homes: map[string]string{}}
			for i, job := range []string{"a", "b"} { // one has a photo from a new app, and the other one from an old app
				s.homes[job], s.homes[job+job] = s.spaces[i], s.spaces[i]
				_, ids := photographed(t, s.server, s.spaces[i], job, job+job)
				at := slices.IndexFunc(ids[job], func(id string) bool { return strings.HasPrefix(id, "of-") == (i == 0) })
				s.photos = append(s.photos, &trackedPhoto{id: ids[job][at], holders: []string{job}})
			}
			s.noteArrivals()
			for steps := 4 + s.dice.IntN(25); len(s.homes) > 0 && !t.Failed(); steps-- {
				if steps > 0 {
					s.step()
				} else {
					s.erase(s.anyJob())
				}
			}
			if t.Failed() {
				t.Log(strings.Join(s.steps, "\n"))
			}
		})
	}
}
