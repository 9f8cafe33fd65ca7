package story

import (
	"errors"
	"fmt"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// TryExamples plays the examples of a migration file, each in an empty space. c must have the file's
// version. The error, a [*migration.Error], is about the first line that is wrong or turns out false.
func TryExamples(c *schema.Catalog, f migration.File) error {
	if len(f.Examples) == 0 {
		return nil
	}
	t, err := lens.New(c)
	if err != nil {
		return err
	}
	for _, example := range f.Examples {
		if failure := try(t, example); failure != nil {
			failure.File, failure.Step = f.Name, fmt.Sprintf("example %q", example.Name)
			return failure
		}
	}
	return nil
}

func try(t *lens.Translator, example migration.Example) *migration.Error {
	const howToWrite = "write lines such as `v1 creates jobs: {hours: 2}` and `v2 reads: {minutes: 120}`"
	var lines []*yaml.Node
	for _, line := range example.Lines {
		node := new(yaml.Node)
		if err := node.Encode(line.Value); err != nil {
			return &migration.Error{Line: line.Number, Problem: err.Error(), Fix: howToWrite}
		}
		node.Line, lines = line.Number, append(lines, node)
	}
	steps, err := story{catalog: t.Catalog(), translator: t, record: "/r", example: true}.tell(nil, lines)
	if wrong, ok := errors.AsType[*lineError](err); ok {
		return &migration.Error{Line: wrong.line, Problem: wrong.error.Error(), Fix: howToWrite}
	}
	player := Player{Space: NewSpace(t)}
	for _, step := range steps {
		got, err := player.Do(step)
		failure := &migration.Error{Line: step.Line, Fix: "correct the steps, or this line if they are right"}
		switch {
		case err != nil:
			failure.Problem, failure.Fix = err.Error(), howToWrite
		case reflect.DeepEqual(plain(got), plain(step.Want)):
			continue
		case step.Do.IsEdit() && got != Applied:
			failure.Problem = fmt.Sprintf("the edit is rejected as %s: %s", got, player.reason)
		default:
			failure.Problem = fmt.Sprintf("it gives %s, and the example says %s", Show(got), Show(step.Want))
		}
		return failure
	}
	return nil
}
