package lens

// If two items of an extracted array share an id, neither keeps it: see [Translator.rows]. So whatever comes from another space
// must not bring an id that an item there has. That holds only where an id names an item in the whole collection. An app that
// writes the ids inside the array may number each record's items from 1, and to share an id is then ordinary.

func (s *slot) writesIDsOf(items *slot) bool { return s != nil && s.def.Type.Keyed && s.sets(items) }
