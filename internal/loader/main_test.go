package loader_test

import (
	"testing"

	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestMain(m *testing.M) { slowtest.Run(m) }
