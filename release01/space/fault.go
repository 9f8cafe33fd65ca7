package space

import (
	"fmt"
	"slices"
)

// unreadable marks a stored value that does not decode.
func unreadable(err error) error { return fmt.Errorf("a stored value cannot be read: %w", err) }

// carryOut executes a command, unless every replica had failed to, and this one has stored a promise to pass over it.
func (m *machine) carryOut(command []byte) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it cannot be applied: %v", cause)
		}
	}()
	if !slices.Contains(m.barred, m.entry) {
		_, err = m.execute(command)
	}
	return err
}
