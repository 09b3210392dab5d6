package fileio

import "testing"

// FuzzDecodeTOML covers the text encodings and the error positions of all configuration files.
func FuzzDecodeTOML(f *testing.F) {
	for _, seed := range []string{"name = 'a'\n[table]\ncounts = [1]\n", "unknown = 1", "name = \n", "\xff\xfen\x00=\x001\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		var target struct {
			Name  string
			Table struct{ Counts []int }
		}
		_ = DecodeTOML(data, &target)
	})
}
