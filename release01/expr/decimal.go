package expr

import (
	"math/big"
	"regexp"
)

var plainDecimal = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?$`)

// ValidDecimal reports whether text is a plain decimal numeral, such as "-12.50".
func ValidDecimal(text string) bool { return len(text) <= maxNumeral && plainDecimal.MatchString(text) }

// toDecimal writes a count of small units, such as 1250 pence, with a point: "12.50".
func toDecimal(units, places any) string {
	n := asIndex(places, maxPlaces)
	return new(big.Rat).SetFrac(big.NewInt(asInt(units)), powerOfTen(n)).FloatString(n)
}

// fromDecimal is the reverse. It is exact, but for rounding halves away from zero.
func fromDecimal(text string, places any) any {
	require(ValidDecimal(text), errSyntax)
	x, _ := new(big.Rat).SetString(text)
	x.Mul(x, new(big.Rat).SetInt(powerOfTen(asIndex(places, maxPlaces))))
	return toInt(x.FloatString(0))
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }
