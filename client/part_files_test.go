package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestADeviceWithAPartOpensTheFilesOfItsOwnJobsAlone(t *testing.T) {
	t.Parallel()
	d := depotWith(t, "{version: 1, "+byTech+"}")
	office, all := d.user("office", crewA)
	refs, contents := map[string]string{}, map[string][]byte{"ana": photo(1, 300_000), "bo": photo(2, 1000)}
	for tech, content := range contents {
		refs[tech] = must.Get(office.AddFile(bytes.NewReader(content), "image/jpeg"))
		must.Get(all.Create(jobs, tech, fields{"tech": tech, "recall": refs[tech]}))
	}
	d.syncsOnce(office)
	ana, hers := d.open(d.configFor(auth.Grant{Subject: "ana", WritePart: []string{crewA}}, client.NewMemory(), crewA))
	d.sync(ana)
	d.hasFile(hers, refs["ana"], contents["ana"])
	if _, err := hers.OpenFile(d.ctx, refs["bo"]); !errors.Is(err, client.ErrNotArrived) {
		t.Errorf("a colleague's file gives %v", err)
	}
}

// A yard has Ana's job, with a drawing that she has never opened.
type yard struct {
	*depot
	office, ana *client.Client
	all, hers   *client.Space
	drawing     string
	content     []byte
}

func newYard(t *testing.T) *yard {
	t.Parallel()
	y := &yard{depot: depotWith(t, "{version: 1, "+byTech+"}"), content: photo(1, 5000)}
	y.office, y.all = y.user("office", crewA)
	y.drawing = must.Get(y.office.AddFile(bytes.NewReader(y.content), "image/jpeg"))
	must.Get(y.all.Create(jobs, "first", fields{"tech": "ana", "recall": y.drawing}))
	y.syncsOnce(y.office)
	y.ana, y.hers = y.technician("ana")
	return y
}

func (y *yard) technician(name string) (*client.Client, *client.Space) {
	c, s := y.open(y.configFor(auth.Grant{Subject: name, WritePart: []string{crewA}, Write: []string{crewB}}, client.NewMemory(), crewA))
	y.syncsOnce(c)
	return c, s
}

func (y *yard) reassign() {
	must.Get(y.all.Update(jobs, "first", fields{"tech": "cy"}))
	y.syncsOnce(y.office)
}

// deliver syncs a device, and returns once each of its uploads has been made or refused.
func (y *yard) deliver(c *client.Client) (refused int) {
	c.Connect()
	defer c.Disconnect()
	must.Do(y.T, c.Sync(y.ctx))
	for changed := c.Changed(); slices.ContainsFunc(c.Uploads(), func(u client.Upload) bool { return u.Refusal == nil }); changed = c.Changed() {
		select {
		case <-changed:
		case <-time.After(100 * time.Millisecond):
		case <-y.ctx.Done():
			y.Fatalf("the uploads are %+v", c.Uploads())
		}
	}
	return len(c.Uploads())
}

// fetches reports whether a new device of a technician's can fetch the drawing.
func (y *yard) fetches(name string) bool {
	_, s := y.technician(name)
	file, err := s.OpenFile(y.ctx, y.drawing)
	if errors.Is(err, client.ErrNotArrived) {
		return false
	}
	must.Do(y.T, err)
	defer file.Close()
	return bytes.Equal(must.Get(io.ReadAll(file)), y.content)
}

func TestAReferenceGivesNoFileUntilItsWriterHasProvedIt(t *testing.T) {
	y := newYard(t)
	y.reassign()
	y.syncsOnce(y.ana)
	must.Get(y.hers.Create(jobs, "kept", fields{"tech": "ana", "recall": y.drawing}))
	must.Get(y.hers.Create(jobs, "passed on", fields{"tech": "bo", "recall": y.drawing}))
	must.Get(y.ana.Space(crewB).Create(jobs, "report", fields{"recall": y.drawing}))
	if refused := y.deliver(y.ana); refused != 2 || y.fetches("ana") || y.fetches("bo") || !y.fetches("cy") {
		t.Fatalf("with a kept reference, %d uploads are refused, and the file goes to Ana: %v, Bo: %v", refused, y.fetches("ana"), y.fetches("bo"))
	}

	must.Get(y.all.Update(jobs, "passed on", fields{"recall": nil}))
	must.Get(y.all.Update(jobs, "passed on", fields{"recall": y.drawing}))
	if y.syncsOnce(y.office); !y.fetches("bo") || y.fetches("ana") {
		t.Error("the office's own reference must give the file to Bo alone")
	}

	dee, his := y.technician("dee")
	must.Get(his.Create(jobs, "same sheet", fields{"tech": "dee", "recall": must.Get(dee.AddFile(bytes.NewReader(y.content), "image/jpeg"))}))
	if y.deliver(dee) > 0 || !y.fetches("dee") {
		t.Error("somebody who has the same bytes does not get them back")
	}
}

