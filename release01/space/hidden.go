package space

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Ana, offline, creates the tag "task-7", renames it and deletes it. The space has an alarm with that id, on the other side of
// a partition. Her create is rejected (see [lens.Translator.Takes]), and her later edits must not reach the alarm either.
// So the space marks the record with her device and the position of that rejection. It does the same if her create is from
// before a restore, and another record with its id has been made again first: see [remade.isOtherThan].
//
// A restore may lose the mark. So the verdict names the record, and her device notes that in those edits: see [lens.Uncreated].

// takesHidden says why the edit just diverted is rejected, if it creates a record over one that its collection does not show.
// Like [decision.followItems], it reads records only for the first edit of a batch that is prepaid.
func (d *decision) takesHidden(seq uint64) (reason string, taken []wire.Key, _ Refusal) {
	t := d.translator.Load()
	mayTake := func(op lens.Op) bool { return t.MayTake(d.run.Version, &op, d.space) }
	if !t.Hides(d.run.Version) || !slices.ContainsFunc(d.edit.Ops, mayTake) {
		return "", nil, NotRefused
	} else if !d.mayRead || seq != d.firstSeq {
		return "", nil, Costly
	}
	creates := slices.DeleteFunc(slices.Clone(d.edit.Ops), func(op lens.Op) bool { return !mayTake(op) })
	d.space.err = cmp.Or(d.readSpace(d.run.Space, func(r *Reader) error {
		v, from := r.Space(d.run.Space), d.origin(seq)
		for i := range creates {
			if why := t.Takes(&creates[i], from, v); why != "" {
				reason, taken = cmp.Or(reason, why), append(taken, recordOf(&creates[i]))
			}
		}
		return nil
	}), d.space.err)
	if d.space.err != nil {
		return "", nil, Costly
	}
	return reason, d.noteTaken(taken, seq), NotRefused
}

// noteTaken marks the records that a rejected edit has failed to create, and returns those that its verdict names.
func (d *decision) noteTaken(taken []wire.Key, seq uint64) []wire.Key {
	if d.run.Launch == 0 { // an HTTP writer need not say when it has heard the verdict
		return nil
	}
	for i := range taken {
		taken[i].ID = strings.Clone(taken[i].ID)
		d.space.addMark(d.takenMark(taken[i], d.positionOf(seq)))
		d.space.addMark(d.heardMark(taken[i], lens.Heard(d.run.Space, d.run.Launch, d.loggedSeq(seq)), d.positionOf(seq)))
	}
	return taken
}

// mayBeTaken reports whether a create in a table may have been rejected although its device showed it.
func (d *decision) mayBeTaken(table schema.Slot) bool {
	return d.space.mayBeRestored() || d.translator.Load().HidesIn(d.run.Version, table)
}

// takenMark names the space, since its position means nothing in another.
func (d *decision) takenMark(record wire.Key, position uint64) mark {
	return mark{record, digestOf(key{markTaken}.text(d.run.Space).text(d.writer.Subject).text(d.writer.Author)), 0, position}
}

// heardMark has the position at which one edit was so rejected.
func (d *decision) heardMark(record wire.Key, edit lens.Followed, position uint64) mark {
	what := key{markHeard}.text(d.run.Space).text(d.writer.Subject).text(d.writer.Author).number(edit.Launch).number(edit.Seq)
	return mark{record, digestOf(what), 0, position}
}

// createdMark says that a device's rejected create of a record has been made again, and applied.
func (d *decision) createdMark(record wire.Key) mark {
	return mark{record, digestOf(key{markCreated}.text(d.writer.Subject).text(d.writer.Author)), 0, 1}
}

// noteCreated is for the ops of an applied edit.
func (d *decision) noteCreated(ops []lens.Op) {
	for i := range ops {
		if op := &ops[i]; op.Kind == lens.Create && op.Repeats() != 0 && d.mayBeTaken(op.Table) {
			d.space.addMark(d.createdMark(recordOf(op)))
		}
	}
}

// isUncreated reports whether an op says that it rests on a rejected create of a record, and no retry of that has been applied.
func (d *decision) isUncreated(op *lens.Op, record wire.Key) bool {
	return op.Follows != "" && slices.Contains(slices.Collect(op.Follows.All), lens.Uncreated(d.run.Space, record.Table, record.ID)) &&
		d.space.countOf(d.createdMark(record)) == 0
}

// missesTaken reports whether the author of an op had yet to hear of the last rejection of its create of a record. A restore makes
// seen 0, so an op may also say that it had heard by following the rejected edit: see [lens.Heard].
func (d *decision) missesTaken(op *lens.Op, record wire.Key) bool {
	position := d.space.countOf(d.takenMark(record, 0))
	if d.edit.Seen >= position {
		return false
	}
	for e := range op.Follows.All {
		if e == lens.Heard(d.run.Space, e.Launch, e.Seq) && d.space.countOf(d.heardMark(record, e, 0)) == position {
			return false
		}
	}
	return true
}

// followsTaken says why the edit just decoded is rejected, if it changes a record that its device took itself to have
// created, or puts a child under one.
func (d *decision) followsTaken() (reason string) {
	mayBe := d.space.mayBeRestored() || d.translator.Load().Hides(d.run.Version)
	for i := 0; i < len(d.edit.Ops) && mayBe; i++ {
		op := &d.edit.Ops[i]
		needed := d.links.Load().parentsIn(op)
		if op.Kind != lens.Create {
			needed = append(needed, recordOf(op))
		}
		for _, record := range needed {
			creates := func(op lens.Op) bool { return op.Kind == lens.Create && recordOf(&op) == record }
			if d.mayBeTaken(record.Table) && !d.targets[record].found && (d.missesTaken(op, record) || d.isUncreated(op, record)) &&
				!slices.ContainsFunc(d.edit.Ops, creates) {
				return fmt.Sprintf("%.80q was never created, since another record has its id", record.ID)
			}
		}
	}
	return ""
}
