package expr

import (
	"maps"
	"slices"
)

// form is an operation that decides for itself which arguments to evaluate and what to weigh.
type form struct {
	arity
	binds bool // the arguments after the first see one more local
	build func(site) evaluator
}

var forms = map[string]form{
	"null":      {arity{0, 0}, false, func(site) evaluator { return func(*run) any { return nil } }},
	"isNull":    {arity{1, 1}, false, isNull},
	"orElse":    {arity{2, 2}, false, orElse},
	"if":        {arity{3, 3}, false, conditional},
	"and":       {arity{2, 2}, false, junction(false)},
	"or":        {arity{2, 2}, false, junction(true)},
	"index":     {arity{2, 2}, false, access(index)},
	"tryIndex":  {arity{2, 2}, false, access(tryIndex)},
	"has":       {arity{2, 2}, false, access(has)},
	"bind":      {arity{2, 2}, true, bind},
	"map":       {arity{2, 3}, true, mapLoop},
	"all":       {arity{2, 2}, true, quantifier(false)},
	"exists":    {arity{2, 2}, true, quantifier(true)},
	"existsOne": {arity{2, 2}, true, existsOne},
}

func isNull(s site) evaluator {
	return func(r *run) any { return s.args[0](r) == nil }
}

func orElse(s site) evaluator {
	return func(r *run) any {
		if v := s.args[0](r); v != nil {
			return v
		}
		return s.args[1](r)
	}
}

func conditional(s site) evaluator {
	return func(r *run) any {
		if as[bool](s.args[0](r)) {
			return s.args[1](r)
		}
		return s.args[2](r)
	}
}

// settle resumes a failure that absorb held back.
func settle(v any) any {
	if _, failed := v.(Failure); failed {
		panic(v)
	}
	return v
}

// junction builds && (which false decides) and || (which true decides). As in CEL, a deciding
// operand on either side wins over a failure on the other.
func junction(decider bool) func(site) evaluator {
	return func(s site) evaluator {
		return func(r *run) any {
			left := r.absorb(s.args[0])
			if left == decider || as[bool](s.args[1](r)) == decider {
				return decider
			}
			return as[bool](settle(left))
		}
	}
}

// access builds a look-up, which weighs its key but not the container, so that indexing inside a
// loop stays linear.
func access(lookup func(container, key any) any) func(site) evaluator {
	return func(s site) evaluator {
		return func(r *run) any {
			container, key := s.args[0](r), s.args[1](r)
			r.weigh(key, 0)
			return lookup(container, key)
		}
	}
}

// bind holds back a failure of the bound value until the body reads it.
func bind(s site) evaluator {
	return func(r *run) any {
		value := r.absorb(s.args[0])
		r.locals = append(r.locals[:s.scope], value)
		return s.args[1](r)
	}
}

// each binds every item of a list, or key of a map, in turn, until body returns false.
func (s site) each(r *run, body func() bool) {
	source := s.args[0](r)
	if entries, ok := source.(map[string]any); ok {
		keys := make([]any, 0, len(entries))
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			keys = append(keys, key)
		}
		source = keys
		r.weigh(source, 0)
	}
	for _, item := range as[[]any](source) {
		r.spend(s.bodyNodes)
		r.locals = append(r.locals[:s.scope], item)
		if !body() {
			return
		}
	}
}

// mapLoop also serves for filter: a third argument says which items to keep.
func mapLoop(s site) evaluator {
	return func(r *run) any {
		results := []any{}
		s.each(r, func() bool {
			if len(s.args) == 2 || as[bool](s.args[2](r)) {
				results = append(results, s.args[1](r))
			}
			return true
		})
		return results
	}
}

// quantifier builds all and exists, which are junctions over the items.
func quantifier(decider bool) func(site) evaluator {
	return func(s site) evaluator {
		return func(r *run) any {
			var result any = !decider
			s.each(r, func() bool {
				if v := r.absorb(s.args[1]); v != !decider {
					result = v
				}
				return result != decider
			})
			return as[bool](settle(result))
		}
	}
}

func existsOne(s site) evaluator {
	return func(r *run) any {
		count := 0
		s.each(r, func() bool {
			if as[bool](s.args[1](r)) {
				count++
			}
			return true
		})
		return count == 1
	}
}
