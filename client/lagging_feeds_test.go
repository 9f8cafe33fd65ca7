package client

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const unfollowed = "a:d"

// A journey is a job with photos that moves among three spaces, of which a device follows two. Each feed and each verdict comes only when a story says so.
type journey struct {
	*testing.T
	c       *Client
	storage Storage
	app     schema.Bundle

	place   string
	family  *lens.State
	homes   map[lens.Key]string
	heads   map[string]uint64
	unsent  map[string][]wire.Change
	queue   []*Edit // undecided
	unheard []func()

	title string
	urls  map[string]any
}

func newJourney(t *testing.T) *journey {
	j := &journey{T: t, storage: NewMemory(), place: here, title: "Pump", urls: map[string]any{}}
	j.homes, j.heads, j.unsent = map[lens.Key]string{}, map[string]uint64{}, map[string][]wire.Change{}
	j.app = bundleOf(t, 1, "{create: jobs, fields: {title: string}}, {create: photos, fields: {url: string, job: {type: ref, to: jobs, on_delete: cascade}}}")
	j.c = offline(t, j.storage, j.app, here, there)
	j.family = lens.NewState(j.c.translator)
	j.queue = append(j.queue, must.Get(j.c.Space(here).Create("jobs", "j", fields{"title": j.title})))
	j.decide()
	j.answer()
	j.busy(there)
	j.level()
	return j
}

func (j *journey) log(space string, change wire.Change, position uint64) {
	change.Space, change.Epoch, change.Position, change.Skipped = space, firstEpoch, position, position-j.heads[space]-1
	j.heads[space], j.unsent[space] = position, append(j.unsent[space], change)
}

func (j *journey) busy(space string) { j.log(space, wire.OwnChange(), j.heads[space]+5) }

func (j *journey) homeHere(key lens.Key) string {
	if j.homes[key] == j.place {
		return ""
	}
	return j.homes[key]
}

func (j *journey) tell(effect lens.Effect, position uint64) {
	var effects []lens.Effect
	for _, key := range slices.SortedFunc(maps.Keys(j.homes), lens.Key.Compare) {
		effect.Op, effect.Record = len(effects), lens.Address{Key: key, Home: j.homeHere(key)}
		if effect.Kind == lens.Put {
			effect.Whole = j.family.Record(key.Table, key.ID).Clone()
			effect.Whole.Home, effect.Whole.Arrived = effect.Record.Home, position
		}
		effects = append(effects, effect)
	}
	j.log(j.place, wire.OwnChange(effects...), position)
}

func (j *journey) move(to string) {
	if to == j.place {
		return
	}
	j.tell(lens.Effect{Kind: lens.Freeze}, j.heads[j.place]+1)
	arrived := max(j.heads[j.place], j.heads[to]) + 1
	j.tell(lens.Effect{Kind: lens.Drop, Space: to}, j.heads[j.place]+1)
	j.place = to
	j.tell(lens.Effect{Kind: lens.Put}, arrived)
}

// decide applies the device's oldest undecided edit, wherever the job is.
func (j *journey) decide() {
	if len(j.queue) == 0 {
		return
	}
	e, position := j.queue[0], j.heads[j.place]+1
	j.queue = j.queue[1:]
	op := e.edit.Ops[0]
	if op.Create {
		j.homes[op.Key] = e.Space
	}
	op.Home = j.homeHere(op.Key)
	change, verdict := wire.OwnChange(), wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: position}}
	change.Author, change.Version, change.Edits = j.c.Author(), 1, wire.MakeEdits(string((&wire.Edit{Ops: []lens.Op{op}}).Append(nil)))
	change.Writer, change.Seq = e.Number()
	if e.Space != j.place {
		change.Via, verdict.Space = e.Space, j.place
	}
	j.log(j.place, change, position)
	must.Do(j, j.unsent[j.place][len(j.unsent[j.place])-1].Each(nil, new(wire.Entry), func(entry *wire.Entry) error {
		for step := range entry.Steps() {
			j.family.Install(step)
		}
		return nil
	}))
	j.unheard = append(j.unheard, func() { must.Do(j, answer(j.c, e, verdict)) })
}

func (j *journey) answer() {
	if len(j.unheard) > 0 {
		j.unheard[0]()
		j.unheard = j.unheard[1:]
	}
}

func (j *journey) feed(space string) {
	if len(j.unsent[space]) > 0 {
		must.Do(j, (*device)(j.c).Change(&j.unsent[space][0]))
		j.unsent[space] = j.unsent[space][1:]
	}
}

