package main

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/record"
)

// decodeString replaces kong's mapper for strings, which would replace invalid UTF-8, and so name another file or ticket.
func decodeString(decoder *kong.DecodeContext, target reflect.Value) error {
	token, err := decoder.Scan.PopValue("string")
	if err == nil {
		target.SetString(fmt.Sprint(token.Value))
	}
	return err
}

// recordName and recordAddress also keep an argument byte for byte, and validate it.
type (
	recordName    string
	recordAddress pollen.Address
)

// Decode implements kong.MapperValue.
func (n *recordName) Decode(decoder *kong.DecodeContext) error {
	token, err := decoder.Scan.PopValue("name")
	if err != nil {
		return err
	}
	*n = recordName(fmt.Sprint(token.Value))
	return record.ValidateName(string(*n))
}

// Decode implements kong.MapperValue.
func (a *recordAddress) Decode(decoder *kong.DecodeContext) error {
	token, err := decoder.Scan.PopValue("address")
	if err != nil {
		return err
	}
	return (*pollen.Address)(a).UnmarshalText(fmt.Append(nil, token.Value))
}

// decodePath replaces kong's mapper for paths, which would also change the meaning of ".." after a symbolic link.
func decodePath(decoder *kong.DecodeContext, target reflect.Value) error {
	token, err := decoder.Scan.PopValue("path")
	if err != nil {
		return err
	}
	path := fmt.Sprint(token.Value)
	if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(path, "~/") {
		path = home + path[1:]
	}
	path, err = fileio.ResolvePath(path)
	reflect.Indirect(target).SetString(path)
	return err
}
