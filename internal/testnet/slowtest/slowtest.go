// Package slowtest excludes the packages whose tests start whole networks from go test -short.
package slowtest

import (
	"flag"
	"testing"
)

// Run is m.Run, unless the -short flag is set.
func Run(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		m.Run()
	}
}
