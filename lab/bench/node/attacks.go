package main

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// megabyte does not compress.
var megabyte = func() string {
	noise := make([]byte, 750_000)
	rand.Read(noise)
	return base64.StdEncoding.EncodeToString(noise)
}()

func opJSON(kind, id, set string) string {
	return fmt.Sprintf(`{"op":%q,"collection":"inspections","id":%q,"set":{%s}}`, kind, id, set)
}

func times(count int, text string) []string { return slices.Repeat([]string{text}, count) }
func joined(count int, text string) string  { return strings.Join(times(count, text), ",") }

var (
	longAddress = opJSON("create", "a", `"title":"t","address":"`+megabyte+`, Leeds, LS1"`)
	newCity     = opJSON("update", "a", `"city":"York"`)
)

// largeRecord tries to give one record 40 items of 1 MB.
func (a *attacker) largeRecord() {
	edits := []string{opJSON("create", "a", `"title":"t"`)}
	for i := range 40 {
		edits = append(edits, fmt.Sprintf(`{"op":"create","collection":"inspections.photos","id":"%d","parent":"a","set":{"url":"%s"}}`, i, megabyte))
	}
	a.post(0, ownSpace, editsJSON(1, "setup", 1, 1, edits...))
}

func (a *attacker) upload(member int, content string) {
	path := fmt.Sprintf("%s/files/%x/upload", ownSpace, sha256.Sum256([]byte(content)))
	if response := a.request(member, http.MethodPost, path, content); response != nil {
		a.note("files stored", 1)
		response.Body.Close()
	}
}

