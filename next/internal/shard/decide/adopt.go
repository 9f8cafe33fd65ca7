package decide

import (
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// These write what an upgrade brings from an earlier release, in a space that has decided nothing yet.

// AdoptWriter records that a writer's edits before the number next have been applied, apart from some rejections.
func AdoptWriter(tx *lead.Tx, subject string, writer, next uint64, rejections []wire.Verdict, now uint64) {
	rs := readReceipts(tx.View, subject, writer)
	for i := range rejections {
		rs.put(tx, isVerdict, &rejections[i])
	}
	if rs.next = next; len(rejections) > 0 {
		s := readStanding(tx, subject)
		s.rejected = tx.Head()
		s.save(tx, subject)
	}
	rs.save(tx, now)
}

// AdoptOwner records which subject uses a program's name.
func AdoptOwner(tx *lead.Tx, name, subject string) { tx.Put(programRows, ownerRow+name, subject) }

// AdoptDigests records the digests of a program's edits from a number on.
func AdoptDigests(tx *lead.Tx, subject string, writer, first uint64, digests []uint64) {
	row := wire.AppendList(nil, digests, func(digest *uint64, b []byte) []byte { return appendDigest(b, *digest) })
	tx.Put(programRows, digestRow+writerRow(subject, writer)+space.Number(first+uint64(len(digests))-1), wire.Freeze(row))
}

// AdoptKept keeps a rejected edit. One that is held is due to be decided again.
func AdoptKept(tx *lead.Tx, kept *Kept) {
	s := readStanding(tx, kept.Subject)
	s.kept, s.rejected = s.kept+kept.size(), max(s.rejected, kept.Position)
	if s.save(tx, kept.Subject); kept.IsHeld() {
		hold(tx, kept, 0, lens.Key{})
	}
	kept.save(tx)
}
