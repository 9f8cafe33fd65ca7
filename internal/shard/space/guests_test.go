package space

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func latePhoto(id string) lens.NamedOp {
	return op("update", "inspections.photos", id, map[string]any{"url": "late"})
}

func (y *yard) urlOf(space, id string) (url any) {
	y.view(space, func(v *View) {
		fields, _ := y.translator.Load().Get(1, "inspections.photos", id, v)
		url = fields["url"]
	})
	return url
}

// The van's create of a photo follows its job, and is rejected. The office makes a photo with that id, and the job moves on.
// The van's update of the photo is as old as its create, and goes the same way.
func TestAnUpdateOfAChildWhoseCreateWasRejectedReachesTheOneThatHasComeSince(t *testing.T) {
	for name, way := range map[string]struct{ before, after []string }{
		"it has moved on":               {[]string{crew, otherCrew}, []string{otherCrew, thirdCrew}},
		"it has come back":              {[]string{crew, otherCrew}, []string{otherCrew, thirdCrew, crew}},
		"it has come back twice":        {[]string{crew, otherCrew}, []string{otherCrew, crew, otherCrew, thirdCrew, otherCrew}},
		"the create skipped a space":    {[]string{crew, otherCrew, thirdCrew}, []string{thirdCrew, otherCrew}},
		"the create ended in its space": {[]string{crew, otherCrew, crew}, []string{crew, thirdCrew}},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "j")
			made, changed := y.edit(crew, photoOf("p", "j")), y.edit(crew, latePhoto("p"))
			there, end := way.after[0], way.after[len(way.after)-1]
			y.tour("j", way.before...)
			y.gets("", office, there, y.edit(there, remove("j")))
			y.gets(lens.RecordDeleted, van, crew, made)
			y.gets("", office, there, y.edit(there, restore("j"), photoOf("p", "j")))
			y.tour("j", way.after...)
			if y.gets("", van, crew, changed); y.urlOf(end, "p") != "late" {
				t.Errorf("the photo has %v", y.urlOf(end, "p"))
			}
		})
	}
}

// The van's create is for a job that has left the other crew too. It names the photo of another job, on which it has no claim.
// Nor has the update that follows its address.
func TestARejectedCreateGivesNoClaimOnTheChildOfAnotherJob(t *testing.T) {
	for _, job := range []string{"theirs", "j"} { // the second is a namesake
		for _, end := range []string{otherCrew, "crew/fourth"} {
			t.Run(job+" in "+end, func(t *testing.T) {
				y := startYard(t, "j")
				photo := photoOf("p", "j")
				photo.Set = latePhoto("p").Set
				made, changed := y.edit(crew, photo), y.edit(crew, latePhoto("p"))
				y.tour("j", crew, otherCrew, thirdCrew)
				y.gets("", office, otherCrew, y.edit(otherCrew, op("create", "inspections", job, nil), photoOf("p", job)))
				if end != otherCrew {
					y.tour(job, otherCrew, end)
				}
				for _, edit := range []wire.Edit{made, changed} {
					if verdict := y.send(van, crew, edit); verdict.Code == "" || y.urlOf(end, "p") == "late" {
						t.Errorf("the verdict is %q, and the photo has %v", verdict.Code, y.urlOf(end, "p"))
					}
				}
			})
		}
	}
}

