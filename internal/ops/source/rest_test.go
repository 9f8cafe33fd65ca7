package source_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var stories = flag.Uint64("stories", 3, "how many random stories to judge at rest")

// A kind is a field of the samples, with the types that its column may have. Each value is made from a number that is used once.
type kind struct {
	field string
	types []string
	// value is for the field, and sql for the column. number is SQL that finds that number again, and gives null if it has been garbled.
	value       func(n int) any
	sql, number string
}

func minutesOn(n int) string {
	return time.Date(2027, 6, 1, 0, n, 0, 0, time.UTC).Format(time.RFC3339)
}

var kinds = []kind{
	{"count", []string{"int", "bigint", "numeric", "text"}, func(n int) any { return n }, "%d", "count::int"},
	{"price", []string{"numeric", "numeric(9, 2)", "text"}, func(n int) any { return fmt.Sprint(n, ".25") }, "%d.25", `substring(price::text FROM '^(\d+)\.25$')::int`},
	{"at", []string{"timestamptz", "moment"}, func(n int) any { return minutesOn(n) }, "timestamptz '2027-06-01 00:00Z' + interval '%d min'",
		"extract(epoch FROM at - timestamptz '2027-06-01 00:00Z') / 60"},
	{"local", []string{"timestamp", "clock"}, func(n int) any { return minutesOn(n) }, "timestamp '2027-06-01 02:00' + interval '%d min'",
		"extract(epoch FROM local - timestamp '2027-06-01 02:00') / 60"},
	{"data", []string{"bytea", "blob"}, func(n int) any { return fmt.Append(nil, n) }, "'%d'::bytea", `substring(encode(data, 'escape') FROM '^\d+$')::int`},
	{"extra", []string{"jsonb", "json", "text"}, func(n int) any { return fields{"n": n} }, `'{"n": %d}'`, "(extra::jsonb -> 'n')::int"},
	{"tags", []string{"text[]", "varchar(9)[]"}, func(n int) any { return []any{`a,"`, fmt.Sprint(n)} }, `ARRAY['a,"', '%d']`, `CASE WHEN tags[1] = 'a,"' THEN tags[2]::int END`},
}

// A story is a random set-up, on which the database and offline tablets then work, while both schemas change.
type story struct {
	*world
	dice    *rand.Rand
	stop    func()
	tablets []*client.Client
	// entered has the numbers that somebody has given to each field.
	entered map[string][]int
	count   int
}

func pick[T any](s *story, items ...T) T { return items[s.dice.IntN(len(items))] }

func (s *story) next() int { s.count++; return s.count }

func (s *story) enter(k kind) int {
	s.entered[k.field] = append(s.entered[k.field], s.next())
	return s.count
}

// does runs statements that another's work may have made impossible, such as an insert below a row that is gone.
func (s *story) does(format string, args ...any) {
	s.Logf(format, args...)
	s.sql("DO $do$ BEGIN %s; EXCEPTION WHEN integrity_constraint_violation OR deadlock_detected THEN END $do$", fmt.Sprintf(format, args...))
}

func (s *story) setUp() {
	var columns, numbers []string
	for _, k := range kinds {
		columns = append(columns, k.field+" "+pick(s, k.types...))
		numbers = append(numbers, fmt.Sprintf("('%s', CASE WHEN %[1]s IS NOT NULL THEN coalesce(%s, -1) END)", k.field, k.number))
	}
	partitions := pick(s, "", " PARTITION BY HASH (id); CREATE TABLE s0 PARTITION OF sample FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE s1 PARTITION OF sample FOR VALUES WITH (MODULUS 2, REMAINDER 1)")
	s.does(`CREATE DOMAIN moment AS timestamptz; CREATE DOMAIN clock AS timestamp; CREATE DOMAIN blob AS bytea;
		CREATE TABLE sample (id text PRIMARY KEY, crew text NOT NULL, %s)%s`, strings.Join(columns, ", "), partitions)
	s.sql(`INSERT INTO sample (id, crew) VALUES ('s1', 'a'), ('s2', 'b'); CREATE TABLE seen (field text, number numeric);
		CREATE FUNCTION numbers(r sample) RETURNS TABLE (field text, number numeric) LANGUAGE plpgsql AS $$ BEGIN
			RETURN QUERY EXECUTE $q$ SELECT field, number::numeric FROM (SELECT ($1).*) r, LATERAL (VALUES %s) v(field, number) $q$ USING r; END $$;
		CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen SELECT n.* FROM sample s, numbers(s) n WHERE s.id = NEW.id; RETURN NULL; END $$;
		CREATE TRIGGER see AFTER INSERT OR UPDATE ON sample FOR EACH ROW EXECUTE FUNCTION see()`, strings.Join(numbers, ", "))
	s.does(`CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN NEW; END $$; CREATE TRIGGER meddle BEFORE UPDATE ON wo FOR EACH ROW EXECUTE FUNCTION meddle()`,
		pick(s, "", "NEW.status = upper(NEW.status);", "IF OLD.id < 'j3' THEN NEW.crew = OLD.crew; END IF;", "IF OLD.id = 'j1' THEN NEW.notes = OLD.notes; END IF;"))
	s.does("ALTER TABLE wo REPLICA IDENTITY %s; EXECUTE format('ALTER DATABASE %%I SET TimeZone = %%L', current_database(), '%s')", pick(s, "DEFAULT", "FULL"), pick(s, "UTC", "Asia/Tokyo"))
}

