package story

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Group is one YAML document of a vector file: a catalog, and stories that each start from it.
type Group struct {
	About      string
	Migrations []yaml.Node // each a migration, or a path from the root of the repository
	Record     string      // "collection/id": the record that a line means if it names none
	Bases      bool        // each update says what its author saw
	Given      []yaml.Node // lines that come before each story
	Vectors    yaml.Node   // from a story's name to its lines
}

// A Loader reads the migration files at a path that a story names.
type Loader func(path string) ([]migration.File, error)

// Compile returns a script for each story of g.
func (g *Group) Compile(load Loader) (scripts []Script, err error) {
	start := story{load: load, record: cmp.Or(g.Record, "c/r"), catalog: schema.NewCatalog(), bases: g.Bases}
	for i := range g.Migrations {
		if err := start.publish(&g.Migrations[i]); err != nil {
			return nil, &lineError{g.Migrations[i].Line, err}
		}
	}
	for pair := range slices.Chunk(g.Vectors.Content, 2) {
		steps, err := start.tell(g.Given, pair[1].Content)
		if err != nil {
			return nil, err
		}
		scripts = append(scripts, Script{g.About + ": " + pair[0].Value, steps})
	}
	return scripts, nil
}

type lineError struct {
	line int
	error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.error) }

// A story turns lines into steps.
type story struct {
	record     string
	load       Loader
	translator *lens.Translator // of the catalog
	// An example cannot change the catalog. To keep it short, its creates may leave out required fields,
	// and a line that names no collection or id means that of the line before.
	example  bool
	catalog  *schema.Catalog
	steps    []Step
	position uint64
	bases    bool
	offline  map[string]uint64 // what each offline author has seen
	pending  map[string]bool   // the authors whose edits are each on top of the last
	disputed string            // the author whose writes are disputed
	written  map[string]bool   // ids
}

// tell works on a copy of s, so that each story of a group starts from the same place.
func (s story) tell(given []yaml.Node, lines []*yaml.Node) ([]Step, error) {
	s.pending = map[string]bool{}
	s.steps, s.offline, s.written = slices.Clone(s.steps), map[string]uint64{}, map[string]bool{}
	for i := len(given) - 1; i >= 0; i-- {
		lines = slices.Insert(slices.Clone(lines), 0, &given[i])
	}
	for _, line := range lines {
		phrase, arg := line.Value, &yaml.Node{}
		if line.Kind == yaml.MappingNode && len(line.Content) == 2 {
			phrase, arg = line.Content[0].Value, line.Content[1]
		}
		first := len(s.steps)
		if err := s.line(phrase, arg); err != nil {
			return nil, &lineError{line.Line, err}
		}
		for i := first; i < len(s.steps); i++ {
			s.steps[i].line = line.Line
		}
	}
	return s.steps, nil
}

func (s *story) line(phrase string, arg *yaml.Node) error {
	var v any
	if err := arg.Decode(&v); err != nil {
		return err
	}
	if text, err := json.Marshal(v); err != nil || json.Unmarshal(text, &v) != nil {
		return errors.New("its value is not one that JSON can hold")
	}
	if s.example && slices.Contains([]string{"publish", "amend", "roll back"}, phrase) {
		return errors.New("an example cannot change the catalog")
	}
	if author, ok := strings.CutSuffix(phrase, " goes offline"); ok {
		s.offline[author] = s.position
		return nil
	}
	if author, ok := strings.CutSuffix(phrase, " starts a backlog"); ok {
		s.offline[author], s.pending[author] = s.position, true
		return nil
	}
	if author, ok := strings.CutSuffix(phrase, " is disputed"); ok {
		s.disputed = author
		return nil
	}
	if author, ok := strings.CutSuffix(phrase, " comes back"); ok {
		delete(s.pending, author)
		delete(s.offline, author)
		return nil
	}
	if author, ok := strings.CutSuffix(phrase, " retries"); ok {
		return s.retry(author)
	}
	switch phrase {
	case "publish":
		return s.publish(arg)
	case "amend":
		return s.amend(arg)
	case "roll back":
		number, _ := v.(float64)
		return s.migrate(migration.Rollback(s.catalog, uint32(number), nil))
	case "rejected":
		if len(s.steps) == 0 || s.steps[len(s.steps)-1].Do != Edit {
			return errors.New("it does not follow an edit")
		}
		s.steps[len(s.steps)-1].Want = v
	case string(Conflicts):
		s.steps = append(s.steps, Step{Do: Conflicts, Want: v})
	default:
		return s.sentence(phrase, v)
	}
	return nil
}

// sentence is "[author] vN verb [collection/id] [in parent] [at position]".
var sentence = regexp.MustCompile(`^(?:(\w+) )?v(\d+) (\w+)(?: ([\w.]+)(?:/(\S+))?)??(?: in (\S+))?(?: at (\S+))?$`)

