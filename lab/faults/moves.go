package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
	"github.com/shapeshift-sync/shapeshift/lab/history"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// movingRecords is how many of the shared records move. They get half of the edits.
	movingRecords = 40
	// Each of the dispatchers has its own share of them, and moves one about this often.
	dispatchers  = 2
	moveInterval = 250 * time.Millisecond
	// stepLimit is how long a leader may take to reach the step at which it is to die.
	stepLimit = time.Minute
)

// seedRecords gives each shared record one home, since a record cannot move to a space that has another with its id.
// It then has each device sync, so that its spaces know its subject.
func (r *run) seedRecords(ctx context.Context) error {
	for home, name := range r.spaces {
		request := model.Edits{Version: 1, Writer: "seed"}
		for i := home; i < sharedRecords; i += len(r.spaces) {
			create := lens.NamedOp{Op: lens.Create.String(), Collection: "jobs", ID: fmt.Sprint("j", i), Set: map[string]any{"title": "new"}}
			request.Edits = append(request.Edits, model.Edit{Seq: uint64(len(request.Edits) + 1), Ops: []lens.NamedOp{create}})
		}
		if _, err := r.operator().Submit(ctx, name, request); err != nil {
			return err
		}
	}
	for _, d := range r.devices {
		if err := d.client.Sync(ctx); err != nil {
			return err
		}
	}
	return nil
}

// draw returns an edit to a space for a version. When records move, it mostly picks one that isHere, and never creates a shared one.
func (r *run) draw(d dice, space string, version uint32, isHere func(id string) bool) []lens.NamedOp {
	apps := r.releases.apps
	if !r.config.Moves {
		return d.edit(apps, version)
	}
	next := func() (op lens.NamedOp, isShared bool) {
		id := d.record()
		for tries := 4; tries > 0 && (tries == 4 || !isHere(id)); tries-- {
			if id = d.record(); d.oneIn(2) {
				id = fmt.Sprint("j", d.IntN(movingRecords))
			}
		}
		if op = d.op(apps, apps.Version(version), id); op.ID == id && op.Op == lens.Create.String() {
			op.Op = lens.Update.String()
		} else if op.Op == lens.Create.String() {
			if first, _ := r.createdThrough.LoadOrStore(op.ID, space); first != space {
				r.hasNamesakes.Store(id, true)
			}
		}
		return op, op.ID == id && op.Op == lens.Update.String()
	}
	first, isShared := next()
	if second, alsoShared := next(); isShared && alsoShared && first.ID != second.ID && d.oneIn(5) {
		return []lens.NamedOp{first, second} // of which one may have moved, and the other not
	}
	return []lens.NamedOp{first}
}

// dispatch moves its share of the records about until load ends. The last move may take until ctx ends.
func (r *run) dispatch(ctx, load context.Context, share int) error {
	d, places := newDice(r.config.Seed, dispatchStreams+uint64(share)), map[int]string{}
	for ; load.Err() == nil; sleep(load, d.between(0, 2*moveInterval)) {
		i := share + dispatchers*d.IntN(movingRecords/dispatchers)
		if places[i] == "" {
			places[i] = r.spaces[i%len(r.spaces)]
		}
		to := pick(d, slices.DeleteFunc(slices.Clone(r.spaces), func(name string) bool { return name == places[i] }))
		moved, err := r.move(ctx, d, fmt.Sprint("j", i), places[i], to)
		if err != nil {
			return fmt.Errorf("moving j%d from %s to %s: %w", i, places[i], to, err)
		} else if moved {
			places[i] = to
		}
	}
	return nil
}

// move asks any nodes until one answers. A record that has been deleted stays where it is. So does one with a child whose id
// somebody has also used through the other space.
func (r *run) move(ctx context.Context, d dice, id, from, to string) (bool, error) {
	for ; ; sleep(ctx, writeInterval/10) {
		start, version := r.recorder.Now(), pick(d, r.releases.supported(0))
		done, err := r.nodeAt(pick(d, r.cluster.URLs())).Move(ctx, from, "jobs", id, version, to)
		switch problem, _ := err.(*model.Problem); {
		case err == nil:
			for name, cursor := range map[string]model.Cursor{from: done.Left, to: done.Arrived} {
				r.recorder.Record(history.Event{Read: &history.Read{Space: name, Cursor: cursor.Position, Local: true, Start: start, End: r.recorder.Now()}})
			}
			return true, nil
		case problem != nil && problem.Code == model.NoRecord.Code && problem.MovedTo == "":
			return false, nil
		case problem != nil && problem.Code == model.IDTaken.Code:
			if _, hasGrounds := r.hasNamesakes.Load(id); !hasGrounds {
				return false, err
			}
			return false, nil
		case problem != nil && problem.Code == model.UpgradeRequired.Code:
		case ctx.Err() != nil || !isDelay(err):
			return false, err
		}
	}
}

