package native

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A host uses a port as another language would. It reads a few bytes at a time.
type host struct {
	*testing.T
	handle int64
	events *json.Decoder
}

func (h *host) Read(buffer []byte) (int, error) {
	if n := Read(h.handle, buffer[:min(len(buffer), 7)]); n > 0 {
		return n, nil
	}
	return 0, io.EOF
}

func newHost(t *testing.T) *host {
	h := &host{T: t, handle: New()}
	h.events = json.NewDecoder(bufio.NewReader(h))
	t.Cleanup(func() {
		Write(h.handle, []byte(`{"id":999,"do":"close"}`))
		_, _ = io.Copy(io.Discard, h)
	})
	return h
}

func (h *host) write(text string) {
	h.Helper()
	if result := Write(h.handle, []byte(text)); result != Accepted {
		h.Fatalf("%s gave %d", text, result)
	}
}

func (h *host) next() (e event) {
	h.Helper()
	if err := h.events.Decode(&e); err != nil {
		h.Fatal(err)
	}
	return e
}

// expects checks that the next event has an item, a result or an error's code which begins so.
func (h *host) expects(want string) {
	h.Helper()
	e := h.next()
	got := string(e.Item) + string(e.Result)
	if e.Error != nil {
		got = e.Error.Code + ": " + e.Error.Message
	}
	if !strings.HasPrefix(got, want) {
		h.Fatalf("got %s, and not %s", got, want)
	}
}

func (h *host) ask(text, want string) {
	h.Helper()
	h.write(text)
	h.expects(want)
}

func (h *host) hasEnded() {
	h.Helper()
	if err := h.events.Decode(new(event)); err != io.EOF || Write(h.handle, []byte(`{"id":1,"do":"status"}`)) != NoPort || Read(h.handle, make([]byte, 1)) != NoPort {
		h.Fatalf("the port goes on: %v", err)
	}
}

func opening(path string) string {
	bundle := must.Get(json.Marshal(must.Get(migration.Catalog("../../examples/fernhollow/migrations")).Bundle(1)))
	given := config{Level: level, Path: path, Bundle: string(bundle), URLs: []string{"http://127.0.0.1:0"}, Spaces: []string{"north:crew"}, Offline: true}
	return `{"id":1,"do":"open","config":` + string(must.Get(json.Marshal(given))) + "}"
}

func opened(t *testing.T, path string) *host {
	h := newHost(t)
	h.ask(opening(path), "null")
	return h
}

const (
	inspections = `"space":"north:crew","collection":"inspections"`
	creating    = `{"id":2,"do":"edit","space":"north:crew","ops":[{"op":"create","collection":"inspections","id":"i","set":{"title":"Pump"}}]}`
	counting    = `{"id":3,"do":"count",` + inspections + `}`
)

func TestBadInputIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device")
	h := newHost(t)
	h.ask(counting, badRequest)
	for _, text := range []string{"", "{", "[]", "null", `{"do":"status"}`, `{"id":-1,"do":"status"}`, `{"id":1,"do":"status"} 1`, strings.Repeat("[", 100_000)} {
		if result := Write(h.handle, []byte(text)); result != Malformed {
			t.Errorf("%.20s gave %d", text, result)
		}
	}
	if Write(0, []byte(counting)) != NoPort || Read(h.handle+1, make([]byte, 1)) != NoPort || Read(h.handle, nil) != Malformed {
		t.Error("a bad handle or an empty buffer was accepted")
	}
	h.ask(opening(path), "null")
	h.ask(opening(path), badRequest)
	for _, text := range []string{`"do":"fly"`, `"do":7`, `"do":"count","colour":1`, `"do":"save"`, `"do":"find","query":{"limt":1},` + inspections} {
		h.ask(`{"id":1,`+text+"}", badRequest)
	}
	h.ask(strings.Replace(creating, `"Pump"`, "7", 1), "invalid")
	h.ask(counting, "0")
	for _, config := range []string{`null`, `{"level":9,"path":"x"}`, `{"level":1,"path":"x","bundle":"7"}`} {
		newHost(t).ask(`{"id":1,"do":"open","config":`+config+"}", badRequest)
	}
}

