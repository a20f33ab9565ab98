package settings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileBytes limits a configuration, key or certificate file. A system's CA bundle has about 220 KiB.
const maxFileBytes = 1 << 20

// ReadTextFile returns the content of a small file, converted to UTF-8 if it has a byte-order mark.
func ReadTextFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(
		io.LimitReader(transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder())), maxFileBytes+1),
	)
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxFileBytes)
	}
	return content, err
}

// DecodeFile decodes a file with at most one YAML document, and rejects unknown struct fields.
func DecodeFile(path string, target any) error {
	content, err := ReadTextFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	err = decoder.Decode(target)
	for err == nil {
		var next any
		if err = decoder.Decode(&next); next != nil {
			err = errors.New("expected one YAML document, found several")
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Values maps the names of settings to their YAML values.
type Values map[string]yaml.Node

// UnmarshalYAML accepts keys in any letter case, and with underscores for hyphens.
func (v *Values) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf(`line %d: expected "key: value" pairs`, node.Line)
	}
	var original map[string]yaml.Node
	if err := node.Decode(&original); err != nil {
		return err
	}
	*v = Values{}
	for key, value := range original {
		name := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		if other, isDuplicate := (*v)[name]; isDuplicate {
			return fmt.Errorf(
				"lines %d and %d both set %s", min(other.Line, value.Line), max(other.Line, value.Line), name,
			)
		}
		(*v)[name] = resolveAliases(value)
	}
	return nil
}

// resolveAliases returns a copy of a scalar or a flat list that is valid outside its document.
func resolveAliases(node yaml.Node) yaml.Node {
	resolve := func(node yaml.Node) *yaml.Node {
		if node.Kind == yaml.AliasNode {
			node = *node.Alias
		}
		node.Anchor = ""
		return &node
	}
	node = *resolve(node)
	node.Content = slices.Clone(node.Content)
	for index, element := range node.Content {
		node.Content[index] = resolve(*element)
	}
	return node
}

// Document holds values and the path of the file that they come from.
type Document struct {
	Path   string
	Values Values
}

func (s *Set) convertDocument(document Document) (map[string]input, error) {
	inputs := map[string]input{}
	for _, name := range slices.Sorted(maps.Keys(document.Values)) {
		node := document.Values[name]
		converted := input{
			origin:    fmt.Sprintf("%s:%d: %s", document.Path, node.Line, name),
			directory: filepath.Dir(document.Path),
		}
		index := slices.IndexFunc(s.settings, func(setting *Setting) bool { return setting.name == name })
		if index < 0 {
			return nil, fmt.Errorf("%s: unknown key", converted.origin)
		}
		elements := []*yaml.Node{&node}
		if node.Kind == yaml.SequenceNode && s.settings[index].isList {
			elements = node.Content
		}
		for _, element := range elements {
			if element.Kind != yaml.ScalarNode {
				return nil, fmt.Errorf("%s: expected a scalar, found a list or a map", converted.origin)
			}
			if element.ShortTag() != "!!null" {
				converted.texts = append(converted.texts, element.Value)
			}
		}
		inputs[name] = converted
	}
	return inputs, nil
}