func TestAReferenceThatSheCopiedWhileSheHeldItsJobGetsItsFile(t *testing.T) {
	for name, leave := range map[string]func(*yard){
		"the job stays":         func(*yard) {},
		"the job is reassigned": (*yard).reassign,
		"its file is replaced": func(y *yard) {
			must.Get(y.all.Update(jobs, "first", fields{"recall": nil}))
			y.syncsOnce(y.office)
		},
		"the job moves away": func(y *yard) {
			office, all := y.user("dispatcher", crewA, "north:archive")
			must.Get(all.QueueMove(jobs, "first", "north:archive", nil))
			y.syncsOnce(office)
		},
	} {
		t.Run(name+", in her space", func(t *testing.T) {
			y := newYard(t)
			must.Get(y.hers.Create(jobs, "follow-up", fields{"tech": "bo", "recall": y.drawing}))
			if leave(y); y.deliver(y.ana) > 0 || !y.fetches("bo") {
				t.Errorf("Bo lacks the file, and her uploads are %+v", y.ana.Uploads())
			}
		})
		t.Run(name+", in another", func(t *testing.T) {
			y := newYard(t)
			must.Get(y.ana.Space(crewB).Create(jobs, "report", fields{"recall": y.drawing}))
			if leave(y); y.deliver(y.ana) > 0 {
				t.Fatalf("her uploads are %+v", y.ana.Uploads())
			}
			reader, _ := y.user("reader", crewB)
			y.hasFile(reader.Space(crewB), y.drawing, y.content)
		})
	}
}

func TestAMoveNeitherEndsADoubtNorKeepsAnHonestFile(t *testing.T) {
	const north, south = "north:upper", "north:lower"
	writes := map[string]func(*yard) (isHonest bool){
		"a kept reference": func(y *yard) bool {
			y.reassign()
			y.syncsOnce(y.ana)
			return false
		},
		"a copy from a job that then leaves her": func(y *yard) bool { return true },
		"a new photo": func(y *yard) bool {
			y.content = photo(2, 5000)
			y.drawing = must.Get(y.ana.AddFile(bytes.NewReader(y.content), "image/jpeg"))
			return true
		},
	}
	for what, prepare := range writes {
		for _, isLate := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, late: %v", what, isLate), func(t *testing.T) {
				y := newYard(t)
				office, all := y.user("dispatcher", crewA, north, south)
				must.Get(all.Create(jobs, "second", fields{"tech": "ana"}))
				y.syncsOnce(office)
				y.syncsOnce(y.ana)
				isHonest := prepare(y)
				must.Get(y.hers.Update(jobs, "second", fields{"recall": y.drawing}))
				if y.reassign(); !isLate {
					y.deliver(y.ana)
				}
				for _, way := range [][2]string{{crewA, north}, {north, south}} {
					must.Get(office.Space(way[0]).QueueMove(jobs, "second", way[1], nil))
					y.syncsOnce(office)
					y.deliver(y.ana)
				}
				y.finds(office, "second", south, fields{"recall": y.drawing})
				c, _ := y.open(y.configFor(auth.Grant{Subject: "ana", WritePart: []string{south}}, client.NewMemory(), south))
				s := c.Space(south)
				if y.sync(c); isHonest {
					y.hasFile(s, y.drawing, y.content)
				} else if _, err := s.OpenFile(y.ctx, y.drawing); !errors.Is(err, client.ErrNotArrived) {
					t.Errorf("her fetch gives %v", err)
				}
			})
		}
	}
}