// stepFaults kill the leader of the old space's shard, or of the new one's, as it writes one step of a move or of a
// forwarded edit to its log. They are among the faults only when records move.
func stepFaults() (all []fault) {
	for _, step := range []struct {
		name  string
		marks func(from *office, to string) [][]byte // that the step's transaction has
	}{
		{"begin", func(from *office, to string) [][]byte {
			return [][]byte{transactionIn(from.space), rowMark("Mm", false), rowMark("N"+to, false)}
		}},
		{"arrive", func(from *office, to string) [][]byte { // the row that ties the two spaces, and a record's seat
			return [][]byte{transactionIn(to), rowMark("N"+from.space, false), cameFrom(from.space)}
		}},
		{"finish", func(from *office, to string) [][]byte {
			return [][]byte{transactionIn(from.space), rowMark("Mm", true), rowMark("N"+to, false)}
		}},
		{"forward", func(from *office, to string) [][]byte { // the entry of an edit that has followed its record
			return [][]byte{transactionIn(to), wire.AppendString(nil, from.writer), wire.AppendString(nil, from.space)}
		}},
		{"verdict", func(from *office, to string) [][]byte { // the receipt of that edit, in the space to which it was sent
			verdict := (&wire.Verdict{Space: to}).Append(nil)
			return [][]byte{transactionIn(from.space), verdict[len(verdict)-len(to)-2:]}
		}},
	} {
		for _, side := range []string{"old", "new"} {
			all = append(all, fault{kind: "kill-" + side + "-at-" + step.name, inflict: func(n *nemesis, ctx context.Context) {
				offices := shuffled(n.dice, n.offices)
				from, to := offices[0], offices[1].space
				n.killAt(ctx, map[string]string{"old": from.space, "new": to}[side], step.marks(from, to))
			}})
		}
	}
	return all
}

// transactionIn returns the bytes with which a transaction names its space.
func transactionIn(space string) []byte {
	return (&command.Transaction{Space: space}).Encode()[:2+len(space)]
}

// rowMark returns the bytes with which a transaction begins to write or delete a row. Package move has the rows' keys.
func rowMark(key string, isDeleted bool) []byte {
	return wire.AppendBool(wire.AppendString(nil, key), isDeleted)
}

// cameFrom returns the bytes of a seat whose home is a space, and that has no pointer since it has arrived.
func cameFrom(space string) []byte { return wire.AppendString(wire.AppendString(nil, space), "") }

// killAt has the leader of a space's shard die as it writes something that has all the marks. A node that
// lacks a replica of some shard might never do so, and is killed at once.
func (n *nemesis) killAt(ctx context.Context, name string, marks [][]byte) {
	var victim *local.Node
	seesAll := true
	n.must(n.await(ctx, "the shard of "+name+" to have a leader", func(ctx context.Context) error {
		status, err := n.status(ctx)
		if err == nil {
			err = n.whole(ctx)
		}
		for listed, listErr := range n.operator().Spaces(ctx) {
			if err == nil && listErr == nil && listed.Name == name && int(listed.Shard) < len(status.Placement) {
				victim = n.member(status.Placement[listed.Shard].Leader)
			}
		}
		if victim == nil {
			return fmt.Errorf("it has none (%v)", err)
		}
		for _, shard := range status.Placement {
			seesAll = seesAll && slices.ContainsFunc(shard.Replicas, func(r cluster.ReplicaStatus) bool { return r.Address == victim.Peer })
		}
		return nil
	}))
	if n.err != nil {
		return
	} else if !seesAll {
		kill(n, ctx, []*local.Node{victim})
	} else {
		n.subject([]*local.Node{victim}, func() rig.Conditions { return rig.Conditions{FatalWrite: marks} })
		limited, cancel := context.WithTimeout(ctx, stepLimit)
		defer cancel()
		n.awaitExit(limited, []*local.Node{victim})
	}
	n.hold(ctx)
}