func (s *story) source() *source.Source {
	from := s.withVisits()
	from.Tables, from.Zone = append(from.Tables, "sample=samples"), must.Get(time.LoadLocation("Europe/Berlin"))
	for _, k := range kinds {
		from.WriteBack = append(from.WriteBack, "sample."+k.field)
	}
	return from
}

// launch runs the source as a process, which stop kills.
func (s *story) launch() {
	from := s.source()
	process := exec.Command(localtest.Binary(s.T), "source", "postgres", "--url", s.front.URL, "--from", s.database, "--version", "1", "--time-zone", from.Zone.String(),
		"--table", strings.Join(from.Tables, ","), "--space", from.Spaces[0], "--write-back", strings.Join(from.WriteBack, ","))
	process.Stderr = listener{s.world}
	must.Do(s, process.Start())
	s.stop = sync.OnceFunc(func() {
		_ = process.Process.Kill()
		if _ = process.Wait(); process.ProcessState.Exited() {
			s.Error("the source had given up")
		}
	})
	s.Cleanup(s.stop)
}

// A listener has a world hear what a process says.
type listener struct{ *world }

func (l listener) Write(text []byte) (int, error) {
	l.Say(strings.TrimSpace(string(text)))
	return len(text), nil
}

// someRow is SQL for the id of a random row. Row j4 is left to [world.passes].
func (s *story) someRow(table string) string {
	return fmt.Sprintf("(SELECT id FROM %s WHERE id <> 'j4' ORDER BY md5(id || %d) LIMIT 1)", table, s.next())
}

func (s *story) editRow() {
	job, crew := s.someRow("wo"), pick(s, "a", "b", "c")
	switch k := pick(s, kinds...); s.dice.IntN(12) {
	case 0, 1:
		s.does("UPDATE sample SET %s = %s WHERE id = %s", k.field, fmt.Sprintf(k.sql, s.enter(k)), s.someRow("sample"))
	case 2:
		s.does("UPDATE wo SET status = 'e%d', minutes = minutes + 1 WHERE id = %s", s.next(), job)
	case 3:
		s.does("UPDATE wo SET title = 'e%d', notes = 'e%[1]d ' || notes WHERE id = %s", s.next(), job)
	case 4:
		s.does("UPDATE wo SET crew = '%s' WHERE id = %s", crew, job)
	case 5:
		s.does("INSERT INTO wo (id, title, crew) VALUES ('e%d', 'New', '%s')", s.next(), crew)
	case 6:
		s.does("INSERT INTO part VALUES ('e%d', %s, 'nut', 1)", s.next(), job)
	case 7:
		s.does("INSERT INTO visit VALUES ('e%d', %s, 'Due')", s.next(), job)
	case 8:
		s.does("UPDATE part SET qty = %d WHERE wo_id = %s; UPDATE visit SET remark = 'e%[1]d' WHERE job = %[2]s", s.next(), job)
	case 9, 10:
		table := pick(s, "part", "visit", "part", "visit", "wo")
		s.does("DELETE FROM %s WHERE id = %s AND (SELECT count(*) FROM %[1]s) > 2", table, s.someRow(table))
	case 11:
		s.does("%s", pick(s, "ALTER TABLE sample ALTER count TYPE "+pick(s, "int", "bigint")+" USING count::int",
			"ALTER TABLE part ALTER qty TYPE int USING qty + 1",
			"ALTER PUBLICATION shapeshift_source DROP TABLE visit; UPDATE visit SET remark = 'Unseen'; ALTER PUBLICATION shapeshift_source ADD TABLE visit"))
	}
}

