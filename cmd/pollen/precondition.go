package main

import (
	"errors"
	"fmt"
	"os"

	"pollen.example/pollen"
)

// preconditionFlags ignore the environment and the configuration file, because each value suits only one write.
type preconditionFlags struct {
	IfVersion *pollen.Hash `help:"Write only if the name has a value with this version hash; otherwise exit with 5." placeholder:"HASH" xor:"precondition" env:"-"`
	IfAbsent  bool         `help:"Write only if the name has no value; otherwise exit with 5." xor:"precondition" env:"-"`
}

func (f preconditionFlags) listOptions() []pollen.WriteOption {
	switch {
	case f.IfVersion != nil:
		return []pollen.WriteOption{pollen.IfVersion(*f.IfVersion)}
	case f.IfAbsent:
		return []pollen.WriteOption{pollen.IfAbsent()}
	}
	return nil
}

type hashFileFlag struct {
	HashFile string `help:"Write the version hash of the value to this file, for --if-version. It is empty if there is none." placeholder:"FILE" type:"path" env:"-"`
}

// saveHash runs operation, and writes the hash of its result to the file. It empties the file first, so that an
// unusable path fails before a write, and no hash of an earlier command remains.
func (f hashFileFlag) saveHash(operation func() (*pollen.Record, error)) (*pollen.Record, error) {
	if f.HashFile == "" {
		return operation()
	}
	file, err := os.Create(f.HashFile)
	if err != nil {
		return nil, fmt.Errorf("--hash-file: %w", err)
	}
	result, err := operation()
	if err == nil {
		_, err = fmt.Fprintln(file, result.Hash())
	}
	return result, errors.Join(err, file.Close())
}
