package scenario

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"
)

// object is a YAML map that records which keys its reader knows.
type object struct {
	value
	keys        []string // in file order
	values      map[string]value
	knownKeys   []string
	missingKeys []string
}

func (v value) readObject() *object {
	o := &object{value: v, values: map[string]value{}}
	o.addEntries(v)
	return o
}

// addEntries adds the keys of source that o lacks, then those of its merge key.
func (o *object) addEntries(source value) {
	if !source.hasKind(yaml.MappingNode) || len(source.node.Content) > 2*maxEntryCount {
		source.failExpecting(fmt.Sprintf("a map of at most %d keys", maxEntryCount))
		return
	}
	var merged []value
	for pair := range slices.Chunk(source.node.Content, 2) {
		key := pair[0].Value
		entry := o.newChild(pair[1], pair[0].Line, "."+key)
		switch isMerge := pair[0].ShortTag() == "!!merge"; {
		case isMerge && entry.hasKind(yaml.SequenceNode):
			merged = entry.readTuple(len(entry.node.Content))
		case isMerge:
			merged = []value{entry}
		case !o.values[key].isPresent():
			o.keys = append(o.keys, key)
			o.values[key] = entry
		}
	}
	for _, entry := range merged {
		o.addEntries(entry)
	}
}

func (o *object) getOptional(key string) value {
	o.knownKeys = append(o.knownKeys, key)
	entry := o.values[key]
	entry.err = o.err
	return entry
}

func (o *object) getRequired(key string) value {
	entry := o.getOptional(key)
	if !entry.isPresent() {
		o.missingKeys = append(o.missingKeys, key)
	}
	return entry
}

// getOrDefault returns the value of key, or the YAML scalar defaultValue.
func (o *object) getOrDefault(key, defaultValue string) value {
	if entry := o.getOptional(key); entry.isPresent() {
		return entry
	}
	return o.newChild(&yaml.Node{Kind: yaml.ScalarNode, Value: defaultValue}, o.line, "."+key)
}

// checkKeys reports unknown keys before missing ones, since a misspelled key is both.
func (o *object) checkKeys() {
	for _, key := range o.keys {
		if !slices.Contains(o.knownKeys, key) {
			o.values[key].failf("unknown key; expected one of %v", o.knownKeys)
		}
	}
	o.checkMissingKeys()
}

func (o *object) checkMissingKeys() {
	if len(o.missingKeys) > 0 {
		o.failf("missing key %q", o.missingKeys[0])
	}
}

// override assigns the properties that one YAML map names and keeps the others.
type override[T any] []func(*T)

func (o override[T]) apply(target *T) {
	for _, assign := range o {
		assign(target)
	}
}

// readProperty returns an override that assigns the value v, if v is present.
func readProperty[T, P any](v value, read func(value) P, assign func(*T, P)) override[T] {
	if !v.isPresent() {
		return nil
	}
	property := read(v)
	return override[T]{func(target *T) { assign(target, property) }}
}
