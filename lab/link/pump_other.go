//go:build !linux

package link

// Pumped returns dial. Only Linux has a pump.
func Pumped(dial DialFunc) DialFunc { return dial }