func (s *story) sentence(phrase string, v any) error {
	words := sentence.FindStringSubmatch(phrase)
	if words == nil {
		return fmt.Errorf("cannot read %q", phrase)
	}
	version, _ := strconv.Atoi(words[2])
	collection, id, _ := strings.Cut(s.record, "/")
	step := Step{Do: Verb(words[3]), Want: v, Version: uint32(version),
		Collection: cmp.Or(words[4], collection), ID: cmp.Or(words[5], id)}
	if s.example && step.Collection != "" {
		s.record = step.Collection + "/" + step.ID
	} else if s.example && step.Do != "edits" {
		return errors.New("the line names no collection")
	}
	object, isObject := v.(map[string]any)
	if !isObject && v != nil && slices.Contains([]Verb{"creates", "updates", "writes"}, step.Do) {
		return errors.New("what it writes must be a mapping of fields")
	}
	op := lens.NamedOp{Op: strings.TrimSuffix(words[3], "s"), Collection: step.Collection, ID: step.ID,
		Parent: words[6], Position: words[7], Set: object}
	author := cmp.Or(words[1], "v"+words[2])
	switch step.Do {
	case "edits":
		var ops []lens.NamedOp
		if err := yaml.Unmarshal([]byte(Show(v)), &ops); err != nil {
			return err
		}
		return s.edit(author, step.Version, ops...)
	case "writes":
		if op.Op = "create"; s.written[op.ID] {
			op.Op = "update"
		}
		return s.edit(author, step.Version, op)
	case "creates", "updates", "deletes", "restores":
		return s.edit(author, step.Version, op)
	case Reads:
		step.Only = slices.Sorted(maps.Keys(object))
	case "shows":
		step.Do = Reads
	case Flags, Lists, Keeps, Compares:
	default:
		return fmt.Errorf("%q is not a verb", words[3])
	}
	s.steps = append(s.steps, step)
	return nil
}

func (s *story) edit(author string, version uint32, named ...lens.NamedOp) error {
	t := s.translator
	for i := 0; s.example && i < len(named); i++ {
		t.FillRequired(version, &named[i])
	}
	ops, err := t.Resolve(version, named)
	if errors.Is(err, lens.ErrNeedsRecords) {
		ops, err = t.ResolveIn(version, named, s.spaceOf(author), false)
	}
	for _, op := range ops {
		s.written[op.ID] = true
	}
	seen, offline := s.offline[author]
	if !offline {
		seen = s.position
	}
	s.position++
	step := Step{Do: Edit, Want: Applied, Version: version, Ops: ops, Named: named, Offline: offline,
		Position: s.position, Author: author, Launch: 1, Seen: seen, Revision: s.catalog.Revision()}
	for n, op := range ops {
		if s.pending[author] && slices.ContainsFunc(s.steps, func(e Step) bool { return e.Do == Edit && e.Author == author && e.Position > seen }) {
			ops[n].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
		}
		for i := 0; author != "" && author == s.disputed && i < len(op.Sets); i++ {
			ops[n].Dispute(op.Sets[i].Slot)
		}
		for i := 0; s.bases && op.Kind == lens.Update && i < len(op.Sets); i++ {
			set := &op.Sets[i]
			set.Base = value.MakeDiff(BaseOf(t, ShownTo(&step, t, s.steps, op.Table, op.ID), set.Slot), set.Value)
		}
	}
	s.steps = append(s.steps, step)
	return err
}

// retry makes the first op of an author's last rejected edit again. The others are those that had it rejected.
func (s *story) retry(author string) error {
	for _, step := range slices.Backward(s.steps) {
		if step.Do == Edit && step.Author == author && step.Want != Applied && len(step.Ops) > 0 {
			s.position++
			step.Ops, step.Named = s.translator.Again(step.Ops[:1], step.Version, step.Position), step.Named[:1]
			step.Want, step.Position, step.Revision = Applied, s.position, s.catalog.Revision()
			s.steps = append(s.steps, step)
			return nil
		}
	}
	return errors.New("that author has no rejected edit")
}

// spaceOf returns the records as an author has them: what it has seen, and then its own edits.
func (s *story) spaceOf(author string) *lens.State {
	seen, offline := s.offline[author]
	player := Player{State: lens.NewState(s.translator)}
	for _, step := range s.steps {
		if step.Do == Edit && (!offline || step.Position <= seen || step.Author == author) {
			_, _ = player.Do(step) // playing the story itself reports what is wrong
		}
	}
	return player.State
}

func (s *story) files(node *yaml.Node) ([]migration.File, error) {
	if node.Kind == yaml.ScalarNode {
		return s.load(node.Value)
	}
	text, err := yaml.Marshal(node)
	if err != nil {
		return nil, err
	}
	f, err := migration.Parse("vector.yaml", text)
	return []migration.File{f}, err
}

func (s *story) publish(node *yaml.Node) error {
	files, err := s.files(node)
	for i := 0; err == nil && i < len(files); i++ {
		err = s.migrate(migration.Publish(s.catalog, files[i]))
	}
	return err
}

func (s *story) amend(node *yaml.Node) error {
	files, err := s.files(node)
	if err != nil {
		return err
	}
	return s.migrate(migration.Amend(s.catalog, files[0]))
}

func (s *story) migrate(e schema.Entry, changed bool, err error) error {
	if err != nil || !changed {
		return cmp.Or(err, errors.New("this changes nothing in the catalog"))
	}
	s.steps = append(s.steps, Step{Do: Migrate, Entry: &e})
	if s.catalog, err = s.catalog.Apply(e); err == nil {
		s.translator, err = lens.New(s.catalog)
	}
	return err
}
