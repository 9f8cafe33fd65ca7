package value_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

func TestNumbersThatWouldBeRounded(t *testing.T) {
	for json, want := range map[string]string{
		`{"a": [1, 1234567890123456789]}`:                        "1234567890123456789",
		`-9007199254740993`:                                      "9007199254740993",
		`12345678901234567.89`:                                   "12345678901234567.89",
		`1.234567890123456789e18`:                                "1.234567890123456789e18",
		`[9007199254740991, 1e300, 1234567890123456800]`:         "",
		`[0.3333333333333333333333333, 1.0000000000000001e+300]`: "",
		`{"\"1234567890123456789": "1234567890123456789"}`:       "",
	} {
		if got := value.FindTooLong([]byte(json)); got != want {
			t.Errorf("%s: found %q, want %q", json, got, want)
		}
	}
}
