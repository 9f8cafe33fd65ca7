package routing_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// This test shows a bug that is still open. See docs/known-issues.md.

func TestARejectedCreateOfAChildDoesNotKeepItsJobFromMovingBack(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	const photo = `{"op": "create", "collection": "jobs.photos", "id": "p", "parent": "j", "set": {"url": "u"}}`
	bo := n.tablet("bo", b)
	n.expect([]string{bo.push(bo.edit(photo)), ana.push(ana.edit(photo))}, []string{"ok", "id_taken@b"})
	if _, err := n.Move(n.Context(), routing.Move{From: b, To: a, Record: n.key("j"), Seen: n.head(b)}, ana.Account); err != nil {
		must.KnownBug(t, "the job cannot move back: %v", err)
	}
}
