package check

import (
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	// rounds is how many sets of values are sent from each side of a lens.
	rounds = 200
	// maxItems bounds a generated array, and maxGeneratedDepth how far in any array has items.
	maxItems, maxGeneratedDepth = 3, 2
)

// Ordinary values, the most ordinary first, since those become the examples.
var (
	ordinaryNumbers = []float64{
		120, 2.5, 1, 2, 3, 4, 5, 7, 10, 42, 50, 75, 100, 250, 1000, 2024, 3600, 0.25, 0.5, 19.99, 53.5,
		-1, -1.25, -40, 0, 20240315, 1710495000, 1710495000000, 4155550123,
	}
	ordinaryTexts = []string{
		"Ada Lovelace", "42", "3.5", "53.5,-1.25", "5 High St, Leeds, LS1", "yes", "true", "2024-03-15",
		"15/03/2024", "09:30", "2024-03-15T09:30:00Z", "ada@example.com", "12 kg", "AB-123", "a,b,c", "unknown",
		" Zoë 🙂 ", "",
	}
	ordinaryTimes = []string{
		"2024-03-15T09:30:00Z", "2024-03-15T00:00:00Z", "2000-01-01T00:00:00Z", "2031-12-31T23:59:59.5+02:00",
	}
)

// A generator makes values for the slots of one lens. It knows the constants in that lens, so that
// it reaches branches such as `code == 404`.
type generator struct {
	numbers []float64
	texts   []string
	dice    *rand.Rand
}

func newGenerator(l *schema.Lens) *generator {
	g := &generator{dice: rand.New(rand.NewPCG(1, 1))}
	if l.Enum != nil {
		for _, c := range l.Enum.Cases {
			g.texts = append(g.texts, c.Spellings...)
		}
	}
	g.numbers, g.texts = slices.Clone(ordinaryNumbers), append(g.texts, ordinaryTexts...)
	g.learn(l.Expressions())
	return g
}

func (g *generator) learn(nodes []*expr.Node) {
	for _, node := range nodes {
		switch constant := node.Value.(type) {
		case float64:
			g.numbers = append(g.numbers, constant)
		case string:
			g.texts = append(g.texts, constant)
		}
		g.learn(node.Args)
	}
}

// values returns one value for each slot of a side. The first rounds go through each pool in turn,
// and the rest mix them.
func (g *generator) values(s *side, round int) []any {
	values := make([]any, len(s.defs))
	for i, def := range s.defs[:len(s.names)] {
		turn := round + i
		if round >= rounds/2 {
			turn = g.dice.IntN(math.MaxInt16)
		}
		values[i] = g.value(def.Type, turn, 0)
	}
	return values
}

func (g *generator) value(t schema.Type, turn, depth int) any {
	switch t.Kind {
	case schema.Bool:
		return turn%2 == 0
	case schema.Number:
		return pick(g.numbers, turn)
	case schema.Int:
		return min(max(math.Floor(pick(g.numbers, turn)), -value.MaxSafeInt), value.MaxSafeInt)
	case schema.Timestamp:
		return pick(ordinaryTimes, turn)
	case schema.Date:
		return pick(ordinaryTimes, turn)[:len(time.DateOnly)]
	case schema.Decimal:
		return strconv.FormatFloat(pick(g.numbers, turn), 'f', 2, 64)
	case schema.Bytes:
		return base64.StdEncoding.EncodeToString([]byte(pick(g.texts, turn)))
	case schema.File:
		return schema.FileRef{Hash: fmt.Sprintf("%064x", turn), Size: int64(turn), MediaType: "image/jpeg"}.String()
	case schema.Map:
		entries := map[string]any{}
		for i, item := range g.value(schema.Type{Kind: schema.Array, Of: t.Of}, turn, depth).([]any) {
			entries[pick(g.texts, turn+i)] = item
		}
		return entries
	case schema.Enum:
		return pick(t.Values, turn)
	case schema.Array:
		items := []any{}
		for i := 0; depth < maxGeneratedDepth && i < (turn+2)%(maxItems+1); i++ {
			items = append(items, g.value(*t.Of, turn+i, depth+1))
		}
		return items
	case schema.Object:
		object := map[string]any{}
		for i, key := range slices.Sorted(maps.Keys(t.Fields)) {
			object[key] = g.value(t.Fields[key], turn+i, depth)
		}
		return object
	case schema.JSON:
		text, number := pick(g.texts, turn), pick(g.numbers, turn)
		return pick([]any{map[string]any{pick(g.texts, turn+1): text}, text, number, []any{number}}, turn)
	}
	return pick(g.texts, turn)
}

func pick[T any](pool []T, turn int) T { return pool[turn%len(pool)] }
