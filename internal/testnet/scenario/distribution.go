package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Point is one vertex of a quantile function.
type Point struct{ Probability, Value float64 }

// Distribution is a piecewise-linear quantile function, with its points sorted from probability
// 0 to 1. The empty Distribution is the constant 0.
type Distribution []Point

// NewConstant returns the distribution that always gives value.
func NewConstant(value float64) Distribution { return Distribution{{0, value}, {1, value}} }

// Quantile returns the value at a probability in [0, 1].
func (d Distribution) Quantile(probability float64) float64 {
	for index := 1; index < len(d); index++ {
		if low, high := d[index-1], d[index]; probability <= high.Probability {
			return low.Value + (high.Value-low.Value)*(probability-low.Probability)/(high.Probability-low.Probability)
		}
	}
	return 0
}

// Draw returns a random value.
func (d Distribution) Draw(random *rand.Rand) float64 { return d.Quantile(random.Float64()) }

func (d Distribution) getMaxMagnitude() float64 { return max(-d.Quantile(0), d.Quantile(1)) }

// buildDistribution converts a {min, pNN, max} table.
func buildDistribution(table map[string]float64) (Distribution, error) {
	var points Distribution
	for _, name := range Weights(table).Names() {
		probability, err := parseProbability(name)
		if err != nil {
			return nil, err
		}
		points = append(points, Point{probability, table[name]})
	}
	slices.SortFunc(points, func(a, b Point) int { return cmp.Compare(a.Probability, b.Probability) })
	if len(points) < 2 || points[0].Probability != 0 || points[len(points)-1].Probability != 1 {
		return nil, fmt.Errorf("a distribution needs min and max, got %v", table)
	}
	for index := 1; index < len(points); index++ {
		if low, high := points[index-1], points[index]; high.Value < low.Value || high.Probability == low.Probability {
			return nil, fmt.Errorf("quantiles must be distinct and must not decrease, got %v", table)
		}
	}
	return points, nil
}

func parseProbability(name string) (float64, error) {
	switch name {
	case "min":
		return 0, nil
	case "max":
		return 1, nil
	}
	digits, hasPrefix := strings.CutPrefix(name, "p")
	if percent, err := strconv.ParseFloat(digits, 64); hasPrefix && err == nil && percent > 0 && percent < 100 {
		return percent / 100, nil
	}
	return 0, fmt.Errorf("unsupported key %q, expected min, max or p1 to p99", name)
}
