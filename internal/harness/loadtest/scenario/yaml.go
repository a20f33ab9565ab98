package scenario

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// value is one YAML node with its key path. Readers record the first error of the
// document in *err and return a zero value, so callers check once, at the end.
// Reading an absent value, whose node is nil, returns a zero value without error.
type value struct {
	node *yaml.Node
	line int
	path string
	err  *error
}

func (v value) isPresent() bool { return v.node != nil }

func (v value) failf(format string, arguments ...any) {
	if *v.err != nil || !v.isPresent() {
		return
	}
	location := fmt.Sprintf("line %d", v.line)
	if v.path != "" {
		location += ": " + strings.TrimPrefix(v.path, ".")
	}
	*v.err = fmt.Errorf("%s: %s", location, fmt.Sprintf(format, arguments...))
}

// failExpecting records that the value is not what the format requires.
func (v value) failExpecting(expected string) {
	switch {
	case !v.isPresent():
	case v.node.Kind == yaml.MappingNode:
		v.failf("expected %s, found a map", expected)
	case v.node.Kind == yaml.SequenceNode:
		v.failf("expected %s, found a list of length %d", expected, len(v.node.Content))
	case v.node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0:
		v.failf("expected %s, found the quoted string %.80q", expected, v.node.Value)
	default:
		v.failf("expected %s, found %.80q", expected, v.node.Value)
	}
}

func (v value) newChild(node *yaml.Node, line int, pathSuffix string) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node: node, line: line, path: v.path + pathSuffix, err: v.err}
}

func (v value) hasKind(kind yaml.Kind) bool { return v.isPresent() && v.node.Kind == kind }

func (v value) decodeScalar(target any) bool {
	return v.hasKind(yaml.ScalarNode) && v.node.ShortTag() != "!!null" && v.node.Decode(target) == nil
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

var octalPattern = regexp.MustCompile(`^[-+]?0\d+$`)

func (v value) readNumber(minimum, maximum float64) float64 {
	if v.isPresent() && octalPattern.MatchString(v.node.Value) {
		v.failf("%s has a leading zero, which YAML may read as octal", v.node.Value)
	}
	var number float64
	if !v.decodeScalar(&number) || math.IsNaN(number) || number < minimum || number > maximum {
		v.failExpecting("a number from " + formatNumber(minimum) + " to " + formatNumber(maximum))
		return 0
	}
	return number
}

func (v value) readInteger(minimum, maximum float64) int {
	number := v.readNumber(minimum, maximum)
	if number != math.Trunc(number) {
		v.failExpecting("an integer")
	}
	return int(number)
}

func (v value) readShare() float64 { return v.readNumber(0, 1) }

func (v value) readSeconds() time.Duration { return convertSeconds(v.readNumber(0, maxSeconds)) }

func (v value) readMilliseconds() time.Duration {
	return convertSeconds(v.readNumber(0, maxSeconds*1000) / 1000)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

func (v value) readBool() bool {
	var result bool
	if !v.decodeScalar(&result) {
		v.failExpecting("true or false")
	}
	return result
}

func (v value) readString() string {
	var text string
	if !v.decodeScalar(&text) || text == "" {
		v.failExpecting("a name")
	}
	return text
}

func readEnum[T ~string](v value, allowed ...T) T {
	name := T(v.readString())
	if !slices.Contains(allowed, name) {
		v.failExpecting(fmt.Sprintf("one of %v", allowed))
	}
	return name
}

// readList returns nil only if v is absent or not a list.
func readList[T any](v value, readElement func(value) T) []T {
	if !v.hasKind(yaml.SequenceNode) || len(v.node.Content) > maxEntryCount {
		v.failExpecting(fmt.Sprintf("a list of at most %d entries", maxEntryCount))
		return nil
	}
	elements := make([]T, len(v.node.Content))
	for index, node := range v.node.Content {
		elements[index] = readElement(v.newChild(node, node.Line, fmt.Sprintf("[%d]", index)))
	}
	return elements
}

// readTuple returns exactly length values, which are absent after an error.
func (v value) readTuple(length int) []value {
	if !v.hasKind(yaml.SequenceNode) || len(v.node.Content) != length {
		v.failExpecting(fmt.Sprintf("a list of length %d", length))
		return make([]value, length)
	}
	return readList(v, func(element value) value { return element })
}

// readBounds reads the first two elements of a tuple as a lower and an upper bound.
func readBounds(tuple []value, minimum, maximum float64) (lower, upper float64) {
	lower = tuple[0].readNumber(minimum, maximum)
	return lower, tuple[1].readNumber(lower, maximum)
}