// overtaken sends the van's next edit on its way, and has a job go to and fro more often than is remembered before that arrives.
func (y *yard) overtaken(edit wire.Edit, loop ...string) []wire.Rejection {
	y.sent[yardWriter{van, crew}]++
	b := batchOf(van, Run{Space: crew, Seq: y.sent[yardWriter{van, crew}], Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
	y.execute(b.Command())
	d, pin := y.findWay(b)
	d.Pinned(y.execute(pin))
	for range maxAddresses + 1 {
		y.tour("j", loop...)
	}
	return y.follow(d.Batches[0]).Rejections
}

func TestALateEditThatManyMovesOvertakeReachesItsOwnRecordAndNoNamesakes(t *testing.T) {
	y := startYard(t, "j")
	y.gets("", office, crew, y.edit(crew, photoOf("p", "j")))
	changed := y.edit(crew, latePhoto("p"))
	y.tour("j", crew, otherCrew, thirdCrew)
	if rejections := y.overtaken(changed, thirdCrew, otherCrew, thirdCrew); rejections != nil || y.urlOf(thirdCrew, "p") != "late" {
		t.Errorf("the photo has %v, and the verdict is %v", y.urlOf(thirdCrew, "p"), rejections)
	}

	y = startYard(t, "j")
	made, changed := y.edit(crew, photoOf("p", "j")), y.edit(crew, latePhoto("p"))
	y.tour("j", crew, otherCrew, thirdCrew, fourthCrew)
	y.gets("", office, thirdCrew, y.edit(thirdCrew, op("create", "inspections", "j", nil), photoOf("p", "j")))
	y.send(van, crew, made)
	if y.overtaken(changed, thirdCrew, otherCrew, thirdCrew); y.urlOf(thirdCrew, "p") == "late" {
		t.Error("the other job's photo has changed")
	}
}

// The namesake goes to and fro until its space has forgotten the departure of the van's job.
func TestALateEditSparesTheChildOfANamesakeThatHasMovedMoreOftenThanIsRemembered(t *testing.T) {
	const fourth, fifth = "crew/fourth", "crew/fifth"
	for _, loop := range [][]string{{thirdCrew, otherCrew}, {otherCrew, thirdCrew}, {otherCrew, fifth}} {
		for _, isEarly := range []bool{true, false} {
			y := startYard(t, "j")
			photo := photoOf("p", "j")
			photo.Set = latePhoto("p").Set
			edits := []wire.Edit{y.edit(crew, photo), y.edit(crew, latePhoto("p"))}
			y.tour("j", crew, otherCrew, thirdCrew, fourth)
			y.gets("", office, loop[0], y.edit(loop[0], op("create", "inspections", "j", nil), photoOf("p", "j")))
			if isEarly {
				y.send(van, crew, edits[0])
				edits = edits[1:]
			}
			for range maxAddresses + 1 {
				y.tour("j", loop[0], loop[1], loop[0])
			}
			for _, edit := range edits {
				if verdict := y.send(van, crew, edit); y.urlOf(loop[0], "p") == "late" {
					t.Errorf("after %v, with an early create %v, the verdict is %q, and the other job's photo has changed", loop, isEarly, verdict.Code)
				}
			}
		}
	}
}

// The van's job goes along a way. The office makes another job "j" with a photo "p", in a space that the first has left, and
// that one moves too. The van's create of a photo "p" is rejected on the way, and its update must not reach the office's.
func TestALateEditSparesTheChildOfANamesakeThatHasMoved(t *testing.T) {
	const fourth, fifth = "crew/fourth", "crew/fifth"
	for name, way := range map[string]struct{ first, before, after []string }{
		"to where the first has been":      {[]string{crew, otherCrew, thirdCrew, fourth}, []string{thirdCrew, otherCrew}, nil},
		"away and back":                    {[]string{crew, otherCrew, thirdCrew}, []string{otherCrew, fourth, otherCrew}, nil},
		"between two spaces of the way":    {[]string{crew, otherCrew, thirdCrew, fourth}, []string{thirdCrew}, []string{thirdCrew, otherCrew, thirdCrew}},
		"between two spaces, and on again": {[]string{crew, otherCrew, thirdCrew, fourth}, []string{thirdCrew}, []string{thirdCrew, otherCrew, thirdCrew, fifth}},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "j")
			photo := photoOf("p", "j")
			photo.Set = latePhoto("p").Set
			made, changed := y.edit(crew, photo), y.edit(crew, latePhoto("p"))
			all := slices.Concat(way.before, way.after)
			y.tour("j", way.first...)
			y.gets("", office, all[0], y.edit(all[0], op("create", "inspections", "j", nil), photoOf("p", "j")))
			y.tour("j", way.before...)
			y.send(van, crew, made)
			if way.after != nil {
				y.tour("j", way.after...)
			}
			if verdict := y.send(van, crew, changed); y.urlOf(all[len(all)-1], "p") == "late" {
				t.Errorf("the verdict is %q, and the other job's photo has changed", verdict.Code)
			}
		})
	}
}

// The van's job passes through three spaces. In one, another job takes its id and leaves more often than is remembered.
func TestALateChildGoesToNoNamesakeThatHasMovedMoreOftenThanIsRemembered(t *testing.T) {
	for name, space := range map[string]string{"first": crew, "second": otherCrew, "third": thirdCrew} {
		t.Run(name, func(t *testing.T) {
			y, photo := startYard(t, "j"), photoOf("p", "j")
			photo.Set = latePhoto("p").Set
			made := y.edit(crew, photo)
			y.tour("j", crew, otherCrew, thirdCrew, "crew/fourth")
			y.gets("", office, space, y.edit(space, op("create", "inspections", "j", nil)))
			for range maxAddresses {
				y.tour("j", space, "crew/fifth", space)
			}
			if verdict := y.send(van, crew, made); y.urlOf(space, "p") == "late" {
				t.Errorf("the other job has the photo, and the verdict is %q", verdict.Code)
			}
		})
	}
}
