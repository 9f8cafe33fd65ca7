package schema

import (
	"strconv"
	"strings"
)

// Limits on a reference to a file.
const (
	// HashDigits is the length of a SHA-256 hash in hexadecimal.
	HashDigits        = 64
	maxSizeDigits     = 15
	maxMediaTypeBytes = 255
)

const filePrefix = "sha256:"

// A FileRef names a file by its content. It is what a field of type file holds, as text such as
// "sha256:9f86…0a08:48213:image/jpeg". The bytes themselves travel apart from edits.
type FileRef struct {
	Hash      string // SHA-256, in lowercase hexadecimal
	Size      int64
	MediaType string // it may be empty
}

func (f FileRef) String() string {
	return filePrefix + f.Hash + ":" + strconv.FormatInt(f.Size, 10) + ":" + f.MediaType
}

// ParseFileRef reads what [FileRef.String] wrote. It allocates nothing.
func ParseFileRef(text string) (f FileRef, ok bool) {
	rest, hasPrefix := strings.CutPrefix(text, filePrefix)
	hash, rest, _ := strings.Cut(rest, ":")
	size, mediaType, hasType := strings.Cut(rest, ":")
	if !hasPrefix || !hasType || !IsHash(hash) ||
		size == "" || len(size) > maxSizeDigits || size[0] == '0' && size != "0" || !allBetween(size, '0', '9') ||
		len(mediaType) > maxMediaTypeBytes || !allBetween(mediaType, ' ', '~') {
		return f, false
	}
	bytes, _ := strconv.ParseInt(size, 10, 64) // so few digits cannot overflow
	return FileRef{hash, bytes, mediaType}, true
}

// IsHash reports whether text could be the hash of a file.
func IsHash(text string) bool {
	return len(text) == HashDigits && !strings.ContainsFunc(text, func(r rune) bool { return r > 'f' || !isHexDigit(byte(r)) })
}

// EachHash calls found with all that could be the hash of a file in some bytes, such as an encoded
// record. It knows nothing of types, so it also finds a reference that a migration has moved into a
// string or a JSON value, or has taken apart.
func EachHash(data string, found func(hash string)) {
	digits := 0
	for i := range len(data) {
		if digits++; !isHexDigit(data[i]) {
			digits = 0
		} else if digits >= HashDigits {
			found(data[i+1-HashDigits : i+1])
		}
	}
}

// EachLoneHash is [EachHash], but passes over a run of digits that is much longer than a hash. It allows for the few
// bytes around an encoded text that happen to be digits too.
func EachLoneHash(data string, found func(hash string)) {
	const slack = 4
	for start, i := 0, 0; i <= len(data); i++ {
		if i < len(data) && isHexDigit(data[i]) {
			continue
		} else if i-start >= HashDigits && i-start <= HashDigits+slack {
			EachHash(data[start:i], found)
		}
		start = i + 1
	}
}

// HashesOfRefs returns the hash of each reference in some bytes. Unlike [EachHash], it passes over other hexadecimal text.
func HashesOfRefs(data string) (hashes []string) {
	for _, rest, found := strings.Cut(data, filePrefix); found; _, rest, found = strings.Cut(rest, filePrefix) {
		if len(rest) > HashDigits && rest[HashDigits] == ':' && IsHash(rest[:HashDigits]) {
			hashes = append(hashes, rest[:HashDigits])
		}
	}
	return hashes
}

func isHexDigit(c byte) bool { return '0' <= c && c <= '9' || 'a' <= c && c <= 'f' }

func allBetween(text string, least, most rune) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < least || r > most })
}