func TestTextThatIsNotUnicodeIsRefusedAndNeverChanged(t *testing.T) {
	h := opened(t, filepath.Join(t.TempDir(), "device"))
	for _, title := range []string{"a\xffb", "\xed\xa0\x80", `\ud83d`, `\uDE00\uD83D`, `\ud83d\ud83d\ude00`, `\\\ud83dx`} {
		h.ask(strings.Replace(creating, "Pump", title, 1), badRequest)
	}
	h.ask(strings.Replace(creating, "Pump", `\uD83D\ude00\\ud83d\u0000\ud7ff\ufffd`, 1), `{"key"`)
	h.write(`{"id":3,"do":"get","record":"i",` + inspections + "}")
	var got client.Record
	if err := json.Unmarshal(h.next().Result, &got); err != nil || got.Fields["title"] != "😀\\ud83d\x00\ud7ff\ufffd" {
		t.Errorf("the title is %q: %v", got.Fields["title"], err)
	}
}

func TestASaveRefusesWhatItWouldIgnore(t *testing.T) {
	h := opened(t, filepath.Join(t.TempDir(), "device"))
	h.ask(creating, `{"key"`)
	saving := func(op string) string {
		return `{"id":3,"do":"save","space":"north:crew","ops":[{` + op + `,"collection":"inspections","shown":{"fields":{"id":"i"}}}]}`
	}
	for _, op := range []string{`"op":"delete","id":"i"`, `"op":"update","id":"j"`, `"op":"update","id":"i","increment":{"n":1}`, `"op":"update","id":"i","recount":{"n":1}`, `"op":"update","id":"i","parent":"p"`} {
		h.ask(saving(op), badRequest)
	}
	h.ask(saving(`"op":"update","id":"i","set":{"title":"Valve"}`), `{"key"`)
}

var burst []byte

func TestMemoryGoesBackToTheSystemAfterABurst(t *testing.T) {
	newHost(t)
	const burstBytes, forced = 64 << 20, "/gc/cycles/forced:gc-cycles"
	held := func() uint64 {
		return metric("/memory/classes/heap/objects:bytes") + metric("/memory/classes/heap/free:bytes")
	}
	for isReturned := false; !isReturned; isReturned = held() < burstBytes/2 {
		before := metric(forced)
		for automatic := metric("/gc/cycles/automatic:gc-cycles"); automatic == metric("/gc/cycles/automatic:gc-cycles"); {
			burst = make([]byte, burstBytes)
		}
		for burst = nil; metric(forced) == before; {
			time.Sleep(burstEnd / 10)
		}
		time.Sleep(burstEnd / 10)
	}
}

func TestNoVerbPanicsForWantOfItsFields(t *testing.T) {
	for verb := range verbs {
		for _, fields := range []string{"", `,"watch":true`, "," + inspections, `,"ops":[{"op":"update","shown":{},"unchanged":{}}],` + inspections} {
			h := opened(t, filepath.Join(t.TempDir(), "device"))
			h.write(`{"id":2,"do":"` + verb + `"` + fields + "}")
			h.write(`{"id":3,"do":"close"}`)
			for e := h.next(); e.ID != 3; e = h.next() {
				if e.ID == 0 {
					t.Fatalf("%s%s: %v", verb, fields, e.Error)
				}
			}
		}
	}
}

func TestAWatchSendsOnlyWhenAskedAndEndsWhenCancelled(t *testing.T) {
	h := opened(t, filepath.Join(t.TempDir(), "device"))
	h.ask(`{"id":9,"do":"count","watch":true,`+inspections+"}", "0")
	if Write(h.handle, []byte(`{"id":9,"do":"status"}`)) != Malformed {
		t.Error("two requests have one id")
	}
	h.ask(creating, `{"key"`)
	h.ask(`{"id":4,"do":"status"}`, `{"state":"offline","pending":1}`)
	h.ask(`{"id":9,"do":"more"}`, "1")
	h.ask(`{"id":9,"do":"cancel"}`, cancelled)
}

func TestCloseAnswersEveryRequestAndFreesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device")
	h := opened(t, path)
	h.ask(creating, `{"key"`)
	h.ask(`{"id":4,"do":"close"}`, closed) // the wait for the verdict
	h.expects("null")
	h.hasEnded()
	opened(t, path).ask(counting, "1")
}

func TestAPanicEndsThePortAndKeepsItsEdits(t *testing.T) {
	defer delete(verbs, "panic")
	for name, panicking := range map[string]func(*call) (any, error){
		"in a request": func(*call) (any, error) { panic("planted") },
		"in a goroutine of the client": func(c *call) (any, error) {
			go func() {
				defer panics.Catch()
				panic("planted")
			}()
			return nil, c.await(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			verbs["panic"] = panicking
			path := filepath.Join(t.TempDir(), "device")
			h := opened(t, path)
			h.ask(creating, `{"key"`)
			h.ask(`{"id":4,"do":"panic"}`, "internal: planted")
			h.hasEnded()
			opened(t, path).ask(counting, "1")
		})
	}
}

func TestRespellKeepsWhatTheUserLeftAlone(t *testing.T) {
	parse := func(text string) (value any) {
		_ = json.Unmarshal([]byte(text), &value)
		return value
	}
	for _, c := range [][4]string{ // shown, before, after, and the result
		{`{"a":{"x":null},"b":1}`, `{"a":{},"b":1}`, `{"a":{},"b":2}`, `{"a":{"x":null},"b":2}`},
		{`{"b":1}`, `{"a":null,"b":1}`, `{"a":null,"b":null}`, `{"b":null}`},
		{`{"b":1}`, `{"a":null,"b":1}`, `{"a":3,"b":1}`, `{"a":3,"b":1}`},
		{`{"x":1,"y":null}`, `{"x":1}`, `{}`, `{"y":null}`},
		{`[{"x":null},{"y":1}]`, `[{},{"y":1}]`, `[{"y":2},{}]`, `[{"y":2},{"x":null}]`},
		{`[{"id":"a"},{"id":"b","x":null}]`, `[{"id":"a"},{"id":"b"}]`, `[{"id":"b","y":1}]`, `[{"id":"b","x":null,"y":1}]`},
		{`[1,2]`, `[1,2]`, `[2,2,1]`, `[2,2,1]`},
	} {
		if got := respell(parse(c[0]), parse(c[1]), parse(c[2])); !reflect.DeepEqual(got, parse(c[3])) {
			t.Errorf("%v gives %v", c, got)
		}
	}
}

func TestRequestsTakeEffectInTheOrderInWhichTheyWereWritten(t *testing.T) {
	const writes = 100
	h := opened(t, filepath.Join(t.TempDir(), "device"))
	h.ask(creating, `{"key"`)
	for n := range writes {
		h.write(fmt.Sprintf(`{"id":%d,"do":"edit","space":"north:crew","ops":[{"op":"update","collection":"inspections","id":"i","set":{"title":"%d"}}]}`, 100+n, n))
		if n%2 == 0 { // it is still made
			h.write(fmt.Sprintf(`{"id":%d,"do":"cancel"}`, 100+n))
		}
	}
	h.write(`{"id":3,"do":"get","record":"i",` + inspections + "}")
	made, e := int64(0), h.next()
	for ; e.ID != 3; e = h.next() {
		if e.Item == nil {
			continue
		} else if e.ID != 100+made {
			t.Fatalf("write %d was made in the place of %d", e.ID-100, made)
		}
		made++
	}
	var got client.Record
	if err := json.Unmarshal(e.Result, &got); err != nil || got.Fields["title"] != fmt.Sprint(writes-1) {
		t.Errorf("the read gives %v: %v", got.Fields["title"], err)
	}
}

