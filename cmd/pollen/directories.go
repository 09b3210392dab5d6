package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

const applicationName = "pollen"

// locateConfigFile returns the path of a file in the user's configuration directory, or in the
// working directory if the user has none.
func locateConfigFile(name string) string {
	directory, err := os.UserConfigDir()
	if err != nil {
		return name
	}
	return filepath.Join(directory, applicationName, name)
}

// locateCacheDirectory returns the user's cache directory, or "" if there is none.
func locateCacheDirectory() string {
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(directory, applicationName)
}

// locateDataDirectory returns selected, or else the default data directory of role.
func locateDataDirectory(selected, role, networkID string) (string, error) {
	if selected != "" {
		return selected, nil
	}
	root, err := locateDataRoot()
	if err != nil {
		return "", fmt.Errorf("no default data directory, so set --data-dir: %w", err)
	}
	return filepath.Join(root, applicationName, networkID[:16], role), nil
}

func locateDataRoot() (string, error) {
	switch runtime.GOOS {
	case "windows":
		return os.UserCacheDir() // %LocalAppData%, which does not roam between machines.
	case "darwin":
		return os.UserConfigDir() // ~/Library/Application Support
	}
	if root := os.Getenv("XDG_DATA_HOME"); root != "" {
		return root, nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "share"), err
}
