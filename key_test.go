package pollen_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen"
)

func TestFormattedKeyOmitsTheSecret(t *testing.T) {
	key := pollen.GenerateKey()
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
		assert.Equal(t, key.String(), fmt.Sprintf(verb, key), verb)
		assert.Equal(t, key.String(), fmt.Sprintf(verb, *key), verb)
	}
}
