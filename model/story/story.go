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

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A Group is one YAML document of a vector file: a catalog, and stories that each start from it.
type Group struct {
	About      string
	Migrations []yaml.Node // each a migration, or a path from the root of the repository
	Record     string      // "collection/id": the record that a line means if it names none
	Given      []yaml.Node // lines that come before each story
	Vectors    yaml.Node   // from a story's name to its lines
}

// A Loader reads the migration files at a path that a story names.
type Loader func(path string) ([]migration.File, error)

// Compile returns a script for each story of g.
func (g *Group) Compile(load Loader) (scripts []Script, err error) {
	start := story{load: load, record: cmp.Or(g.Record, "c/r"), catalog: schema.NewCatalog()}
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
	translator *lens.Translator // set only in an example
	// An example cannot change the catalog. To keep it short, its creates may leave out required fields,
	// and a line that names no collection or id means that of the line before.
	example bool
	catalog *schema.Catalog
	steps   []Step
	written map[string]bool // ids
}

// tell works on a copy of s, so that each story of a group starts from the same place.
func (s story) tell(given []yaml.Node, lines []*yaml.Node) ([]Step, error) {
	s.steps, s.written = slices.Clone(s.steps), map[string]bool{}
	for i := len(given) - 1; i >= 0; i-- {
		lines = slices.Insert(slices.Clone(lines), 0, &given[i])
	}
	for _, line := range lines {
		line = cmp.Or(line.Alias, line)
		phrase, arg := line.Value, &yaml.Node{}
		if line.Kind == yaml.MappingNode && len(line.Content) == 2 {
			phrase, arg = line.Content[0].Value, line.Content[1]
		}
		first := len(s.steps)
		if err := s.line(phrase, arg); err != nil {
			return nil, &lineError{line.Line, err}
		}
		for i := first; i < len(s.steps); i++ {
			s.steps[i].Line = line.Line
		}
	}
	return s.steps, nil
}

// predicates are what follows an author's name in a line that names no version.
var predicates = map[string]Verb{
	"goes offline": Disconnect, "starts a backlog": Disconnect, "comes back": Reconnect,
	"retries": Retry, "keeps the lost side": KeepLost, "keeps the winner": KeepWon,
}

// remarks are the lines that name neither an author nor a version.
var remarks = map[string]Verb{"conflicts": Conflicts, "open conflicts": Open, "back up": BackUp, "restore": Restore, "the retention passes": Expire}

func (s *story) line(phrase string, arg *yaml.Node) error {
	var v any
	if err := arg.Decode(&v); err != nil {
		return err
	}
	if text, err := json.Marshal(v); err != nil || json.Unmarshal(text, &v) != nil {
		return errors.New("its value is not one that JSON can hold")
	}
	if s.example && slices.Contains([]string{"publish", "amend", "roll back", "retire"}, phrase) {
		return errors.New("an example cannot change the catalog")
	}
	author, predicate, _ := strings.Cut(phrase, " ")
	if verb := predicates[predicate]; verb.IsEdit() {
		s.steps = append(s.steps, Step{Do: verb, Want: Applied, Author: author})
		return nil
	} else if verb != "" {
		s.steps = append(s.steps, Step{Do: verb, Author: author})
		return nil
	} else if verb := remarks[phrase]; verb != "" {
		s.steps = append(s.steps, Step{Do: verb, Want: v})
		return nil
	}
	switch phrase {
	case "publish":
		return s.publish(arg)
	case "amend":
		return s.amend(arg)
	case "roll back":
		number, _ := v.(float64)
		return s.migrate(migration.Rollback(s.catalog, uint32(number), nil))
	case "retire":
		number, _ := v.(float64)
		return s.migrate(migration.Retire(s.catalog, uint32(number)))
	case "rejected":
		if len(s.steps) == 0 || !s.steps[len(s.steps)-1].Do.IsEdit() {
			return errors.New("it does not follow an edit")
		}
		s.steps[len(s.steps)-1].Want = v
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
	} else if s.example && step.Do != "edits" && step.Do != "posts" {
		return errors.New("the line names no collection")
	}
	object, isObject := v.(map[string]any)
	if !isObject && v != nil && slices.Contains([]Verb{"creates", "updates", "writes", "copies", "increments"}, step.Do) {
		return errors.New("what it writes must be a mapping of fields")
	}
	op := lens.NamedOp{Op: strings.TrimSuffix(words[3], "s"), Collection: step.Collection, ID: step.ID,
		Parent: words[6], Position: words[7], Set: object}
	edit := Step{Do: Edit, Want: Applied, Version: step.Version, Author: cmp.Or(words[1], "v"+words[2])}
	switch step.Do {
	case "edits", "posts":
		var ops []lens.NamedOp
		if err := json.Unmarshal([]byte(Show(v)), &ops); err != nil {
			return err
		} else if step.Do == "posts" {
			edit.Do = Post
		}
		s.edit(edit, ops...)
		return nil
	case "writes":
		if op.Op = "create"; s.written[op.ID] {
			op.Op = "update"
		}
		s.edit(edit, op)
		return nil
	case "copies":
		edit.Do, op.Op = Copy, "update"
		s.edit(edit, op)
		return nil
	case "increments":
		op.Op, op.Set = "update", nil
		err := json.Unmarshal([]byte(Show(v)), &op.Increment)
		s.edit(edit, op)
		return err
	case "creates", "updates", "deletes", "restores":
		s.edit(edit, op)
		return nil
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

func (s *story) edit(step Step, named ...lens.NamedOp) {
	for i := range named {
		s.written[named[i].ID] = true
		if s.noteIDs(named[i].Set); s.example {
			s.translator.FillRequired(step.Version, &named[i])
		}
	}
	step.Named = named
	s.steps = append(s.steps, step)
}

// noteIDs notes the ids of the entries in the lists of a value.
func (s *story) noteIDs(v any) {
	switch v := v.(type) {
	case []any:
		for _, entry := range v {
			s.noteIDs(entry)
		}
	case map[string]any:
		for key, member := range v {
			if id, isText := member.(string); isText && key == "id" {
				s.written[id] = true
			}
			s.noteIDs(member)
		}
	}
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
	s.catalog, err = s.catalog.Apply(e)
	return err
}
