package expr

// Kind is a Type without its element type.
type Kind uint8

// The kinds of value that a field can give to an expression or take from one.
const (
	KindDyn Kind = iota
	KindString
	KindInt
	KindNumber
	KindBool
	KindTimestamp
	KindList
)

// Type is what the checker knows about an input or a result. A value of any Type may be null.
type Type struct {
	Kind Kind
	Elem *Type // set for KindList only
}

// The types that have no element type. Dyn is any JSON value.
var (
	Dyn       = Type{Kind: KindDyn}
	String    = Type{Kind: KindString}
	Int       = Type{Kind: KindInt}
	Number    = Type{Kind: KindNumber}
	Bool      = Type{Kind: KindBool}
	Timestamp = Type{Kind: KindTimestamp}
)

// ListOf returns the type of an array of elem.
func ListOf(elem Type) Type {
	return Type{Kind: KindList, Elem: &elem}
}

// String names the type as a migration file does.
func (t Type) String() string {
	if t.Kind == KindList {
		return "array of " + t.Elem.String()
	}
	return [...]string{"json", "string", "int", "number", "bool", "timestamp"}[t.Kind]
}
