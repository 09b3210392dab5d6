package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"pollen.example/pollen/internal/base/fileio"
)

// configFile supplies the flags that neither the command line nor the environment sets. A
// top-level key applies to every command with that flag, and a table such as [peer] to one command.
type configFile struct {
	path string
	// values maps dotted keys, such as "peer.data_dir", to flag values.
	values map[string]string
}

// BeforeResolve is a kong hook that loads the configuration file. Only the default file may be absent.
func (c *commandLine) BeforeResolve(command *kong.Context) error {
	var path string
	for _, flag := range command.Flags() {
		if flag.Name == "config" {
			path, _ = command.FlagValue(flag).(string)
		}
	}
	isDefault := path == ""
	if isDefault {
		path = locateConfigFile("config.toml")
	}
	data, err := fileio.Read(path)
	if err != nil {
		if isDefault && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return fmt.Errorf("read configuration: %w", err)
	}
	file := &configFile{path: path, values: map[string]string{}}
	var table map[string]any
	err = fileio.DecodeTOML(data, &table)
	if err == nil {
		err = file.addTable("", table, command.Model.Node)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	command.AddResolver(kong.ResolverFunc(file.resolveFlag))
	return nil
}

// addTable checks and adds the keys of the table of command.
func (f *configFile) addTable(keyPrefix string, table map[string]any, command *kong.Node) (err error) {
	for _, key := range slices.Sorted(maps.Keys(table)) {
		subtable, isTable := table[key].(map[string]any)
		index := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == key })
		flag := findFlag(command, key)
		switch {
		case isTable && index >= 0:
			err = errors.Join(err, f.addTable(keyPrefix+key+".", subtable, command.Children[index]))
		case isTable || flag == nil:
			err = errors.Join(err, fmt.Errorf("unknown key %q: keys are the names of flags, with _ for -", keyPrefix+key))
		default:
			err = errors.Join(err, f.addValue(keyPrefix+key, table[key], flag))
		}
	}
	return err
}

func (f *configFile) addValue(key string, value any, flag *kong.Flag) error {
	text := fmt.Sprint(value)
	if list, isList := value.([]any); isList {
		if !flag.IsSlice() {
			return fmt.Errorf("%s is a list, expected one value", key)
		}
		elements := make([]string, len(list))
		for index, element := range list {
			elements[index] = fmt.Sprint(element)
		}
		text = strings.Join(elements, ",")
	}
	if flag.Tag.Type == "path" && text != "" && !filepath.IsAbs(text) && !strings.HasPrefix(text, "~/") {
		text = filepath.Dir(f.path) + string(filepath.Separator) + text
	}
	if flag.Enum != "" && !flag.EnumMap()[text] {
		return fmt.Errorf("%s is %q, expected one of %s", key, text, flag.Enum)
	}
	scanner := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text})
	target := reflect.New(flag.Target.Type()).Elem()
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
	}
	if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, target); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	f.values[key] = text
	return nil
}

// findFlag returns a configurable flag of command or of a subcommand, or nil.
func findFlag(command *kong.Node, key string) *kong.Flag {
	for _, flag := range command.Flags {
		if formatKey(flag) == key && isConfigurable(flag) {
			return flag
		}
	}
	for _, child := range command.Children {
		if flag := findFlag(child, key); flag != nil {
			return flag
		}
	}
	return nil
}

func formatKey(flag *kong.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

// isConfigurable excludes the flags without an environment variable, such as confirmations.
func isConfigurable(flag *kong.Flag) bool { return len(flag.Envs) > 0 && flag.Name != "config" }

// resolveFlag returns the value from the innermost table, or nil.
func (f *configFile) resolveFlag(command *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if !isConfigurable(flag) {
		return nil, nil
	}
	if _, isSet := os.LookupEnv(flag.Envs[0]); isSet {
		return nil, nil
	}
	var tables []string
	if selected := command.Selected(); selected != nil {
		tables = strings.Fields(selected.Path())
	}
	for depth := len(tables); depth >= 0; depth-- {
		if value, found := f.values[strings.Join(append(tables[:depth:depth], formatKey(flag)), ".")]; found {
			return value, nil
		}
	}
	return nil, nil
}
