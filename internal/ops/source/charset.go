package source

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
)

// A charset is the name of a database's encoding. Its methods keep one text that the other side cannot hold from stopping the rest.
type charset string

// encodings has those that lack some of Unicode.
var encodings = map[charset]encoding.Encoding{
	"LATIN1": charmap.ISO8859_1, "LATIN2": charmap.ISO8859_2, "LATIN3": charmap.ISO8859_3, "LATIN4": charmap.ISO8859_4, "LATIN5": charmap.ISO8859_9,
	"LATIN6": charmap.ISO8859_10, "LATIN7": charmap.ISO8859_13, "LATIN8": charmap.ISO8859_14, "LATIN9": charmap.ISO8859_15, "LATIN10": charmap.ISO8859_16,
	"ISO_8859_5": charmap.ISO8859_5, "ISO_8859_6": charmap.ISO8859_6, "ISO_8859_7": charmap.ISO8859_7, "ISO_8859_8": charmap.ISO8859_8,
	"WIN866": charmap.CodePage866, "WIN874": charmap.Windows874, "WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251,
	"WIN1252": charmap.Windows1252, "WIN1253": charmap.Windows1253, "WIN1254": charmap.Windows1254, "WIN1255": charmap.Windows1255,
	"WIN1256": charmap.Windows1256, "WIN1257": charmap.Windows1257, "WIN1258": charmap.Windows1258, "KOI8R": charmap.KOI8R,
	"EUC_JP": japanese.EUCJP, "EUC_KR": korean.EUCKR, "EUC_CN": simplifiedchinese.GBK,
}

// ofRows returns the encoding in which rows are asked for. PostgreSQL ends a whole stream at a byte that it cannot convert, so the source
// converts each cell itself. It leaves characters of several bytes to PostgreSQL, since tables of those differ.
func (c charset) ofRows() charset {
	if _, isOneByte := encodings[c].(*charmap.Charmap); isOneByte || c == "SQL_ASCII" {
		return c
	}
	return "UTF8"
}

// decode returns text in UTF-8. If there is none, it returns the bytes in quotes, and an error.
func (c charset) decode(data []byte) (string, error) {
	text, isValid := string(data), true
	if table := encodings[c]; table != nil {
		text, _ = table.NewDecoder().String(text) // it marks what it lacks, and does not fail
		isValid = !strings.ContainsRune(text, utf8.RuneError)
	} else if c != "UTF8" {
		isValid = utf8.Valid(data)
	}
	if !isValid {
		text = strconv.QuoteToASCII(string(data))
		return text, fmt.Errorf("%.60s has bytes that are no characters, in the database's encoding %s", text, c)
	}
	return text, nil
}

// encode undoes decode, for text that has come from the database.
func (c charset) encode(text string) string {
	if table := encodings[c]; table != nil {
		text, _ = encoding.ReplaceUnsupported(table.NewEncoder()).String(text)
	}
	return text
}

// holds reports whether a column of text can have some text.
func (c charset) holds(text string) bool {
	if strings.Contains(text, "\x00") || !utf8.ValidString(text) {
		return false
	} else if table := encodings[c]; table != nil {
		_, err := table.NewEncoder().String(text)
		return err == nil
	}
	return true
}

// fit escapes what the database cannot hold, in the way of JSON. So JSON keeps its meaning.
func (c charset) fit(text string) string {
	if c.holds(text) {
		return text
	}
	var fitted strings.Builder
	for _, r := range text {
		if r > 0 && r < utf8.RuneSelf {
			fitted.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&fitted, `\u%04x`, unit)
		}
	}
	return fitted.String()
}

// escapedID begins the form in which the source's own tables have an id that the database cannot hold.
const escapedID = "escaped:"

func (c charset) storedID(id string) string {
	if c.holds(id) && !strings.HasPrefix(id, escapedID+`"`) {
		return id
	}
	return escapedID + strconv.QuoteToASCII(id)
}

// idFromStored undoes [charset.storedID].
func idFromStored(stored string) string {
	if strings.HasPrefix(stored, escapedID+`"`) {
		if id, err := strconv.Unquote(stored[len(escapedID):]); err == nil {
			return id
		}
	}
	return stored
}