// editRecord makes one edit on a tablet. It ignores a refusal, since the record may be hidden, or have been deleted there.
func (s *story) editRecord(tablet *client.Client) {
	name := pick(s, crews...)
	space, k := tablet.Space(name), pick(s, kinds...)
	some := func(collection string) string {
		ids := []string{"none"}
		for _, record := range space.List(collection) {
			ids = append(ids, record["id"].(string), record["id"].(string))
		}
		return strings.Replace(pick(s, ids...), "j4", "none", 1)
	}
	job, fresh := some("jobs"), fmt.Sprint("t", s.next())
	part := "none"
	if record, _ := space.Get("jobs", job); record != nil && len(record["parts"].([]any)) > 0 {
		part = pick(s, record["parts"].([]any)...).(fields)["id"].(string)
	}
	value := func() (v any) {
		must.Do(s, json.Unmarshal(must.Get(json.Marshal(k.value(s.enter(k)))), &v))
		return v
	}
	op := pick(s,
		lens.NamedOp{Op: "update", Collection: "samples", ID: some("samples"), Set: fields{k.field: value()}},
		lens.NamedOp{Op: "update", Collection: "samples", ID: some("samples"), Set: fields{k.field: value()}},
		lens.NamedOp{Op: "create", Collection: "samples", ID: fresh, Set: fields{k.field: value()}},
		lens.NamedOp{Op: "update", Collection: "jobs", ID: job, Set: fields{"status": fresh, "minutes": s.count}},
		lens.NamedOp{Op: "update", Collection: "jobs", ID: job, Set: fields{"notes": fresh}},
		lens.NamedOp{Op: "create", Collection: "jobs", ID: fresh, Set: fields{"title": "Found"}},
		lens.NamedOp{Op: "create", Collection: "jobs.parts", ID: fresh, Parent: job, Set: fields{"qty": 1}},
		lens.NamedOp{Op: "update", Collection: "jobs.parts", ID: part, Parent: pick(s, "", some("jobs")), Set: fields{"qty": s.count}},
		lens.NamedOp{Op: "delete", Collection: "jobs.parts", ID: part},
		lens.NamedOp{Op: "create", Collection: "visits", ID: fresh, Set: fields{"job": job}},
		lens.NamedOp{Op: "update", Collection: "visits", ID: some("visits"), Set: fields{"remark": fresh}},
		lens.NamedOp{Op: "delete", Collection: "visits", ID: some("visits")},
		lens.NamedOp{Op: "delete", Collection: "jobs", ID: job},
		lens.NamedOp{Op: "restore", Collection: "jobs", ID: pick(s, "j1", "j2", "j3")},
	)
	if job == "none" && op.Op == "create" {
		return
	} else if _, err := space.Edit(op); err == nil {
		s.Logf("in %s: %+v", name, op)
	}
}

func (s *story) play(turns int) {
	for range turns {
		switch tablet, roll := pick(s, s.tablets...), s.dice.IntN(100); {
		case roll < 30:
			s.editRow()
		case roll < 75:
			s.editRecord(tablet)
		case roll < 91:
			s.sync(tablet)
		case roll < 96:
			id, from, to := pick(s, "j1", "j2", "j3"), pick(s, crews...), pick(s, crews...)
			_, err := s.client.Move(s.Context(), from, "jobs", id, 1, to)
			s.Log("move", id, from, to, err)
		default:
			s.stop()
			s.editRow()
			s.sync(tablet)
			if roll == 99 {
				s.trimLog("d1:a")
			}
			s.launch()
		}
	}
}

// rows and records describe each side in the same words, by table and id. A job has the columns that are written back, and its space.
func (s *story) rows() (all map[string]any) {
	must.Do(s, json.Unmarshal([]byte(s.sql(`SELECT jsonb_object_agg(name, data) FROM (
		SELECT 'wo ' || id, jsonb_build_array('d1:' || crew, title, status, minutes, notes) FROM wo
		UNION ALL SELECT 'part ' || id, jsonb_build_array(wo_id, sku, qty) FROM part
		UNION ALL SELECT 'visit ' || id, jsonb_build_array(job, remark) FROM visit
		UNION ALL SELECT 'sample ' || id, (SELECT jsonb_object_agg(field, number) FROM numbers(sample)) FROM sample) all_rows(name, data)`)), &all))
	return all
}