func TestAHostIsToldThatAnEditWasLost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device")
	h := opened(t, path)
	h.ask(creating, `{"key"`)
	h.ask(`{"id":4,"do":"close"}`, closed)
	h.expects("null")
	must.Do(t, os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte(`"seq":1,`), []byte(`"seq":7,`)), 0o600))
	h = opened(t, path)
	h.ask(`{"id":2,"do":"status"}`, `{"state":"offline","pending":0,"damage":"the device's storage was damaged: unsent edits`)
	h.write(`{"id":3,"do":"syncOnce"}`)
	if left := h.next().Result; !bytes.Contains(left, []byte(`"damage":"the device's`)) {
		t.Errorf("there is left %s", left)
	}
}

func TestAnIntegerThatWouldBeRoundedIsRefused(t *testing.T) {
	h := opened(t, filepath.Join(t.TempDir(), "device"))
	h.ask(strings.Replace(creating, `"Pump"`, `[1234567890123456789]`, 1), "invalid: 1234567890123456789 has more digits")
	if _, err := client.Encode(struct{ N int64 }{1234567890123456789}); err == nil {
		t.Error("client.Encode has rounded it")
	} else if _, err := value.Encode([]any{int64(-1234567890123456789)}); err == nil {
		t.Error("value.Encode has rounded it")
	} else if _, err := value.Encode(int64(1e18)); err != nil {
		t.Errorf("one that reads back as it was given is refused: %v", err)
	}
}

func TestAQueryTakesTheLargestIntegersAsBounds(t *testing.T) {
	dir := t.TempDir()
	source := filepath.Join(dir, "1.yaml")
	must.Do(t, os.WriteFile(source, []byte("{version: 1, steps: [{create: jobs, fields: {rank: int}}]}"), 0o600))
	bundle := must.Get(json.Marshal(must.Get(migration.Catalog(source)).Bundle(1)))
	given := config{Level: level, Path: filepath.Join(dir, "device"), Bundle: string(bundle), URLs: []string{"http://127.0.0.1:0"}, Offline: true}
	h := newHost(t)
	h.ask(`{"id":1,"do":"open","config":`+string(must.Get(json.Marshal(given)))+"}", "null")
	h.ask(`{"id":2,"do":"edit","space":"a:b","ops":[{"op":"create","collection":"jobs","id":"j","set":{"rank":7}}]}`, `{"key"`)
	h.ask(`{"id":3,"do":"count","space":"a:b","collection":"jobs","query":{"where":{"rank":{"gte":-9223372036854775808,"lte":9223372036854775807}}}}`, "1")
}

func TestANewEntryOfAFormGetsItsFormulas(t *testing.T) {
	dir := t.TempDir()
	for i, step := range []string{"{create: jobs, fields: {parts: {type: list, of: {qty: int, extra: json}}}}", "{add: jobs.parts.pence, type: int, from: qty * 250}"} {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step), 0o600))
	}
	bundle := must.Get(json.Marshal(must.Get(migration.Catalog(dir)).Bundle(2)))
	given := config{Level: level, Path: filepath.Join(t.TempDir(), "device"), Bundle: string(bundle), URLs: []string{"http://127.0.0.1:0"}, Offline: true}
	h := newHost(t)
	h.ask(`{"id":1,"do":"open","config":`+string(must.Get(json.Marshal(given)))+"}", "null")
	h.ask(`{"id":2,"do":"edit","space":"a:b","ops":[{"op":"create","collection":"jobs","id":"j","set":{"parts":[{"id":"old","qty":1}]}}]}`, `{"key"`)
	const shown = `{"id":"j","parts":[{"id":"old","qty":1,"extra":null,"pence":250}]}`
	const saved = `{"id":"j","parts":[{"id":"old","qty":1,"extra":null,"pence":null},{"id":"new","qty":2,"extra":{"a":null},"pence":null}]}`
	h.ask(`{"id":3,"do":"save","space":"a:b","ops":[{"op":"update","collection":"jobs","id":"j","shown":{"fields":`+shown+`},"unchanged":`+shown+`,"set":`+saved+`}]}`, `{"key"`)
	h.ask(`{"id":4,"do":"get","space":"a:b","collection":"jobs","record":"j"}`,
		`{"fields":{"id":"j","parts":[{"extra":null,"id":"old","pence":null,"qty":1},{"extra":{"a":null},"id":"new","pence":500,"qty":2}]}`)
}
