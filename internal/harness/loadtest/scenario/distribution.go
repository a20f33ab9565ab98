package scenario

import (
	"math"
	"math/rand/v2"
	"slices"

	"go.yaml.in/yaml/v3"
)

// maxZipfCount limits n of a zipf distribution, which keeps a table of n weights.
const maxZipfCount = 100_000

// Distribution is a random variable. Keys that need an integer round a draw down.
type Distribution interface {
	Draw(random *rand.Rand) float64
}

// constant is the distribution of a plain number.
type constant float64

func (c constant) Draw(*rand.Rand) float64 { return float64(c) }

type uniform struct{ lower, upper float64 }

func (u uniform) Draw(random *rand.Rand) float64 {
	return u.lower + (u.upper-u.lower)*random.Float64()
}

type boundedPareto struct{ lower, upper, alpha float64 }

func (p boundedPareto) Draw(random *rand.Rand) float64 {
	mass := 1 - math.Pow(p.lower/p.upper, p.alpha)
	return min(p.upper, p.lower*math.Pow(1-random.Float64()*mass, -1/p.alpha))
}

// zipf holds the cumulative weights of 1..n. [rand.Zipf] is limited to exponents above 1.
type zipf []float64

func newZipf(count int, exponent float64) zipf {
	weights := make(zipf, count)
	sum := 0.0
	for index := range weights {
		sum += math.Pow(float64(index+1), -exponent)
		weights[index] = sum
	}
	return weights
}

func (z zipf) Draw(random *rand.Rand) float64 {
	index, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return float64(index + 1)
}

// readDistribution reads a number or a distribution whose values are between
// minimum and maximum. It returns nil if v is absent.
func (v value) readDistribution(minimum, maximum float64) Distribution {
	if !v.isPresent() {
		return nil
	}
	if !v.hasKind(yaml.MappingNode) {
		return constant(v.readNumber(minimum, maximum))
	}
	o := v.readObject()
	uniformValue, paretoValue, zipfValue := o.getOptional("uniform"), o.getOptional("pareto"), o.getOptional("zipf")
	o.checkKeys()
	switch {
	case len(o.keys) != 1:
		v.failf("expected exactly one of %v", o.knownKeys)
		return nil
	case uniformValue.isPresent():
		lower, upper := readBounds(uniformValue.readTuple(2), minimum, maximum)
		return uniform{lower, upper}
	case paretoValue.isPresent():
		parameters := paretoValue.readTuple(3)
		lower, upper := readBounds(parameters, max(minimum, 1e-6), maximum)
		return boundedPareto{lower, upper, parameters[2].readNumber(0.001, 100)}
	default:
		parameters := zipfValue.readTuple(2)
		return newZipf(parameters[0].readInteger(1, min(maximum, maxZipfCount)), parameters[1].readNumber(0, 100))
	}
}

// readIntegerDistribution reads a distribution whose draws, rounded down, are from 1 to count.
func (v value) readIntegerDistribution(count int, expected string) Distribution {
	// Only a constant reaches the upper bound.
	distribution := v.readDistribution(1, float64(count+1))
	weights, _ := distribution.(zipf)
	if number, _ := distribution.(constant); int(number) > count || len(weights) > count {
		v.failExpecting(expected)
	}
	return distribution
}