func (j *journey) catchUp(space string) {
	for len(j.unsent[space]) > 0 {
		j.feed(space)
	}
}

// level passes a barrier.
func (j *journey) level() {
	waiting := j.c.unplaced()
	j.catchUp(here)
	j.catchUp(there)
	must.Do(j, j.c.place(waiting, true))
}

// write adds a photo, changes one or renames the job, if the space shows that.
func (j *journey) write(space string, kind int, text string) {
	s := j.c.Space(space)
	if job, _ := s.Get("jobs", "j"); job == nil {
		return
	}
	var e *Edit
	switch ids := slices.Sorted(maps.Keys(j.urls)); {
	case kind == 0:
		e, j.title = must.Get(s.Update("jobs", "j", fields{"title": text})), text
	case kind == 1 || len(ids) == 0:
		e, j.urls[text] = must.Get(s.Create("photos", text, fields{"job": "j"})), nil
	default:
		e, j.urls[ids[0]] = must.Get(s.Update("photos", ids[0], fields{"url": text})), text
	}
	j.queue = append(j.queue, e)
}

// wrong says what is wrong with the view, if anything is.
func (j *journey) wrong() string {
	hasHeard, showing := len(j.unsent[here])+len(j.unsent[there]) == 0, 0
	for _, space := range []string{here, there} {
		job, _ := j.c.Space(space).Get("jobs", "j")
		urls := map[string]any{}
		for _, photo := range j.c.Space(space).List("photos") {
			urls[photo["id"].(string)] = photo["url"]
		}
		switch {
		case hasHeard && (job != nil) != (space == j.place):
			return "it is in the wrong space"
		case job == nil && len(urls) > 0:
			return "a photo shows without it"
		case job == nil:
			continue
		case job["title"] != j.title || !maps.Equal(urls, j.urls):
			return "it lacks one of the device's edits"
		}
		showing++
	}
	if showing > 1 {
		return fmt.Sprintf("it shows in %d spaces", showing)
	}
	return ""
}

func TestAMovingJobShowsOnceAndWithAllOfTheDevicesEdits(t *testing.T) {
	for seed := range uint64(400) {
		for _, packsEvery := range []int{math.MaxInt, 1 + int(seed%12)} {
			if step, wrong := newJourney(t).play(rand.New(rand.NewPCG(seed, 0)), packsEvery); wrong != "" {
				t.Errorf("seed %d, packing every %d steps, step %d: %s", seed, packsEvery, step, wrong)
			}
		}
	}
}

func (j *journey) play(random *rand.Rand, packsEvery int) (step int, wrong string) {
	for ; step < 120; step++ {
		space := []string{here, there, unfollowed}[random.IntN(3)]
		switch n := random.IntN(80); {
		case n < 14:
			j.move(space)
		case n < 18:
			j.busy(space)
		case n < 34:
			j.feed(space)
		case n < 38:
			j.catchUp(space)
		case n < 54:
			j.write(space, random.IntN(4), fmt.Sprint("text ", step))
		case n < 64:
			j.decide()
		case n < 78:
			j.answer()
		case n < 79:
			j.level()
		default:
			j.c = offline(j, j.storage, j.app, here, there)
		}
		if (step+1)%packsEvery == 0 {
			j.c.Pack()
		}
		if wrong = j.wrong(); wrong != "" {
			return step, wrong
		}
	}
	for len(j.queue)+len(j.unheard) > 0 {
		j.decide()
		j.answer()
	}
	j.level()
	j.level() // the first may make an edit linger
	if left := j.c.editsWhere(func(e *Edit) bool { return !e.isAbsorbed }); len(left) > 0 {
		return step, "an edit stays on show for good"
	}
	return step, j.wrong()
}

func TestASpaceWithNoFeedComesWholeOnceAnEditHasStoppedLingering(t *testing.T) {
	j := newJourney(t)
	j.c.Space(there).isCrowdedOut = true
	j.queue = append(j.queue, must.Get(j.c.Space(here).Update("jobs", "j", fields{"title": "Valve"})))
	j.move(there)
	j.move("west:unfollowed")
	j.decide()
	j.answer()
	j.catchUp(here)
	must.Do(t, j.c.place(j.c.unplaced(), true))
	if cursor := j.c.Space(there).Cursor(); cursor != 0 {
		t.Errorf("its log would be read from %d, and bring the job from before the edit", cursor)
	}
}
