package wire

import (
	"errors"
	"fmt"
	"strings"
)

// CheckSpace returns an error unless name can name a space.
func CheckSpace(name string) error {
	group, rest, _ := strings.Cut(name, ":")
	if group == "" || rest == "" {
		return errors.New(`a space is named "group:name", such as "north:crew-12"`)
	}
	if len(name) > MaxSpaceBytes {
		return fmt.Errorf("the name of a space has at most %d bytes", MaxSpaceBytes)
	}
	for _, c := range []byte(name) {
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !alphanumeric && strings.IndexByte("-_.:@+=~", c) < 0 {
			return errors.New("the name of a space has only ASCII letters, digits and -_.:@+=~")
		}
	}
	return nil
}

// Group returns the group of a space. The spaces of one group share a shard.
func Group(space string) string {
	group, _, _ := strings.Cut(space, ":")
	return group
}
