// Package settings defines each setting of a command once, and reads it from a
// flag, an environment variable or a YAML file, in that order of precedence.
package settings

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// fileFlag names the flag that selects the YAML file.
const fileFlag = "config"

// Set holds the settings of one command. The zero value is empty.
type Set struct {
	settings []*Setting
	// directory is the base of relative paths in the value that is being parsed.
	directory string
}

// Setting is one entry of a [Set].
type Setting struct {
	name, usage, defaultText                 string
	isList, isBool, isRequired, isReloadable bool
	// assign parses one text and stores it, or appends it to a list.
	assign func(text string) error
	// texts is the loaded value.
	texts []string
}

// input is a setting's unparsed value in one source.
type input struct {
	texts []string
	// origin names the flag, the variable, or the file, line and key.
	origin    string
	directory string
}

// Add defines a setting. If it has neither a value nor a default, target stays unchanged.
func Add[T any](s *Set, target *T, name, defaultText string, parse func(string) (T, error), usage string) *Setting {
	setting := &Setting{name: name, usage: usage, defaultText: defaultText}
	_, setting.isBool = any(target).(*bool)
	setting.assign = func(text string) (err error) {
		*target, err = parse(text)
		return err
	}
	s.settings = append(s.settings, setting)
	return setting
}

// AddList defines a setting that takes a repeated flag, comma-separated text or a YAML list.
func AddList[T any](
	s *Set, target *[]T, name, defaultText string, parse func(string) (T, error), usage string,
) *Setting {
	setting := Add(s, target, name, defaultText, func(text string) ([]T, error) {
		element, err := parse(text)
		return append(*target, element), err
	}, usage)
	setting.isList = true
	return setting
}

// MarkRequired makes an absent or empty value an error.
func (s *Setting) MarkRequired() *Setting {
	s.isRequired = true
	return s
}

// MarkReloadable excludes the setting from [Set.ListRestartChanges].
func (s *Setting) MarkReloadable() *Setting {
	s.isReloadable = true
	return s
}

// AddFlags declares --config and one flag per setting.
func (s *Set) AddFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.String(fileFlag, "", "YAML `FILE` whose keys are the names of these flags")
	for _, setting := range s.settings {
		usage := setting.usage
		if setting.isRequired {
			usage += " (required)"
		}
		switch {
		case setting.isList:
			flags.StringSlice(setting.name, splitList(setting.defaultText), usage)
		case setting.isBool:
			flags.Bool(setting.name, false, usage)
		default:
			flags.String(setting.name, setting.defaultText, usage)
		}
	}
}

// Load assigns all targets. flags holds the parsed result of [Set.AddFlags] on a
// set with the same definitions. A set is loaded only once.
func (s *Set) Load(flags *pflag.FlagSet) error {
	var document Document
	if path, found := findOverride(flags, fileFlag); found {
		document.Path = path.texts[0]
		if err := DecodeFile(document.Path, &document.Values); err != nil {
			return err
		}
	}
	return s.loadInputs(document, func(name string) (input, bool) { return findOverride(flags, name) })
}

// LoadDocument is like [Set.Load], but ignores flags and the environment.
func (s *Set) LoadDocument(document Document) error {
	return s.loadInputs(document, func(string) (input, bool) { return input{}, false })
}

func (s *Set) loadInputs(document Document, findOverride func(name string) (input, bool)) error {
	inputs, err := s.convertDocument(document)
	if err != nil {
		return err
	}
	for _, setting := range s.settings {
		selected, found := findOverride(setting.name)
		if !found {
			selected, found = inputs[setting.name]
		}
		if !found {
			selected = input{texts: []string{setting.defaultText}, origin: setting.name}
		}
		s.directory = selected.directory
		if err := setting.parseInput(selected); err != nil {
			return err
		}
	}
	return nil
}

func findOverride(flags *pflag.FlagSet, name string) (input, bool) {
	if flag := flags.Lookup(name); flag.Changed {
		texts := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			texts = list.GetSlice()
		}
		return input{texts: texts, origin: "--" + name}, true
	}
	text := os.Getenv(GetVariableName(name))
	return input{texts: []string{text}, origin: GetVariableName(name)}, text != ""
}

// GetVariableName returns the environment variable of a flag: GALEWRIGHT_DATA_DIR for data-dir.
func GetVariableName(flagName string) string {
	return "GALEWRIGHT_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func (s *Setting) parseInput(selected input) error {
	text := strings.TrimSpace(strings.Join(selected.texts, ","))
	if s.isList {
		s.texts = splitList(text)
	} else if text != "" || s.defaultText != "" {
		s.texts = []string{text}
	}
	if s.isRequired && len(s.texts) == 0 {
		return fmt.Errorf(
			"%[1]s is required: set --%[1]s, %[2]s, or that key in the --config file", s.name, GetVariableName(s.name),
		)
	}
	for _, text := range s.texts {
		if err := s.assign(text); err != nil {
			return fmt.Errorf("%s: invalid value %.80q: %w", selected.origin, text, err)
		}
	}
	return nil
}

func splitList(text string) []string {
	var elements []string
	for element := range strings.SplitSeq(text, ",") {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	return elements
}

// ParsePath is the parser of paths. A relative path in a file starts at that file's directory.
func (s *Set) ParsePath(text string) (string, error) {
	if filepath.IsAbs(text) {
		return text, nil
	}
	return filepath.Abs(filepath.Join(s.directory, text))
}

// ListRestartChanges names the settings that are not reloadable and differ from
// those in running, a set with the same definitions.
func (s *Set) ListRestartChanges(running *Set) []string {
	var names []string
	for index, setting := range s.settings {
		if !setting.isReloadable && !slices.Equal(setting.texts, running.settings[index].texts) {
			names = append(names, setting.name)
		}
	}
	return names
}

// WriteValues writes one line for each setting that has a value.
func (s *Set) WriteValues(writer io.Writer) {
	for _, setting := range s.settings {
		if len(setting.texts) > 0 {
			fmt.Fprintf(writer, "%s: %q\n", setting.name, strings.Join(setting.texts, ","))
		}
	}
}
