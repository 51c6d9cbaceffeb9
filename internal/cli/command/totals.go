package command

import (
	"fmt"
	"math/big"
	"regexp"
)

var expectedFigure = regexp.MustCompile(`^([!-~]+)=([0-9]{1,50})$`)

// ParseExpected returns the figures of --expect by asset, in their shortest digits.
func ParseExpected(figures []string) (map[string]string, error) {
	expected := map[string]string{}
	for _, figure := range figures {
		parts := expectedFigure.FindStringSubmatch(figure)
		if parts == nil {
			return nil, fmt.Errorf("%.80q is not an asset and a whole number of its smallest unit, such as USD=1000", figure)
		}
		if expected[parts[1]] != "" {
			return nil, fmt.Errorf("%s is given twice", parts[1])
		}
		amount, _ := new(big.Int).SetString(parts[2], 10) // they are digits
		expected[parts[1]] = amount.String()
	}
	return expected, nil
}
