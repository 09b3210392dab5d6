//go:build !linux

package store

func readFileHandle(string) string { return "" }