// Her device sends no file, as after a restore, or with the SDK of 0.4. So a colleague's fetch must find what she could see.
func TestACopyInAMovedJobIsJudgedByTheFieldsThatItsWriterWasSent(t *testing.T) {
	for unless, isSent := range map[string]bool{`auth.sub == "ana"`: true, `!has(auth.sub)`: false} {
		t.Run(unless, func(t *testing.T) {
			t.Parallel()
			const north = "north:upper"
			y := &yard{depot: depotWith(t, "{version: 1, "+byTech+", hide: [{collection: jobs, fields: [status], unless: '"+unless+"'}]}"), content: photo(1, 5000)}
			office, all := y.user("office", crewA, north)
			y.drawing = must.Get(office.AddFile(bytes.NewReader(y.content), "image/jpeg"))
			must.Get(all.Create(jobs, "first", fields{"tech": "ana", "status": y.drawing}))
			must.Get(all.Create(jobs, "second", fields{"tech": "ana"}))
			y.deliver(office)

			config := y.configFor(auth.Grant{Subject: "ana", WritePart: []string{crewA}}, client.NewMemory(), crewA)
			config.Network.Proxy = func(r *http.Request) (*url.URL, error) {
				if strings.Contains(r.URL.Path, "/files/") {
					return nil, errors.New("no files")
				}
				return nil, nil
			}
			ana, hers := y.open(config)
			y.syncsOnce(ana)
			must.Get(hers.Update(jobs, "second", fields{"tech": "bo", "recall": y.drawing}))
			must.Get(all.QueueMove(jobs, "second", north, nil))
			y.syncsOnce(office)
			y.sync(ana)
			y.finds(office, "second", north, fields{"recall": y.drawing})
			y.sync(office)
			y.hasFile(office.Space(north), y.drawing, y.content)

			bo, _ := y.open(y.configFor(auth.Grant{Subject: "bo", WritePart: []string{north}}, client.NewMemory(), north))
			his := bo.Space(north)
			if y.sync(bo); isSent {
				y.hasFile(his, y.drawing, y.content)
			} else if _, err := his.OpenFile(y.ctx, y.drawing); !errors.Is(err, client.ErrNotArrived) {
				t.Errorf("his fetch gives %v", err)
			}
		})
	}
}

func TestAFileThatOnlySheHasSentNeedsNoOtherProof(t *testing.T) {
	y := newYard(t)
	y.content = photo(2, 5000)
	whole, all := y.user("dee", crewA) // such an upload leaves no proof, nor did any under release 0.4
	y.drawing = must.Get(whole.AddFile(bytes.NewReader(y.content), "image/jpeg"))
	must.Get(all.Update(jobs, "first", fields{"recall": y.drawing}))
	y.deliver(whole)
	must.Get(all.Update(jobs, "first", fields{"recall": nil}))
	y.syncsOnce(whole)

	dee, hers := y.technician("dee")
	must.Get(hers.Create(jobs, "second", fields{"tech": "bo", "recall": y.drawing}))
	if y.deliver(dee); !y.fetches("bo") {
		t.Error("Bo does not get her photo")
	}
}

func TestAProgramThatSavesBackADoubtedReferenceDoesNotVouchForIt(t *testing.T) {
	y := newYard(t)
	y.reassign()
	y.syncsOnce(y.ana)
	must.Get(y.hers.Create(jobs, "kept", fields{"tech": "ana", "recall": y.drawing}))
	y.deliver(y.ana)
	erp, seq := admin.New(y.admin.URLs[0], y.sign(auth.Grant{Subject: "erp", Read: []string{crewA}, Write: []string{crewA}})), uint64(0)
	save := func(recall any) {
		seq++
		op := lens.NamedOp{Op: "update", Collection: jobs, ID: "kept", Set: fields{"tech": "ana", "recall": recall}}
		if v := must.Get(erp.Submit(y.ctx, crewA, model.Edits{Version: 1, Writer: "erp", Edits: []model.Edit{{Seq: seq, Ops: []lens.NamedOp{op}}}}))[0]; v.Code != "" {
			t.Fatal(v.Reason)
		}
	}
	if save(y.drawing); y.fetches("ana") {
		t.Error("she gets the file, although the program has changed nothing")
	}
	save(nil)
	if save(y.drawing); !y.fetches("ana") {
		t.Error("the program's own reference gives her no file")
	}
}
