// Package footprint measures the state of one simulated peer, by component. Unlike a heap profile,
// it charges a peer for the data that the simulator shares between peers.
package footprint

import (
	"reflect"
	"strings"
	"unsafe"

	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// A map has mapHeaderBytes and at least minMapSlots slots, and doubles them above mapLoadFactor.
	mapHeaderBytes = 48
	minMapSlots    = 8
	mapLoadFactor  = 7.0 / 8
)

// Measure returns the bytes that are reachable from each component of n, and the number of its
// routes. Shared data counts for the first component in the order below. It omits what only
// closures refer to, the allocator's rounding, and the disk.
func Measure(n *node.Node) map[string]float64 {
	components := []struct {
		name string
		root any
	}{{"routing_bytes", n.Router}, {"membership_bytes", n.Groups}, {"client_bytes", n.Client}, {"transport_bytes", n.Transport}, {"other_bytes", n}}
	w := walker{isVisited: map[visit]bool{}}
	for _, component := range components {
		w.markVisited(reflect.ValueOf(component.root))
	}
	sizes := map[string]float64{"routes": float64(len(n.Router.Routes()))}
	for _, component := range components {
		if root := reflect.ValueOf(component.root); !root.IsNil() {
			sizes[component.name] = float64(w.measureValue(root.Elem()))
			sizes["total_bytes"] += sizes[component.name]
		}
	}
	return sizes
}

type visit struct {
	address   unsafe.Pointer
	valueType reflect.Type
}

type walker struct{ isVisited map[visit]bool }

// markVisited reports whether reference is neither nil nor visited before.
func (w walker) markVisited(reference reflect.Value) (isNew bool) {
	key := visit{reference.UnsafePointer(), reference.Type()}
	isNew = !reference.IsNil() && !w.isVisited[key]
	w.isVisited[key] = true
	return isNew
}

// isHostType reports whether t belongs to the simulator, or to the store, whose size depends on the records.
func isHostType(t reflect.Type) bool {
	return strings.Contains(t.PkgPath(), "/internal/testnet/") || t.PkgPath() == "log/slog" || t == reflect.TypeFor[store.Store]()
}

func (w walker) measureValue(value reflect.Value) int {
	if isHostType(value.Type()) {
		return 0
	}
	return int(value.Type().Size()) + w.measureReferences(value) //nolint:gosec // A size fits an int.
}

// measureReferences returns the bytes outside value that it refers to.
func (w walker) measureReferences(value reflect.Value) (byteCount int) {
	switch value.Kind() {
	case reflect.String:
		return value.Len()
	case reflect.Pointer:
		if w.markVisited(value) {
			return w.measureValue(value.Elem())
		}
	case reflect.Interface:
		if !value.IsNil() {
			return w.measureValue(value.Elem())
		}
	case reflect.Struct:
		for index := range value.NumField() {
			byteCount += w.measureReferences(value.Field(index))
		}
	case reflect.Array:
		return w.measureElements(value)
	case reflect.Slice:
		if w.markVisited(value) {
			return value.Cap()*int(value.Type().Elem().Size()) + w.measureElements(value) //nolint:gosec // A size fits an int.
		}
	case reflect.Map:
		if w.markVisited(value) {
			return w.measureMap(value)
		}
	default:
	}
	return byteCount
}

func (w walker) measureElements(sequence reflect.Value) (byteCount int) {
	if sequence.Type().Elem().Kind() != reflect.Uint8 {
		for index := range sequence.Len() {
			byteCount += w.measureReferences(sequence.Index(index))
		}
	}
	return byteCount
}

func (w walker) measureMap(value reflect.Value) (byteCount int) {
	slotCount := minMapSlots
	for float64(value.Len()) > mapLoadFactor*float64(slotCount) {
		slotCount *= 2
	}
	for entries := value.MapRange(); entries.Next(); {
		byteCount += w.measureReferences(entries.Key()) + w.measureReferences(entries.Value())
	}
	return byteCount + mapHeaderBytes + slotCount*int(1+value.Type().Key().Size()+value.Type().Elem().Size()) //nolint:gosec // A size fits an int.
}
