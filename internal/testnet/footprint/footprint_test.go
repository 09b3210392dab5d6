package footprint

import (
	"container/list"
	"reflect"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/testnet/report"
)

func TestWalkerAgreesWithTheHeap(t *testing.T) {
	// The threads of the collector allocate, so there is only one, and it starts before the baseline.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC()
	before := report.MeasureLiveHeap()
	entries, shared := map[int]*list.List{}, make([]byte, 1<<20)
	for index := range 10_000 {
		entries[index] = list.New() // A list has cycles.
		entries[index].PushBack(make([]byte, 128))
		entries[index].PushBack(shared)
	}
	expected := report.MeasureLiveHeap() - before
	assert.InEpsilon(t, expected, walker{map[visit]bool{}}.measureValue(reflect.ValueOf(entries)), 0.05)
	runtime.KeepAlive(entries)
}