func (s *story) records() (all map[string]any) {
	found := map[string]any{}
	for _, space := range crews {
		list := func(collection string) []fields {
			return must.Get(s.client.AllRecords(s.Context(), space, collection, 1))
		}
		for _, job := range list("jobs") {
			found[fmt.Sprint("wo ", job["id"])] = []any{space, job["title"], job["status"], job["minutes"], job["notes"]}
			for _, part := range job["parts"].([]any) {
				found[fmt.Sprint("part ", part.(fields)["id"])] = []any{job["id"], part.(fields)["sku"], part.(fields)["qty"]}
			}
		}
		for _, visit := range list("visits") {
			found[fmt.Sprint("visit ", visit["id"])] = []any{visit["job"], visit["remark"]}
		}
		for _, sample := range list("samples") {
			found[fmt.Sprint("sample ", sample["id"])] = s.numbersIn(sample)
		}
	}
	must.Do(s, json.Unmarshal(must.Get(json.Marshal(found)), &all))
	return all
}

// numbersIn has -2 for a value that nobody entered.
func (s *story) numbersIn(sample fields) fields {
	numbers := fields{}
	for _, k := range kinds {
		v := sample[k.field]
		if at, err := time.Parse(time.RFC3339, fmt.Sprint(v)); err == nil {
			v = at.UTC()
		}
		isIt := func(n int) bool {
			return string(must.Get(json.Marshal(k.value(n)))) == string(must.Get(json.Marshal(v)))
		}
		if numbers[k.field] = nil; v == nil {
			continue
		} else if numbers[k.field] = -2; slices.ContainsFunc(s.entered[k.field], isIt) {
			numbers[k.field] = s.entered[k.field][slices.IndexFunc(s.entered[k.field], isIt)]
		}
	}
	return numbers
}

// unlisted returns the rows and records that differ, although neither they nor their job are listed as a problem.
func (s *story) unlisted() (wrongs []string) {
	rows, records := s.rows(), s.records()
	listed := strings.Split(s.sql(`SELECT substr("table", 8), id FROM shapeshift_source.problems WHERE reason <> ''`), "; ")
	both := maps.Clone(rows)
	maps.Copy(both, records)
	for name := range both {
		child, _ := rows[name].([]any)
		isHidden := records[name] == nil && child != nil && records[fmt.Sprint("wo ", child[0])] == nil && slices.Contains(listed, fmt.Sprint("wo ", child[0]))
		if !reflect.DeepEqual(rows[name], records[name]) && !slices.Contains(listed, name) && !isHidden {
			wrongs = append(wrongs, fmt.Sprintf("%s is %v in the database, and %v in the cluster", name, rows[name], records[name]))
		}
	}
	return wrongs
}

func TestAtRestEachRowAgreesWithItsRecordOrIsListed(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*stories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{world: newWorld(t, func(config *node.Config) { config.LogBytes = 1 }), dice: rand.New(rand.NewPCG(seed, 2)), entered: map[string][]int{}}
			s.setUp()
			s.launch()
			s.hears("following")
			s.tablets = []*client.Client{s.device(1), s.device(1), s.device(1)}
			s.play(100)
			s.publishes("{version: 3, steps: [{convert: samples.count, to: {dial: string}, up: string(count), down: int(dial)}]}")
			s.version = 3
			s.writes("d1:a", "update", "samples", "s1", fields{"dial": "no figure"})
			s.version = 1
			dir := s.backUp()
			s.play(60)
			if seed%2 == 0 {
				s.restore(dir)
				s.seqs, s.writer = map[string]uint64{}, "another" // since the restore has lost some of its edits
			}
			s.play(60)
			s.sync(slices.Concat(s.tablets, s.tablets)...)
			s.passes()
			s.awaits("[]", func() any {
				s.sql("UPDATE shapeshift_source.problems SET retry = now() WHERE retry > now() + interval '1 second'")
				return s.unlisted()
			})
			for _, k := range kinds {
				entered := strings.Trim(string(must.Get(json.Marshal(append(s.entered[k.field], s.next())))), "[]")
				s.selects("", fmt.Sprintf("SELECT DISTINCT field, number FROM seen WHERE field = '%s' AND number NOT IN (%s)", k.field, entered))
			}
			s.Log(s.sql(`SELECT "table", id, kind, reason FROM shapeshift_source.problems`))

			// The judge sees a difference.
			s.stop()
			s.sql("INSERT INTO wo (id, title, crew) VALUES ('spoiled', 'New', 'a')")
			if wrongs := s.unlisted(); !slices.ContainsFunc(wrongs, func(wrong string) bool { return strings.HasPrefix(wrong, "wo spoiled") }) {
				t.Errorf("with a row that has no record, the judge found %q", wrongs)
			}
		})
	}
}
