package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/internal/letters"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A condition is either a test of one field's key, or some branches of which one must hold.
type condition struct {
	path  string
	holds func(key string) bool
	// equals is the one key that passes, or "".
	equals string
	// among has every text that passes, or is nil.
	among []string
	// column is where a row has the field.
	column int

	branches [][]*condition
}

func allHold(conditions []*condition, keys []string) bool {
	for _, c := range conditions {
		if c.holds != nil && !c.holds(keys[c.column]) {
			return false
		} else if c.holds == nil && !slices.ContainsFunc(c.branches, func(branch []*condition) bool { return allHold(branch, keys) }) {
			return false
		}
	}
	return true
}

// eachTest calls a function for each condition that tests a field.
func eachTest(conditions []*condition, visit func(*condition)) {
	for _, c := range conditions {
		if c.holds != nil {
			visit(c)
		}
		eachTest(slices.Concat(c.branches...), visit)
	}
}

// conditions compiles a where, or the part of one that is about the fields below a prefix.
func (c *collection) conditions(where map[string]any, prefix string) (all []*condition, _ error) {
	for _, name := range slices.Sorted(maps.Keys(where)) {
		path := prefix + name
		branches, isList := where[name].([]any)
		inner, isObject := where[name].(map[string]any)
		var some []*condition
		var err error
		switch {
		case name == "or" && isList && c.types[path] == nil:
			some, err = c.either(branches, prefix)
		case isObject && c.hasFieldsBelow(path):
			some, err = c.conditions(inner, path+".")
		case isObject:
			some, err = c.comparisons(path, inner)
		default:
			some, err = c.comparisons(path, Is{"eq": where[name]})
		}
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

func (c *collection) hasFieldsBelow(path string) bool {
	for other := range c.types {
		if strings.HasPrefix(other, path+".") {
			return true
		}
	}
	return false
}

func (c *collection) either(branches []any, prefix string) ([]*condition, error) {
	either := new(condition)
	for _, branch := range branches {
		where, ok := branch.(map[string]any)
		if !ok {
			return nil, errors.New(`"or" takes a list of objects`)
		}
		all, err := c.conditions(where, prefix)
		if err != nil {
			return nil, err
		}
		either.branches = append(either.branches, all)
	}
	return []*condition{either}, nil
}

func (c *collection) comparisons(path string, is Is) (all []*condition, _ error) {
	t, err := c.typeAt(path)
	if err != nil {
		return nil, err
	}
	for _, operator := range slices.Sorted(maps.Keys(is)) {
		test := &condition{path: path}
		switch operator {
		case "in":
			err = test.isIn(t, is[operator])
		case "contains":
			err = test.contains(t, is[operator])
		default:
			err = test.compares(t, operator, is[operator])
		}
		if err != nil {
			return nil, err
		}
		all = append(all, test)
	}
	return all, nil
}

func (c *condition) compares(t *schema.Type, operator string, operand any) error {
	bound, err := keyOf(t, operand)
	switch operator {
	case "eq":
		c.equals, c.holds = bound, func(key string) bool { return key == bound }
		if text, ok := operand.(string); ok {
			c.among = []string{text}
		}
	case "ne":
		c.holds = func(key string) bool { return key != bound }
	case "gt":
		c.holds = func(key string) bool { return key != nullKey && key > bound }
	case "gte":
		c.holds = func(key string) bool { return key != nullKey && key >= bound }
	case "lt":
		c.holds = func(key string) bool { return key != nullKey && key < bound }
	case "lte":
		c.holds = func(key string) bool { return key != nullKey && key <= bound }
	default:
		return fmt.Errorf("%q is not one of eq, ne, in, gt, gte, lt, lte, contains", operator)
	}
	return err
}

func (c *condition) isIn(t *schema.Type, operand any) error {
	values, ok := operand.([]any)
	if !ok {
		return errors.New(`"in" takes a list`)
	}
	keys := map[string]bool{}
	c.among, c.holds = []string{}, func(key string) bool { return keys[key] }
	for _, v := range values {
		key, err := keyOf(t, v)
		if err != nil {
			return err
		} else if text, ok := v.(string); ok && !keys[key] {
			c.among = append(c.among, text)
		}
		keys[key] = true
	}
	return nil
}

// contains finds a part of a text, whatever its case and accents, or exactly one of an array's items.
func (c *condition) contains(t *schema.Type, operand any) error {
	if !slices.Contains([]schema.Kind{schema.String, schema.Enum, schema.Array, schema.JSON}, t.Kind) {
		return fmt.Errorf("%q is not text or an array", c.path)
	}
	item, err := ordered(t, operand)
	part := letters.Plain(fmt.Sprint(operand))
	c.holds = func(key string) bool {
		if key[0] == tagText {
			return strings.Contains(letters.Plain(textOf(key)), part)
		}
		var items []any
		return key[0] == tagJSON && json.Unmarshal([]byte(textOf(key)), &items) == nil &&
			slices.ContainsFunc(items, func(other any) bool { return reflect.DeepEqual(other, item) })
	}
	return err
}