// attacks are the ways that have been found for one token to make a cluster do much work or hold much memory.
var attacks = []struct {
	name string
	run  func(a *attacker)
}{
	{"none", func(*attacker) {}},

	// Each small write to a part of a large value conflicts with all of it.
	{"conflicts", func(a *attacker) {
		a.post(0, ownSpace, editsJSON(1, "setup", 1, 1, longAddress))
		a.swarm(3, func(member, round int) {
			a.post(member, ownSpace, editsJSON(2, fmt.Sprint(member, "-", round), 1, 1, times(4400, newCity)...))
			a.get(member, ownSpace+"/conflicts?version=1")
		})
	}},

	// Records that are nearly too large to move go to and fro, and late edits chase them all the way.
	{"moves", func(a *attacker) {
		a.swarm(4, func(member, round int) {
			spaces := []string{fmt.Sprint("north:a", member), fmt.Sprint("north:b", member)}
			for writer := 0; round == 0 && writer < 2; writer++ {
				edits := []string{opJSON("create", "a", `"title":"t"`)}
				for i := range 4000 {
					edits = append(edits, fmt.Sprintf(`{"op":"create","collection":"inspections.photos","id":"%d","parent":"a","set":{"url":"%d"}}`, i, writer))
				}
				a.post(member, spaces[0], editsJSON(1, fmt.Sprint(writer), 1, 1, edits...))
			}
			for path := spaces[round%2] + "/records/inspections/a/move?version=1"; a.ctx.Err() == nil; {
				if response := a.request(member, http.MethodPost, path, fmt.Sprintf(`{"to":%q}`, spaces[1-round%2])); response != nil {
					a.note("moves", 1)
					response.Body.Close()
					break
				}
			}
			late := strings.Replace(editsJSON(1, "late", round+1, 1, opJSON("update", "a", `"title":"late"`)), `"ops"`, `"seen":"1","ops"`, 1)
			a.post(member, spaces[0], late)
		})
	}},

	// Small edits each make a rule read 60 KB, first of records that are older than the rule.
	{"rules", func(a *attacker) {
		const records = 200
		const rule = `{version: 1, rules: [{name: n, collection: inspections, on: update, allow: 'before.notes == null || !before.notes.contains("sealed")'}]}`
		var large, small []string
		for i := range records {
			large = append(large, opJSON("create", fmt.Sprint(i), `"title":"t","notes":"`+megabyte[:60_000]+`"`))
			small = append(small, opJSON("update", fmt.Sprint(i), `"fax":"1"`))
		}
		a.post(0, ownSpace, editsJSON(1, "setup", 1, 1, large...))
		must(a.cluster.servers[0].admin.PublishRules(ctx, model.File{Name: "rules", Source: rule}))
		a.swarm(96, func(member, round int) {
			edits := [][]string{small[round%records:][:1], small, {strings.Join(small, ",")}}[member/3%3]
			a.post(member, ownSpace, editsJSON(1, fmt.Sprint(member, "-", round), 1, 1, edits...))
		})
	}},

	// Forbidden pushes each name 1,024 new writers, and requests then name the same author 2,048 times.
	{"forbidden", func(a *attacker) {
		a.swarm(12, func(member, round int) {
			if member >= 9 && round > 0 {
				a.post(member, bystanderSpace, editsJSON(1, "tablet-0", 1, 0, times(2048, "")...))
				return
			}
			runs := make([]wire.Run, wire.MaxPushRuns)
			for i := range runs {
				runs[i] = runOf(bystanderSpace, 1+i+len(runs)*(member+12*round), "")
			}
			a.push(0, runs...)
		})
	}},

	// Requests repeat the first of 100,000 rejected edits, as often again.
	{"repeats", func(a *attacker) {
		a.post(0, ownSpace, editsJSON(1, "w", 1, 1, times(100_000, "")...))
		body := editsJSON(1, "w", 1, 0, times(100_000, "")...)
		a.swarm(12, func(member, _ int) { a.post(member, ownSpace, body) })
	}},

	// Thousands of new rows wait in memory to be stored, while each new writer's first edit makes the shard read their space.
	{"rereads", func(a *attacker) {
		a.swarm(96, func(member, round int) {
			ops := []string{opJSON("create", "a", `"title":"t"`)}
			for i := 1; member == 0 && i < lens.MaxOps; i++ {
				ops = append(ops, opJSON("create", fmt.Sprint(round, "-", i), `"title":"t"`))
			}
			a.post(member, ownSpace, editsJSON(1, fmt.Sprint(member, "-", round), 1, 1, strings.Join(ops, ",")))
		})
	}},

	// At version 1, each of 4,096 ops in one small edit is the whole address.
	{"amplified", func(a *attacker) {
		a.post(0, ownSpace, editsJSON(1, "w", 1, 1, longAddress))
		a.post(0, ownSpace, editsJSON(2, "w", 2, 1, joined(lens.MaxOps, newCity)))
		a.swarm(24, func(member, round int) {
			a.get(member, ownSpace+[]string{"/changes?version=1&follow=false", "/records/inspections/a/history?version=1"}[(member/3+round)%2])
		})
	}},

	// Ops of a few bytes each merge into a text and a set of 60 KB: thousands in one edit, and one in each of thousands.
	{"merges", func(a *attacker) {
		const migration = `{version: 6, steps: [{create: logs, fields: {text: {type: string, merge: text}, tags: {type: array, of: int, merge: set}}}]}`
		must(a.cluster.servers[0].admin.Publish(ctx, model.File{Name: "006.yaml", Source: migration}))
		op := func(kind string, id int, set, base string) string {
			return fmt.Sprintf(`{"op":%q,"collection":"logs","id":"%d","set":{%s},"base":{%s}}`, kind, id, set, base)
		}
		a.swarm(6, func(member, round int) {
			tags := make([]string, []int{900, 20_000, 60}[member/2])
			for i := range tags {
				tags[i] = fmt.Sprint(i + 2)
			}
			text := strings.Repeat("a p ", []int{15_000, 15_000, 900}[member/2])
			edits := []string{op("create", member, fmt.Sprintf(`"text":%q,"tags":[%s]`, text, strings.Join(tags, ",")), "")}
			flips := []string{`"text":"q r","tags":[0]`, `"text":"r p","tags":[1]`}
			for i := range lens.MaxOps {
				edits = append(edits, op("update", member, flips[i%2], flips[1-i%2]))
			}
			if member%2 == 0 {
				edits = []string{edits[0], strings.Join(edits[1:], ",")}
			}
			a.post(member, ownSpace, strings.ReplaceAll(editsJSON(6, fmt.Sprint(member, "-", round), 1, 1, edits...), `"ops"`, `"seen":"1","ops"`))
			a.get(member, fmt.Sprint(ownSpace, "/records/logs/", member, "?version=6"))
		})
	}},

	// Small files come as fast as they can. Each is a row in the shard's log, and several syncs of the nodes' disk.
	{"photos", func(a *attacker) {
		a.swarm(600, func(member, round int) { a.upload(member, fmt.Sprint(member, "-", round)) })
	}},

	// So do large ones, which are written twice: in parts, and then whole.
	{"videos", func(a *attacker) {
		a.swarm(24, func(member, round int) {
			a.upload(member, fmt.Sprint(member, "-", round, strings.Repeat(megabyte, 20)))
		})
	}},

	// 750 requests for a large record are never read.
	{"unread", func(a *attacker) {
		a.largeRecord()
		a.swarm(750, func(member, _ int) {
			if response := a.request(member, http.MethodGet, ownSpace+"/records/inspections/a?version=1", ""); response != nil {
				a.note("answers held", 1)
				<-a.ctx.Done()
				response.Body.Close()
			}
		})
	}},

	// 3,000 devices follow it, and never read.
	{"followers", func(a *attacker) {
		a.largeRecord()
		a.swarm(3000, func(member, _ int) {
			if socket := a.dial(member, &wire.Follow{Space: ownSpace}); socket != nil {
				a.note("sockets held", 1)
				<-a.ctx.Done()
				_ = socket.CloseNow()
			}
		})
	}},

	// Bodies of 8 MB decode to a million objects each.
	{"json", func(a *attacker) {
		ops := opJSON("create", "a", `"title":[`+joined(1_100_000, `{"":0}`)+`]`)
		body := editsJSON(1, "w", 1, 1, ops)
		a.swarm(45, func(member, _ int) { a.post(member, bystanderSpace, body) })
	}},

	// Edits of 1 MB are written as fast as the nodes take them.
	{"bytes", func(a *attacker) {
		body := bodyOf(opJSON("create", "a", `"title":"`+megabyte+`"`))
		a.swarm(48, func(member, round int) { a.push(member, runOf(fmt.Sprint("north:", member), 1+round, body)) })
	}},

	// Backlogs arrive on a new connection each, to get a fresh limit.
	{"edits", func(a *attacker) {
		bodies := times(wire.MaxPushEdits, bodyOf(opJSON("create", "a", `"title":"t"`)))
		a.swarm(48, func(member, round int) { a.push(member, runOf(ownSpace, 1+round, bodies...)) })
	}},

	// Each push makes 1,024 new spaces.
	{"spaces", func(a *attacker) {
		body := bodyOf(opJSON("create", "a", `"title":"t"`))
		a.swarm(48, func(member, round int) {
			runs := make([]wire.Run, wire.MaxPushRuns)
			for i := range runs {
				runs[i] = runOf(fmt.Sprint("north:", member, "-", round, "-", i), 1, body)
			}
			a.push(member, runs...)
		})
	}},

	// Pushes of a few kilobytes unpack to 2 MB of ops on one record, whose history is then read.
	{"packed", func(a *attacker) {
		body := bodyOf(joined(lens.MaxOps, opJSON("create", "a", `"title":""`)))
		run := runOf(ownSpace, 0, times(wire.MaxDeviceMessageBytes/len(body)-1, body)...)
		run.Edits = run.Edits.Pack()
		a.swarm(54, func(member, round int) {
			if run := run; member < 48 {
				run.Writer = uint64(1 + round)
				a.push(member, run)
			} else {
				a.get(member, ownSpace+"/records/inspections/a/history?version=1&limit=1")
			}
		})
	}},

	// A push of 2 MB is uploaded once, and frames of 30 bytes ask for it to be taken again.
	{"parts", func(a *attacker) {
		body := bodyOf(opJSON("create", "a", `"title":"`+megabyte+`"`))
		push := string(wire.AppendFrame(nil, &wire.Push{Runs: []wire.Run{runOf(ownSpace, 1, body), runOf(ownSpace, 2, body)}}))
		begin := wire.Begin{Name: wire.NameOf(push), Size: uint64(len(push))}
		again := begin
		again.Offset = again.Size
		// A push that leaves a gap makes the node ignore those behind it, so they are never priced.
		gap := runOf(ownSpace, 3, "")
		gap.Seq = 2
		a.swarm(90, func(member, _ int) {
			socket := a.dial(member, &wire.Push{Runs: []wire.Run{gap}})
			if socket == nil {
				return
			}
			defer socket.CloseNow()
			pause.For(a.ctx, time.Second)
			message := wire.AppendFrame(wire.AppendFrame(nil, &begin), &wire.Part{Data: push})
			for socket.Write(a.ctx, websocket.MessageBinary, message) == nil && pause.For(a.ctx, retryGap) {
				message = bytes.Repeat(wire.AppendFrame(nil, &again), 100)
			}
		})
	}},

	// Edits of 4,096 ops create records and delete them again.
	{"churn", func(a *attacker) {
		a.swarm(6, func(member, round int) {
			var ops []string
			for i := range lens.MaxOps / 2 {
				id := fmt.Sprint(member, "-", round, "-", i)
				ops = append(ops, opJSON("create", id, `"title":"t"`), fmt.Sprintf(`{"op":"delete","collection":"inspections","id":%q}`, id))
			}
			a.push(member, runOf(ownSpace, 1+round, times(16, bodyOf(strings.Join(ops, ",")))...))
		})
	}},
}
