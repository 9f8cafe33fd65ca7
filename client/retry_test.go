package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func update(set fields) lens.NamedOp {
	return lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: set}
}

// refuse has Ana make an edit that is rejected for as long as the job "k" is missing.
func (c *crew) refuse(ops ...lens.NamedOp) {
	must.Get(c.hers.Edit(append(ops, lens.NamedOp{Op: "update", Collection: jobs, ID: "k", Set: fields{"status": "any"}})...))
}

// relent has Ana's edits decided, and then makes the job that was missing.
func (c *crew) relent() {
	must.Get(c.his.Create(jobs, "k", nil))
	c.sync(c.ana, c.bo, c.ana)
}

func TestARetryMergesAsTheEditWouldHave(t *testing.T) {
	run := crews(t)
	run("through a lens", 2, 1, func(c *crew) {
		c.refuse(update(fields{"tenths": 120.0, "notes": "Ana's"}), lens.NamedOp{Op: "create", Collection: "parts", ID: "p", Set: fields{"job": "j", "sku": "ana"}})
		must.Get(c.his.Update(jobs, "j", fields{"used": 15.0, "notes": "Bo's", "parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "bo"}}}))
		c.relent()
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.ends(fields{"used": 17, "parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "bo"}, fields{"sku": "ana"}}}, "overwrite [notes]", "overwrite [tenths]")
	})
	run("after an upgrade, and once although a copy of the device retries too", 1, 1, func(c *crew) {
		c.refuse(update(fields{"used": 12.0}))
		c.relent()
		twin, _ := c.open(c.config(1, c.storage.(*client.Memory).Clone()))
		must.Get(twin.Retry(twin.Rejected()[0]))
		c.sync(twin)
		c.relaunch(2)
		rejected := c.ana.Rejected()[0]
		must.Get(c.ana.Retry(rejected))
		if _, err := c.ana.Retry(rejected); err == nil {
			c.Error("it was retried twice")
		}
		c.relaunch(2)
		c.ends(fields{"used": 12})
	})
	for _, adminIsFirst := range []bool{true, false} {
		run(fmt.Sprint("once although an admin applies it too, who is first: ", adminIsFirst), 1, 1, func(c *crew) {
			c.refuse(update(fields{"used": 12.0}))
			c.relent()
			operator := admin.New(c.url, "")
			position := must.Get(operator.Rejections(c.ctx, c.space, "")).Rejections[0].Position
			if adminIsFirst {
				must.Get(operator.Reapply(c.ctx, c.space, position, model.Reapply{}))
			}
			must.Get(c.ana.Retry(c.ana.Rejected()[0]))
			if c.sync(c.ana); !adminIsFirst {
				must.Get(operator.Reapply(c.ctx, c.space, position, model.Reapply{}))
			}
			c.ends(fields{"used": 12})
		})
	}
	for _, isDownloaded := range []bool{false, true} {
		for _, isRetried := range []bool{false, true} {
			run(fmt.Sprint("an edit that an admin has applied is marked, downloaded: ", isDownloaded, ", retried: ", isRetried), 1, 1, func(c *crew) {
				c.refuse(update(fields{"used": 12.0}))
				if c.relent(); isDownloaded {
					must.Do(c.T, c.ana.Leave(c.space))
				}
				operator := admin.New(c.url, "")
				must.Get(operator.Reapply(c.ctx, c.space, must.Get(operator.Rejections(c.ctx, c.space, "")).Rejections[0].Position, model.Reapply{}))
				must.Do(c.T, c.ana.Follow(c.space))
				c.sync(c.ana)
				c.relaunch(1)
				if listed := c.ana.Rejected(); len(listed) != 1 || !listed[0].Reapplied() {
					c.Fatalf("%d edits are listed, and should be one that is marked", len(listed))
				} else if isRetried {
					must.Get(c.ana.Retry(listed[0]))
				} else {
					must.Do(c.T, c.ana.Dismiss(listed[0]))
				}
				if job, _ := c.ana.Space(c.space).Get(jobs, "j"); job["used"] != 12.0 {
					c.Errorf("the job shows as %v", job)
				}
				c.ends(fields{"used": 12})
			})
		}
	}
	run("a rejected retry is marked once the first edit is applied", 1, 1, func(c *crew) {
		c.refuse(update(fields{"used": 12.0}))
		c.sync(c.ana)
		retry := must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.relent()
		operator := admin.New(c.url, "")
		kept := must.Get(operator.Rejections(c.ctx, c.space, "")).Rejections
		must.Get(operator.Reapply(c.ctx, c.space, min(kept[0].Position, kept[1].Position), model.Reapply{}))
		if c.sync(c.ana); !retry.Reapplied() {
			c.Error("the retry is still listed as having had no effect")
		}
		must.Get(operator.EraseRecord(c.ctx, c.space, jobs, "k", 1, model.Erase{}))
		retry = must.Get(c.ana.Retry(retry))
		if c.sync(c.ana); !retry.Reapplied() {
			c.Error("a retry that is rejected afterwards is not marked")
		}
		must.Do(c.T, c.ana.Dismiss(retry))
		c.ends(fields{"used": 12})
	})
	run("one that cannot be saved leaves the rejection", 1, 1, func(c *crew) {
		disk := &refusingStorage{Storage: c.storage}
		c.storage = disk
		c.relaunch(1)
		c.refuse(update(fields{"used": 12.0}))
		c.relent()
		disk.refuses = true
		if _, err := c.ana.Retry(c.ana.Rejected()[0]); err == nil || len(c.ana.Pending()) > 0 {
			c.Errorf("the error is %v, and %d edits are pending", err, len(c.ana.Pending()))
		}
		disk.refuses = false
		c.relaunch(1)
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.ends(fields{"used": 12})
	})
}

// Ana adds a saw in an edit that is rejected, and changes it in one that is not. Then she retries the first.
func TestAChangeToARejectedItemIsMadeWhenTheItemArrives(t *testing.T) {
	run := crews(t)
	parts := func(note string) fields {
		return fields{"parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "saw", "note": note}}}
	}
	for _, isDecided := range []bool{true, false} {
		run(fmt.Sprint("in an old app, with the change decided first: ", isDecided), 1, 1, func(c *crew) {
			c.refuse(update(parts("New")))
			save := c.form(jobs, "j")
			c.relent()
			if save(parts("Worn")); isDecided {
				c.sync(c.ana)
			}
			must.Get(c.ana.Retry(c.ana.Rejected()[0]))
			c.ends(parts("Worn"))
		})
	}
	run("as a row", 2, 1, func(c *crew) {
		c.refuse(lens.NamedOp{Op: "create", Collection: "parts", ID: "p", Set: fields{"job": "j", "sku": "saw", "note": "New"}})
		must.Get(c.hers.Update("parts", "p", fields{"note": "Worn"}))
		c.relent()
		if found := c.ana.Conflicts(); len(found) != 1 || !found[0].Rejected || found[0].Collection != "parts" || found[0].Lost.Set["note"] != "Worn" {
			c.Errorf("the conflicts are %+v", found)
		}
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.ends(parts("Worn"))
	})
}

type refusingStorage struct {
	client.Storage
	refuses bool
}

func (s *refusingStorage) Commit(writes map[string][]byte) error {
	if s.refuses {
		return errors.New("the disk is full")
	}
	return s.Storage.Commit(writes)
}
